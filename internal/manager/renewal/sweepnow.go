package renewal

import (
	"context"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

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
