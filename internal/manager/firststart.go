package manager

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// A restore or recovery takes effect when its manager starts, which may be days later. So that start repeats the check for a better copy.
const (
	// pendingRebuildFile is beside the membership file, from a rebuild without Force until the manager's first successful start.
	pendingRebuildFile    = "rebuild.json"
	pendingRebuildVersion = 1
	firstStartTimeout     = 5 * time.Second
)

type pendingRebuild struct {
	Version  int      `json:"version"`
	Epoch    uint64   `json:"epoch"`
	Managers []string `json:"managers"`
	// LastTerm and LastIndex are the end of the manager's log before its first recovery.
	// For a restore, LastTerm is zero, and LastIndex is the backup's index, or zero before backup version 4.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// Refusal is the error of a first start. It is stored because the better copy may be unreachable at the next start.
	Refusal string `json:"refusal,omitempty"`
}

func (c Config) getPendingRebuildPath() string {
	return filepath.Join(filepath.Dir(c.MembershipPath), pendingRebuildFile)
}

func (c Config) removePendingRebuild() error {
	if err := os.Remove(c.getPendingRebuildPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return platform.SyncDirectory(filepath.Dir(c.MembershipPath))
}

// savePendingRebuild takes the replies of the rebuild's own survey.
func (c Config) savePendingRebuild(epoch uint64, last *pb.RaftPosition, replies []survey.Reply) error {
	rebuild := pendingRebuild{Version: pendingRebuildVersion, Epoch: epoch, LastTerm: last.GetTerm(), LastIndex: last.GetIndex()}
	for _, reply := range replies {
		rebuild.Managers = append(rebuild.Managers, reply.Address)
	}
	return jsonfile.Write(c.getPendingRebuildPath(), rebuild)
}

// readPendingRebuild returns nil if no rebuild is pending, and fails if its first start was refused.
func (c Config) readPendingRebuild() (*pendingRebuild, error) {
	var rebuild pendingRebuild
	if err := jsonfile.ReadVersioned(c.getPendingRebuildPath(), pendingRebuildVersion, &rebuild); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if rebuild.Refusal != "" {
		return nil, fmt.Errorf("an earlier start was refused: %s", rebuild.Refusal)
	}
	return &rebuild, nil
}

// CheckFirstStart fails if starting the manager would replace a working or more recent catalog, which the operator has not forced.
// Call it before listening, because the survey waits for this manager's address too.
func CheckFirstStart(ctx context.Context, config Config) error {
	rebuild, err := config.readPendingRebuild()
	if rebuild == nil {
		return err
	}
	client := config.Dialer.NewClient(identity.RoleManager)
	defer client.CloseIdleConnections()
	replies := survey.QueryManagers(ctx, client, rebuild.Managers, firstStartTimeout)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := rebuild.checkNoBetterCopy(replies); err != nil {
		rebuild.Refusal = err.Error()
		return errors.Join(err, jsonfile.Write(config.getPendingRebuildPath(), rebuild))
	}
	return nil
}

// CompleteFirstStart ends the checks of [CheckFirstStart]. Call it once the manager listens, so that a start that fails earlier does not count.
func CompleteFirstStart(config Config) error {
	if rebuild, err := config.readPendingRebuild(); rebuild == nil {
		return err // on a read-only disk, even the removal of an absent file fails
	}
	return config.removePendingRebuild()
}

func (r *pendingRebuild) getLastPosition() *pb.RaftPosition {
	return &pb.RaftPosition{Term: r.LastTerm, Index: r.LastIndex}
}

func (r *pendingRebuild) checkNoBetterCopy(replies []survey.Reply) error {
	leader, hasLeader := groupclient.FindLeader(replies)
	if hasLeader && leader.Status.GetLast().GetIndex()/consensus.EpochLength <= r.Epoch {
		return fmt.Errorf(`a restore or recovery was prepared here, but the catalog is working, with %s as its leader; `+
			`to keep that catalog, this manager must be removed from the group and joined again; to replace it, run "depotfs manager recover --force" here`, leader.Status.GetName())
	}
	// A majority that has restarted elects no leader, because it waits for this manager.
	best := groupclient.FindMostAdvanced(replies)
	bestIndex := best.GetLast().GetIndex()
	isMoreRecent := consensus.ComparePositions(best.GetLast(), r.getLastPosition()) > 0
	if r.LastTerm == 0 {
		isMoreRecent = bestIndex > r.LastIndex
	}
	if !isMoreRecent || best.GetAppliedIndex() == 0 || bestIndex/consensus.EpochLength > r.Epoch {
		return nil
	}
	reason := fmt.Sprintf("has a more recent log (index %d, against %d here)", bestIndex, r.LastIndex)
	if r.LastIndex == 0 {
		reason = "still has a catalog, which may be older or newer than the backup"
	}
	return fmt.Errorf(`a restore or recovery was prepared here, but %s %s; to keep that catalog, run "depotfs manager recover" there, `+
		`then remove this manager from the group and join it again; to replace it, run "depotfs manager recover --force" here`, best.GetName(), reason)
}
