package manager

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// stagedRebuildFile is beside the membership file, from a restore or recovery until its activation.
const stagedRebuildFile, stagedRebuildVersion = "rebuild.json", 1

// stagedRebuild is a restore or recovery that has not taken effect.
type stagedRebuild struct {
	Version int `json:"version"`
	// Epoch is the highest that the command knew of.
	Epoch      uint64             `json:"epoch"`
	Managers   []string           `json:"managers"`
	Membership *pb.RaftMembership `json:"membership,omitempty"`
	// LastTerm and LastIndex are the end of the manager's log.
	// For a restore, LastTerm is zero, and LastIndex is the backup's index, or zero before backup version 4.
	LastTerm    uint64   `json:"last_term"`
	LastIndex   uint64   `json:"last_index"`
	FormerNames []string `json:"former_names,omitempty"`
	IsForced    bool     `json:"forced,omitempty"`
	// IsReversible means that no epoch has been started, so the manager can rejoin its group. Earlier releases started it at once.
	IsReversible bool `json:"reversible,omitempty"`
	// IsLoading means that the catalog is being replaced with the backup.
	IsLoading bool `json:"loading,omitempty"`
	// Refusal is stored because the better copy may be unreachable at the next start.
	Refusal string `json:"refusal,omitempty"`
}

func (c Config) getStagedRebuildPath() string {
	return filepath.Join(filepath.Dir(c.MembershipPath), stagedRebuildFile)
}

// readStagedRebuild returns nil if none is staged.
func (c Config) readStagedRebuild() (*stagedRebuild, error) {
	var staged stagedRebuild
	if err := jsonfile.ReadVersioned(c.getStagedRebuildPath(), stagedRebuildVersion, &staged); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &staged, nil
}

func (c Config) saveStagedRebuild(staged *stagedRebuild) error {
	return errors.Join(jsonfile.Write(c.getStagedRebuildPath(), staged), platform.SyncDirectory(filepath.Dir(c.MembershipPath)))
}

func (c Config) removeStagedRebuild() error {
	return errors.Join(os.Remove(c.getStagedRebuildPath()), platform.SyncDirectory(filepath.Dir(c.MembershipPath)))
}

func (r *stagedRebuild) isRestore() bool { return r != nil && r.LastTerm == 0 }

// checkStartable accepts a nil receiver.
func (r *stagedRebuild) checkStartable(config Config) error {
	switch {
	case r == nil:
		return nil
	case r.IsLoading:
		return errors.New(`"depotfs catalog restore" was interrupted here; repeat it`)
	case r.Refusal == "":
		return nil
	}
	remedy := "remove this manager from the group, and join it again in a new node directory"
	if r.IsReversible {
		remedy = fmt.Sprintf("delete %s and start this manager again", config.getStagedRebuildPath())
	}
	return fmt.Errorf(`a restore or recovery was staged here, but %s. To keep that catalog, %s. `+
		`To replace it, run "depotfs manager recover --force" here`, r.Refusal, remedy)
}

// describeGroup returns the members, with self at its present name and address, or nil for a nil receiver.
func (r *stagedRebuild) describeGroup(self consensus.Member) *pb.RaftMembership {
	if r == nil {
		return nil
	}
	members := []*pb.RaftMember{{Name: self.Name, Site: string(self.Site), Address: self.Address, Voter: true}}
	for _, member := range r.Membership.GetMembers() {
		if member.GetName() != self.Name && !slices.Contains(r.FormerNames, member.GetName()) {
			members = append(members, member)
		}
	}
	return &pb.RaftMembership{Members: members}
}

// adoptNewerMembers is for a restore, whose node directory and backup may both be old.
func (r *stagedRebuild) adoptNewerMembers(replies []survey.Reply) {
	if best := groupclient.FindMostAdvanced(replies); r.isRestore() {
		reported := &pb.RaftMembership{Index: best.GetAppliedIndex(), Members: best.GetMembers()}
		r.Membership = consensus.SelectNewestMembership(r.Membership, reported)
	}
}

// checkNoBetterCopy fails if the rebuild would replace a catalog that the operator has not given up.
func (r *stagedRebuild) checkNoBetterCopy(replies []survey.Reply) error {
	leader, hasLeader := groupclient.FindLeader(replies)
	best := groupclient.FindMostAdvanced(replies)
	bestIndex := best.GetLast().GetIndex()
	switch {
	case r.IsForced && bestIndex/consensus.EpochLength > r.Epoch:
		return fmt.Errorf("%s has the catalog of a later restore or recovery", best.GetName())
	case r.IsForced:
		return nil
	case hasLeader:
		return fmt.Errorf("the catalog is working, with %s as its leader", leader.Status.GetName())
	case best.GetAppliedIndex() == 0:
		return nil
	case r.isRestore() && r.LastIndex == 0:
		return fmt.Errorf("%s still has a catalog, which may be older or newer than the backup", best.GetName())
	case r.isRestore() && bestIndex > r.LastIndex,
		!r.isRestore() && consensus.ComparePositions(best.GetLast(), &pb.RaftPosition{Term: r.LastTerm, Index: r.LastIndex}) > 0:
		return fmt.Errorf("%s has a more recent log (index %d, against %d here)", best.GetName(), bestIndex, r.LastIndex)
	default:
		return nil
	}
}
