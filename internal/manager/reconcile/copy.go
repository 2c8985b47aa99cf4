package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// confirmTimeout bounds the requests that confirm a finished batch with its target.
const confirmTimeout = 15 * time.Second

// copyBatch is the copies that one depot sends to another in one request.
type copyBatch struct {
	source     exnode.Depot
	target     placement.Candidate
	background bool // yield to user transfers on both depots
	// isTrial means that the target's site has a penalty. The transfer will probably stall, so its extents may be copied elsewhere meanwhile.
	isTrial bool
	// lease is short, so that a copy that is never listed does not hold its space for longer than a repair may take.
	lease     time.Duration
	items     []copyItem
	cost      int64
	byteCount int64
}

type copyItem struct {
	task   task
	source catalog.Extent // with only the replica to read
	// targetKey is new for each attempt, so no delayed free can match the copy.
	targetKey exnode.ManageKey
}

// copyOutcome keeps the failures of the two depots apart.
type copyOutcome struct {
	copied               []copyItem
	copiedBytes          int64
	unreadable           []catalog.Extent // sources that could not be read
	sourceErr, targetErr error
}

func (r *Reconciler) transferBatch(ctx context.Context, batch *copyBatch, options depotclient.CallOptions) copyOutcome {
	request := depotclient.CopyRequest{
		Source: batch.source, Target: batch.target.Depot, Lease: batch.lease, Tag: encodeCopyTag(batch.lease),
		CallOptions: options,
	}
	for _, item := range batch.items {
		request.Items = append(request.Items,
			depotclient.CopyItem{SourceKey: item.source.Replicas[0].Key.ReadKey(), TargetKey: item.targetKey.WriteKey(), Digest: item.source.Digest})
	}
	results, err := r.config.Depots.Copy(ctx, request)
	outcome := copyOutcome{sourceErr: err}
	for index, result := range results {
		switch item := batch.items[index]; {
		case result.SourceErr != nil:
			outcome.sourceErr, outcome.unreadable = result.SourceErr, append(outcome.unreadable, item.source)
		case result.TargetErr != nil:
			outcome.targetErr = result.TargetErr
		default:
			outcome.copied, outcome.copiedBytes = append(outcome.copied, item), outcome.copiedBytes+item.source.Length
			r.copiedBytes.Add(float64(item.source.Length))
		}
	}
	r.failedCopies.Add(float64(len(batch.items) - len(outcome.copied)))
	return outcome
}

// completeBatch lists the copies that the target itself confirms, and has
// unreadable sources checked. A copy that is not listed is left to expire.
// It returns outcome with any failure of the confirmation.
func (r *Reconciler) completeBatch(ctx context.Context, batch *copyBatch, outcome copyOutcome) copyOutcome {
	view := r.config.Catalog.OpenLocalView()
	depots, minLease, confirmedAt := view.Depots(), view.Settings().MinLease, view.Time()
	view.Close()

	var commitErr error
	if len(outcome.copied) > 0 {
		deadline, err := r.confirmCopies(ctx, batch, outcome.copied, minLease)
		outcome.targetErr = cmp.Or(err, outcome.targetErr)
		if err == nil {
			commitErr = r.commitCopies(ctx, batch.target, outcome.copied, confirmedAt, deadline)
		}
	}
	r.config.Auditor.VerifyExtents(ctx, depots, outcome.unreadable, false)
	if cmp.Or(outcome.sourceErr, outcome.targetErr, commitErr) != nil && ctx.Err() == nil {
		r.config.Logger.Warn("copy failed", "source", batch.source.ID, "target", batch.target.ID, "extent_count", len(batch.items),
			"source_error", outcome.sourceErr, "target_error", outcome.targetErr, "commit_error", commitErr)
	}
	return outcome
}

// confirmCopies checks every item with the target, and returns their earliest
// lease deadline. It renews the leases if a slow batch has left less than minLease.
func (r *Reconciler) confirmCopies(ctx context.Context, batch *copyBatch, items []copyItem, minLease time.Duration) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	readKeys := make([]exnode.ReadKey, len(items))
	for index, item := range items {
		readKeys[index] = item.targetKey.ReadKey()
	}
	var deadline time.Time
	allocations, err := r.config.Depots.Probe(ctx, batch.target.Depot, readKeys)
	for index, allocation := range allocations {
		err = cmp.Or(err, allocation.Check(items[index].source.Length, items[index].source.Digest))
		if index == 0 || allocation.Deadline.Before(deadline) {
			deadline = allocation.Deadline
		}
	}
	if err != nil || time.Until(deadline) >= minLease {
		return deadline, err
	}
	refreshed, err := r.config.Depots.Refresh(ctx, batch.target.Depot, listTargetKeys(items), batch.lease)
	if len(refreshed.Exceptions) > 0 {
		err = fmt.Errorf("%d copies expired before they were listed", len(refreshed.Exceptions))
	}
	return refreshed.Deadline, err
}

func (r *Reconciler) commitCopies(ctx context.Context, target placement.Candidate, items []copyItem, confirmedAt catalog.Time, deadline time.Time) error {
	// Half of the lease is left for the first sweep.
	command := &pb.AddReplicasCommand{Time: int64(confirmedAt), ValidityNanos: int64(time.Until(deadline) / 2)}
	for _, item := range items {
		command.Additions = append(command.Additions, &pb.AddReplicasCommand_Addition{
			Replica: item.source.EncodeReplicaReference(catalog.DepotNumber(target.Number), item.targetKey),
			Digest:  item.source.Digest[:],
		})
	}
	result, err := r.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}})
	if err == nil {
		r.config.Resolver.Leases.RecordConfirmation(target.ID, catalog.Revision(result.GetRevision()), r.extendLeases(ctx, target.Depot, items, deadline))
	}
	return err
}

// extendLeases gives listed copies the longest lease, and returns their deadline. After a failure, renewal does it.
func (r *Reconciler) extendLeases(ctx context.Context, target exnode.Depot, items []copyItem, deadline time.Time) time.Time {
	ctx, cancel := context.WithTimeout(ctx, depotclient.DefaultStallTimeout)
	defer cancel()
	refreshed, err := r.config.Depots.Refresh(ctx, target, listTargetKeys(items), depotclient.LongestLease)
	if err != nil || len(refreshed.Exceptions) > 0 {
		return deadline
	}
	return refreshed.Deadline
}

func listTargetKeys(items []copyItem) []exnode.ManageKey {
	keys := make([]exnode.ManageKey, len(items))
	for index, item := range items {
		keys[index] = item.targetKey
	}
	return keys
}
