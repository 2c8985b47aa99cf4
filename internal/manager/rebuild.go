package manager

import (
	"bufio"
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

// RebuildOptions control StageRebuild.
type RebuildOptions struct {
	// Backup, if set, replaces the manager's own copy of the catalog.
	Backup io.ReadSeeker
	// Force proceeds even if a better copy of the catalog exists, this one does not match its digest, or too few depots answer.
	Force bool
	// Timeout limits the wait for each other node.
	Timeout time.Duration
	// FormerName is set if the manager takes a new name, which cannot be revoked, whatever a depot claims.
	FormerName string
}

// ErrNameRevoked means that StageRebuild has changed nothing, because other nodes would refuse this manager.
var ErrNameRevoked = errors.New("this manager's name is revoked")

// StageRebuild prepares a stopped manager to replace every other manager's catalog with its own. That takes
// effect when it runs; see activation.go. It returns an admin's login that this catalog knows.
func StageRebuild(ctx context.Context, config Config, options RebuildOptions) (admin identity.Identity, err error) {
	err = withStoppedManager(config, options.Force, func(node consensus.Config, store *catalog.Store) error {
		var backup backupSummary
		if options.Backup != nil {
			if backup, err = readBackupSummary(options.Backup, groupclient.DeriveClusterID(config.Dialer.Credentials.Authority)); err != nil {
				return err
			}
		}
		staged, err := options.planRebuild(ctx, config, node, store, backup)
		if err == nil && options.Backup != nil {
			staged.IsLoading = true
			if err = config.saveStagedRebuild(staged); err == nil {
				staged.IsLoading, err = false, consensus.LoadBackup(node, backup.snapshot)
			}
		}
		if err == nil {
			admin, err = store.AcceptRows()
		}
		if err != nil {
			return err
		}
		return config.saveStagedRebuild(staged)
	})
	return admin, err
}

// planRebuild changes nothing. It does not rely on this manager's member list or epoch, because its node directory may be an old copy.
func (o RebuildOptions) planRebuild(
	ctx context.Context, config Config, node consensus.Config, store *catalog.Store, backup backupSummary,
) (*stagedRebuild, error) {
	previous, previousErr := config.readStagedRebuild()
	if !o.Force && previous != nil && (previous.Refusal != "" || o.Backup == nil) {
		previousErr = previous.checkStartable(config)
	}
	own, err := consensus.ReadStoredState(node)
	if err := cmp.Or(previousErr, err); err != nil {
		return nil, err
	}
	staged := &stagedRebuild{Version: stagedRebuildVersion, IsForced: o.Force, LastTerm: own.Last.GetTerm(), LastIndex: own.Last.GetIndex()}
	staged.Membership = consensus.SelectNewestMembership(own.Membership, backup.Membership, &pb.RaftMembership{})
	if staged.IsReversible = previous == nil || previous.IsReversible; previous != nil {
		staged.Membership = consensus.SelectNewestMembership(staged.Membership, previous.Membership)
		staged.LastTerm, staged.LastIndex, staged.FormerNames = previous.LastTerm, previous.LastIndex, previous.FormerNames
		staged.Managers = previous.Managers
	}
	if o.FormerName != "" {
		staged.FormerNames = append(staged.FormerNames, o.FormerName)
	}
	if o.Backup != nil {
		staged.LastTerm, staged.LastIndex = 0, backup.Membership.GetIndex()
	} else if store.AppliedIndex() == 0 {
		return nil, fmt.Errorf("manager %q has an empty catalog, so a group cannot be rebuilt from it", node.Self.Name)
	}

	view := store.OpenView()
	ownDepots := view.Depots()
	view.Close()
	depots := slices.Concat(backup.depots, ownDepots.List())
	records := queryDepotRecords(ctx, config.Dialer, depots, o.Timeout, &pb.ListKnownManagersRequest{})
	for _, member := range slices.Concat(own.Membership.GetMembers(), backup.Membership.GetMembers()) {
		staged.Managers = append(staged.Managers, member.GetAddress())
	}
	replies := staged.surveyManagers(ctx, config, records, o.Timeout)
	isRevoked := records.isCallerRevoked() || slices.Contains(backup.revokedNames, node.Self.Name) ||
		slices.ContainsFunc(replies, func(reply survey.Reply) bool { return isRevocationError(reply.Err) })
	if isRevoked && o.FormerName == "" {
		return nil, ErrNameRevoked
	}
	best := groupclient.FindMostAdvanced(replies)
	staged.Epoch = max(own.Epoch, max(best.GetLast().GetIndex(), backup.Membership.GetIndex())/consensus.EpochLength)
	staged.Epoch = max(staged.Epoch, records.findHighestEpoch(staged.Epoch, ""))
	if err := staged.checkNoBetterCopy(replies); err != nil {
		return nil, fmt.Errorf("%w; nothing was changed. Use that catalog, or pass --force to replace it", err)
	}
	catalogOwner := best.GetName()
	if best.GetAppliedIndex() == 0 {
		catalogOwner = ""
	}
	if store.AppliedIndex() > 0 && !previous.isRestore() {
		catalogOwner = node.Self.Name
	}
	switch {
	case o.Backup == nil || catalogOwner == "":
		return staged, ctx.Err()
	case !o.Force:
		return nil, fmt.Errorf(`%s still has a catalog; run "depotfs manager recover" there, or pass --force to replace it`, catalogOwner)
	default:
		return staged, cmp.Or(ctx.Err(), backup.checkSharesDepot(ownDepots))
	}
}

// surveyManagers asks every other manager that the rebuild or a depot knows of, and records their addresses and members.
func (r *stagedRebuild) surveyManagers(ctx context.Context, config Config, records depotRecords, timeout time.Duration) []survey.Reply {
	peers := groupclient.Client{HTTP: config.Dialer.NewClient(identity.RoleManager), Timeout: timeout}
	defer peers.HTTP.CloseIdleConnections()
	peers.Addresses, r.Managers = slices.Concat(r.Managers, records.listManagerAddresses()), nil
	replies := slices.DeleteFunc(peers.SurveyManagers(ctx), func(reply survey.Reply) bool {
		return reply.Address == config.Address || reply.Status.GetName() == config.Dialer.Credentials.Identity.Name
	})
	for _, reply := range replies {
		r.Managers = append(r.Managers, reply.Address)
	}
	r.adoptNewerMembers(replies)
	return replies
}

// backupSummary is what a backup says about the cluster that wrote it.
type backupSummary struct {
	groupclient.BackupHeader
	depots       []catalog.Depot
	revokedNames []string
	snapshot     io.Reader
}

// readBackupSummary refuses another cluster's backup. That catalog would replace
// every manager's, and the leases of all of this cluster's files would end.
func readBackupSummary(backup io.ReadSeeker, ownCluster groupclient.ClusterID) (summary backupSummary, err error) {
	if _, err = backup.Seek(0, io.SeekStart); err != nil {
		return summary, err
	}
	source := bufio.NewReaderSize(backup, groupclient.MaxBackupHeaderBytes)
	if summary.BackupHeader, err = groupclient.ReadBackupHeader(source); err != nil {
		return summary, err
	}
	if summary.Cluster != "" && summary.Cluster != ownCluster {
		return summary, fmt.Errorf("the backup is of another cluster (%.32q, expected %q); nothing was changed", summary.Cluster, ownCluster)
	}
	if summary.depots, summary.revokedNames, err = catalog.ListSnapshotDepots(source); err != nil {
		return summary, err
	}
	if _, err = backup.Seek(0, io.SeekStart); err != nil {
		return summary, err
	}
	source.Reset(backup)
	summary.snapshot = source
	_, err = groupclient.ReadBackupHeader(source)
	return summary, err
}

// checkSharesDepot lets a backup of version 1, which does not name its cluster, replace
// an existing catalog only if it shares a depot, whose ID is random, with ownDepots.
func (s backupSummary) checkSharesDepot(ownDepots *catalog.DepotTable) error {
	if s.Cluster == "" && !slices.ContainsFunc(s.depots, func(depot catalog.Depot) bool { _, isKnown := ownDepots.GetByID(depot.ID); return isKnown }) {
		return errors.New("the backup may be of another cluster: it has version 1, which names no cluster, and this manager knows none of its depots; " +
			"nothing was changed. If it is this cluster's, restore it on a manager that still has its catalog")
	}
	return nil
}
