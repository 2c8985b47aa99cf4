package renewal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

// sweepBatchSize is the key count of one refresh request: 256 KiB of keys.
const sweepBatchSize = 16384

// sweepDepot refreshes every replica that the local catalog lists on a depot,
// whatever its state. It records a lease bound only if every batch succeeded, and the index is whole.
// The caller must hold a scan slot, which sweepDepot releases.
func (r *Renewer) sweepDepot(ctx context.Context, depot catalog.Depot, requestTimeout time.Duration) error {
	// If every attempt began at the first row, a depot that fails often would have only its first batches renewed.
	if cursor, found := r.sweepCursors.Load(depot.ID); found {
		if err := r.sweepAfter(ctx, depot, cursor.(catalog.IndexRow), requestTimeout); err != nil {
			return err
		}
		if err := r.scanSlots.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	return r.sweepAfter(ctx, depot, catalog.IndexRow{}, requestTimeout)
}

// sweepAfter is one pass of sweepDepot over the rows after cursor. It records nothing unless cursor is zero.
func (r *Renewer) sweepAfter(ctx context.Context, depot catalog.Depot, cursor catalog.IndexRow, requestTimeout time.Duration) error {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	sweep := lease.Sweep{Revision: view.Revision(), StartedAt: time.Now()}
	var failures []replicaFailure
	capacity := min(max(view.GetDepotUsage(depot.Number).Replicas, 0), sweepBatchSize) // a damaged catalog can have a negative count
	batch := &sweepBatch{rows: make([]catalog.IndexRow, 0, capacity), keys: make([]exnode.ManageKey, 0, capacity)}
	for lastRow := cursor; ; {
		err := batch.readAfter(view, depot.Number, lastRow)
		r.scanSlots.Release(1)
		if err != nil {
			return fmt.Errorf("scan the depot index: %w", err)
		}
		if len(batch.keys) == 0 {
			break
		}
		result, err := r.refreshBatch(ctx, depot.Depot, batch.keys, requestTimeout)
		if err != nil {
			return err
		}
		failures = append(failures, batch.recordResult(result, &sweep)...)
		if len(batch.keys) < sweepBatchSize {
			break
		}
		lastRow = batch.rows[sweepBatchSize-1]
		r.sweepCursors.Store(depot.ID, lastRow)
		if err := r.scanSlots.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	r.sweepCursors.Delete(depot.ID)
	if cursor != (catalog.IndexRow{}) {
		return nil
	}
	if err := view.CheckDepotIndex(depot.Number, batch.totalRowCount); err != nil {
		return err
	}
	// Classifying an absence needs the previous bound, which RecordSweep replaces.
	queueCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := r.queueAbsences(queueCtx, depot, failures)
	r.config.Resolver.Leases.RecordSweep(depot.ID, sweep)
	r.metrics.sweepDuration.Observe(time.Since(sweep.StartedAt).Seconds())
	return err
}

// refreshUnknownLeases is sweepDepot for the few replicas that were listed without a known lease, as when
// their depot did not confirm them in time. The next sweep records in the catalog those that are absent.
func (r *Renewer) refreshUnknownLeases(ctx context.Context, depot catalog.Depot, requestTimeout time.Duration) error {
	r.scanSlots.Release(1)
	keys, revision, isComplete := r.config.Resolver.Leases.ListUnknownKeys(depot.ID)
	if len(keys) == 0 || !isComplete {
		return nil // that has changed since the depot was found due
	}
	result, err := r.refreshBatch(ctx, depot.Depot, keys, requestTimeout)
	if err != nil {
		return err
	}
	refresh := lease.Sweep{Revision: revision, Deadline: result.Deadline}
	for _, exception := range result.Exceptions {
		if !errors.Is(exception.Err, depotclient.ErrCorrupt) {
			refresh.Absent = append(refresh.Absent, keys[exception.Index])
		}
	}
	r.config.Resolver.Leases.RecordRefresh(depot.ID, refresh)
	return nil
}

func (r *Renewer) refreshBatch(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey, timeout time.Duration) (depotclient.RefreshResult, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := r.config.Depots.Refresh(ctx, depot, keys, depotclient.LongestLease)
	if err == nil {
		r.metrics.renewedLeases.Add(float64(len(keys) - len(result.Exceptions)))
	} else if errors.Is(err, depotclient.ErrUnreachable) && ctx.Err() == nil {
		r.config.Resolver.Directory.ReportUnreachable(depot.ID)
	}
	return result, err
}

// sweepBatch is a reusable page of one depot's index range.
type sweepBatch struct {
	rows []catalog.IndexRow
	keys []exnode.ManageKey // of rows
	// totalRowCount includes the earlier pages.
	totalRowCount int64
}

// readAfter replaces the batch with the rows that follow lastRow.
func (b *sweepBatch) readAfter(view *catalog.View, depot catalog.DepotNumber, lastRow catalog.IndexRow) error {
	b.rows, b.keys = b.rows[:0], b.keys[:0]
	for row, err := range view.ScanDepotIndex(depot, lastRow) {
		if err != nil {
			return err
		}
		b.rows, b.keys = append(b.rows, row), append(b.keys, row.Key)
		b.totalRowCount++
		if len(b.rows) == sweepBatchSize {
			break
		}
	}
	return nil
}

// recordResult adds the depot's answer for the batch to sweep, and returns the absent and corrupt replicas.
func (b *sweepBatch) recordResult(result depotclient.RefreshResult, sweep *lease.Sweep) (failures []replicaFailure) {
	if sweep.Deadline.IsZero() || result.Deadline.Before(sweep.Deadline) {
		sweep.Deadline = result.Deadline
	}
	for _, exception := range result.Exceptions {
		// A corrupt allocation was renewed like the others, because its file may yet be restored.
		failure := replicaFailure{IndexRow: b.rows[exception.Index], state: exnode.StateCorrupt}
		if !errors.Is(exception.Err, depotclient.ErrCorrupt) {
			failure.state, sweep.Absent = exnode.StateAbsent, append(sweep.Absent, failure.Key)
		}
		failures = append(failures, failure)
	}
	return failures
}

// sweepNowIntervalPerReplica limits unscheduled sweeps to 1,000 renewals a second on each depot.
const sweepNowIntervalPerReplica = time.Millisecond

// SweepNow sweeps a depot ahead of its schedule, so that the lease table shows
// the effect of a user's refresh. It does nothing if the depot was just swept,
// and leaves a failure for the scheduled sweeps to retry.
func (r *Renewer) SweepNow(ctx context.Context, depot catalog.Depot) {
	view := r.config.Catalog.OpenLocalView()
	minInterval := time.Duration(view.GetDepotUsage(depot.Number).Replicas) * sweepNowIntervalPerReplica
	view.Close()
	if time.Since(r.config.Resolver.Leases.GetCoverage(depot.ID).SweptAt) >= minInterval && r.scanSlots.Acquire(ctx, 1) == nil {
		_ = r.sweepDepot(ctx, depot, getRequestTimeout(depot.MaxLease, 0))
	}
}
