package manager

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

// RebuildOptions control RebuildGroup.
type RebuildOptions struct {
	// Backup, if set, replaces the manager's own copy of the catalog.
	Backup io.ReadSeeker
	// Force rebuilds the group even if a better copy of the catalog exists, or this one does not match its digest.
	Force bool
	// Timeout limits the wait for each other manager's status.
	Timeout time.Duration
}

// RebuildGroup makes a stopped manager the only voter, and its catalog the one
// that replaces every other manager's.
func RebuildGroup(ctx context.Context, config Config, options RebuildOptions) error {
	return withStoppedManager(config, options.Force, func(node consensus.Config, store *catalog.Store) error {
		own, err := consensus.ReadStatus(node)
		if err != nil {
			return err
		}
		peers := groupclient.Client{HTTP: node.Client, Timeout: options.Timeout}
		for _, member := range own.GetMembers() {
			peers.Addresses = append(peers.Addresses, member.GetAddress())
		}
		replies := peers.SurveyManagers(ctx)
		if err := cmp.Or(ctx.Err(), options.checkNoBetterCopy(own, replies)); err != nil {
			return err
		}
		highestPeerIndex := groupclient.FindMostAdvanced(replies).GetLast().GetIndex()
		if options.Backup == nil {
			return consensus.ForceNewGroup(node, highestPeerIndex)
		}
		replacesCatalog := max(highestPeerIndex, own.GetAppliedIndex()) > 0
		snapshot, err := openOwnBackup(options.Backup, groupclient.DeriveClusterID(config.Dialer.Credentials.Authority), store, replacesCatalog)
		if err != nil {
			return err
		}
		return consensus.RestoreGroup(node, snapshot, highestPeerIndex)
	})
}

func (o RebuildOptions) checkNoBetterCopy(own *pb.GetGroupStatusResponse, replies []survey.Reply) error {
	leader, hasLeader := groupclient.FindLeader(replies)
	best := groupclient.FindMostAdvanced(append([]survey.Reply{{Status: own}}, replies...))
	switch {
	case o.Force:
		return nil
	case hasLeader:
		return fmt.Errorf("the catalog is working, with %s as its leader; --force would replace it", leader.Status.GetName())
	case o.Backup != nil && max(best.GetAppliedIndex(), own.GetAppliedIndex()) > 0:
		return fmt.Errorf(`%s still has a catalog; run "depotfs manager recover" there, or pass --force to replace it with the backup`, best.GetName())
	case o.Backup == nil && best != own:
		return fmt.Errorf("%s has a more recent log (index %d, against %d here); recover there, or pass --force to discard its changes",
			best.GetName(), best.GetLast().GetIndex(), own.GetLast().GetIndex())
	default:
		return nil
	}
}
