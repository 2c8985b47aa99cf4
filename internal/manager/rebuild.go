package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/groupclient"
	"github.com/suvela/depotfs/internal/rpc/identity"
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
	// FormerName is set if the manager takes a new name, which cannot be revoked, whatever a depot claims.
	FormerName string
	// OnRevocations, if set, receives the users and devices whose revocation only the depots had kept.
	OnRevocations func(names []string)
}

// ErrNameRevoked means that RebuildGroup has changed nothing, because other nodes would refuse this manager.
var ErrNameRevoked = errors.New("this manager's name is revoked")

// RebuildGroup makes a stopped manager the only voter, and its catalog the one
// that replaces every other manager's. It returns an admin's login that this catalog knows.
func RebuildGroup(ctx context.Context, config Config, options RebuildOptions) (admin identity.Identity, err error) {
	err = withStoppedManager(config, options.Force, func(node consensus.Config, store *catalog.Store) error {
		node.FormerName = options.FormerName
		if err := options.startEpoch(ctx, config, node, store); err != nil {
			return err
		}
		view := store.OpenView()
		defer view.Close()
		admin, err = view.FindAdminLogin()
		return err
	})
	return admin, err
}

// startEpoch does not rely on this manager's member list or epoch, because its node directory may be an old copy.
func (o RebuildOptions) startEpoch(ctx context.Context, config Config, node consensus.Config, store *catalog.Store) error {
	own, err := consensus.ReadStatus(node)
	if err != nil {
		return err
	}
	var backup backupSummary
	if o.Backup != nil {
		if backup, err = readBackupSummary(o.Backup, groupclient.DeriveClusterID(config.Dialer.Credentials.Authority)); err != nil {
			return err
		}
	}
	view := store.OpenView()
	ownDepots := view.Depots()
	view.Close()
	depots := slices.Concat(backup.depots, ownDepots.List())
	records, isRevoked := queryDepotRecords(ctx, config.Dialer, depots, o.Timeout)
	peers := groupclient.Client{HTTP: node.Client, Timeout: o.Timeout, Addresses: records.listManagerAddresses()}
	for _, member := range slices.Concat(own.GetMembers(), backup.Membership.GetMembers()) {
		peers.Addresses = append(peers.Addresses, member.GetAddress())
	}
	replies := peers.SurveyManagers(ctx)
	isRevoked = isRevoked || slices.Contains(backup.revokedNames, own.GetName()) || slices.ContainsFunc(replies, func(reply survey.Reply) bool { return isRevocationError(reply.Err) })
	if isRevoked && o.FormerName == "" {
		return ErrNameRevoked
	}
	if err := cmp.Or(ctx.Err(), o.checkNoBetterCopy(own, replies)); err != nil {
		return err
	}
	last, err := o.findLastPosition(config, own, backup, replies)
	if err != nil {
		return err
	}
	best := groupclient.FindMostAdvanced(replies)
	catalogIndex := max(best.GetLast().GetIndex(), own.GetAppliedIndex())
	depotEpoch := records.findHighestEpoch(max(catalogIndex, backup.Membership.GetIndex()) / consensus.EpochLength)
	highestIndex := max(best.GetLast().GetIndex(), depotEpoch*consensus.EpochLength)
	if o.Backup != nil && catalogIndex > 0 {
		if err := backup.checkSharesDepot(ownDepots); err != nil {
			return err
		}
	}
	if o.Backup == nil {
		err = consensus.ForceNewGroup(node, highestIndex)
	} else {
		err = consensus.RestoreGroup(node, backup.snapshot, max(highestIndex, backup.Membership.GetIndex()), records.chooseEpochSkip(),
			backup.Membership, &pb.RaftMembership{Index: best.GetAppliedIndex(), Members: best.GetMembers()})
	}
	switch {
	case err != nil:
	case o.Force:
		err = config.removePendingRebuild()
	default:
		err = config.savePendingRebuild(store.AppliedIndex()/consensus.EpochLength, last, replies)
	}
	if err != nil {
		return err
	}
	revokedNames, err := store.RepeatRevocations(records.findAgreedRevocations(depots), config.Dialer.Credentials.Identity.Site)
	if len(revokedNames) > 0 && o.OnRevocations != nil {
		o.OnRevocations(revokedNames)
	}
	return err
}

// findLastPosition returns the position that the first start compares with. A prepared rebuild has moved own.Last to a new epoch,
// so a recovery that follows it keeps the stored position, and fails if one of the replies is beyond it.
func (o RebuildOptions) findLastPosition(config Config, own *pb.GetGroupStatusResponse, backup backupSummary, replies []survey.Reply) (*pb.RaftPosition, error) {
	if o.Force {
		return nil, nil
	}
	pending, err := config.readPendingRebuild()
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w; nothing was changed, because --force was not given", err)
	case o.Backup != nil:
		return &pb.RaftPosition{Index: backup.Membership.GetIndex()}, nil
	case pending != nil:
		return pending.getLastPosition(), pending.checkNoBetterCopy(replies)
	default:
		return own.GetLast(), nil
	}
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
