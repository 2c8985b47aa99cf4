package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// confirmTimeout bounds a request that frees or confirms allocations. A batch may wait longer for its target's syncs.
	confirmTimeout    = 15 * time.Second
	maxCommitAttempts = 3
	// maxProposedCopies is a few tenths of a second of the catalog's work.
	maxProposedCopies = 8 * maxBatchItems
	// Copies that wait for their commit are renewed after this part of their lease.
	renewalDivisor = 8
)

type copyItem struct {
	task    task
	extent  catalog.Extent   // with only the replicas to read
	sources []exnode.Replica // the same replicas
	// targetKey is new for each attempt, so no delayed free can match the copy.
	targetKey exnode.ManageKey
	// isDroppedByTrim means that the copy is not listed if a trim excludes its site meanwhile.
	isDroppedByTrim bool
}

// copyOutcome keeps the failures of the sources and the target apart.
type copyOutcome struct {
	copied      []copyItem
	copiedBytes int64
	unreadable  []catalog.Extent // replicas that could not be read
	// sourceErrs has every source, with nil if it has not failed.
	sourceErrs map[exnode.DepotID]error
	targetErr  error
}

func (r *Reconciler) transferBatch(ctx context.Context, batch *copyBatch, options depotclient.CallOptions) copyOutcome {
	request := depotclient.FillRequest{Target: batch.target.Depot, Lease: batch.lease, Tag: reclaim.EncodeCopyTag(cmp.Or(batch.taggedLease, batch.lease)), IdleTimeout: options.StallTimeout, CallOptions: options}
	for _, item := range batch.items {
		request.Items = append(request.Items, depotclient.FillItem{Key: item.targetKey.WriteKey(), Length: item.extent.Length, Digest: item.extent.Digest, Sources: item.sources})
	}
	request.StartedIdleTimeout = 2 * getLongestObservation(batch.repairWindow) // a hedge starts sooner, and discards nothing
	results, err := r.config.Depots.Fill(ctx, request)
	outcome := copyOutcome{targetErr: err, sourceErrs: map[exnode.DepotID]error{}}
	for index, result := range results {
		outcome.addResult(batch.items[index], result)
	}
	r.copiedBytes.Add(float64(outcome.copiedBytes))
	r.failedCopies.Add(float64(len(batch.items) - len(outcome.copied)))
	return outcome
}

func (o *copyOutcome) addResult(item copyItem, result depotclient.FillResult) {
	isIncomplete := errors.Is(result.Err, depotclient.ErrIncomplete)
	if result.Err == nil {
		o.copied, o.copiedBytes = append(o.copied, item), o.copiedBytes+item.extent.Length
	} else if !isIncomplete {
		o.targetErr = result.Err
	}
	for index, source := range item.sources {
		var err error
		if result.SourceErrs != nil {
			err = result.SourceErrs[index]
		} else if isIncomplete {
			err = depotclient.ErrUnreachable // every source was silent
		}
		o.sourceErrs[source.Depot.ID] = cmp.Or(o.sourceErrs[source.Depot.ID], err)
		if err != nil && !errors.Is(err, depotclient.ErrUnreachable) {
			suspect := item.extent
			suspect.Replicas = suspect.Replicas[index : index+1]
			o.unreadable = append(o.unreadable, suspect)
		}
	}
}

// completeBatch lists the copies that the target itself confirms, and has
// unreadable sources checked. A copy that is not listed is left to expire.
// It returns outcome with any failure of the confirmation, which also ends with confirmCtx.
func (r *Reconciler) completeBatch(ctx, confirmCtx context.Context, batch *copyBatch, outcome copyOutcome) copyOutcome {
	view := r.config.Catalog.OpenLocalView()
	depots := view.Depots()
	view.Close()

	var commitErr error
	if len(outcome.copied) > 0 {
		var confirmErr error
		confirmErr, commitErr = r.listCopies(ctx, confirmCtx, batch, outcome.copied)
		outcome.targetErr = cmp.Or(confirmErr, outcome.targetErr)
	}
	r.config.Auditor.VerifyExtents(ctx, depots, outcome.unreadable)
	if sourceErr := errors.Join(slices.Collect(maps.Values(outcome.sourceErrs))...); cmp.Or(sourceErr, outcome.targetErr, commitErr) != nil && ctx.Err() == nil {
		r.config.Logger.Warn("copy failed", "target", batch.target.ID, "extent_count", len(batch.items), "copied_count", len(outcome.copied),
			"source_error", sourceErr, "target_error", outcome.targetErr, "commit_error", commitErr)
	}
	return outcome
}

// listCopies confirms and commits items, again if the catalog finds the confirmation too old. It renews their leases
// meanwhile. Catalog time stands still behind a slow log, so a command may be accepted after those leases would have ended.
func (r *Reconciler) listCopies(ctx, confirmCtx context.Context, batch *copyBatch, items []copyItem) (confirmErr, commitErr error) {
	renewalCtx, cancel := context.WithCancel(ctx)
	defer wait.RunPeriodically(batch.lease/renewalDivisor, func() {
		requestCtx, cancelRequest := context.WithTimeout(renewalCtx, batch.lease/2)
		defer cancelRequest()
		lease := batch.lease
		if batch.isConfirmed.Load() {
			lease = depotclient.LongestLease
		}
		_, _ = r.config.Depots.Refresh(requestCtx, batch.target.Depot, listTargetKeys(items), lease) // the next tick retries
	})()
	defer cancel()
	unlisted := items
	for range maxCommitAttempts {
		view := r.config.Catalog.OpenLocalView()
		confirmedAt := view.Time()
		view.Close()
		deadline, err := r.confirmCopies(confirmCtx, batch, unlisted)
		if err != nil && confirmCtx.Err() != nil { // the target is not at fault
			return nil, commitErr
		} else if err != nil {
			return err, commitErr
		}
		batch.isConfirmed.Store(true)
		if unlisted, commitErr = r.commitCopies(ctx, batch, unlisted, confirmedAt, deadline); connect.CodeOf(commitErr) != connect.CodeAborted {
			break
		}
	}
	return nil, commitErr
}

// confirmCopies checks every item with the target, and gives it the longest lease, whose deadline it returns.
// That precedes the commit, because the depot or every manager may be unreachable from then on.
func (r *Reconciler) confirmCopies(ctx context.Context, batch *copyBatch, items []copyItem) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, max(confirmTimeout, batch.repairWindow))
	defer cancel()
	readKeys := make([]exnode.ReadKey, len(items))
	for index, item := range items {
		readKeys[index] = item.targetKey.ReadKey()
	}
	allocations, err := r.config.Depots.Probe(ctx, batch.target.Depot, readKeys)
	for index, allocation := range allocations {
		err = cmp.Or(err, allocation.Check(items[index].extent.Length, items[index].extent.Digest))
	}
	if err != nil {
		return time.Time{}, err
	}
	refreshed, err := r.config.Depots.Refresh(ctx, batch.target.Depot, listTargetKeys(items), depotclient.LongestLease)
	if len(refreshed.Exceptions) > 0 {
		err = fmt.Errorf("%d copies expired before they were listed", len(refreshed.Exceptions))
	}
	return refreshed.Deadline, err
}

// commitCopies returns the items that it may not have committed.
func (r *Reconciler) commitCopies(
	ctx context.Context, batch *copyBatch, items []copyItem, confirmedAt catalog.Time, deadline time.Time,
) ([]copyItem, error) {
	// At least half of the lease is left for the first sweep.
	validity, target := min(batch.lease, time.Until(deadline))/2, catalog.DepotNumber(batch.target.Number)
	confirmation := r.config.Resolver.EncodeLease(target, deadline)
	if err := r.commitSlots.Acquire(ctx, int64(len(items))); err != nil {
		return items, err
	}
	defer r.commitSlots.Release(int64(len(items)))
	if slices.ContainsFunc(items, func(item copyItem) bool { return item.task.priority.IsRepair() }) {
		ctx = catalog.WithoutPacing(ctx)
	}
	return catalog.ProposeInBatches(ctx, r.config.Catalog, items, maxBatchItems, func(part []copyItem) *pb.Command {
		command := &pb.AddReplicasCommand{Time: int64(confirmedAt), ValidityNanos: int64(validity), Confirmation: confirmation}
		for _, item := range part {
			command.Additions = append(command.Additions, &pb.AddReplicasCommand_Addition{
				Replica:        item.extent.EncodeReplicaReference(target, item.targetKey),
				Digest:         item.extent.Digest[:],
				UnlessExcluded: item.isDroppedByTrim,
			})
		}
		return &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}}
	})
}

func listTargetKeys(items []copyItem) []exnode.ManageKey {
	keys := make([]exnode.ManageKey, len(items))
	for index, item := range items {
		keys[index] = item.targetKey
	}
	return keys
}
