package audit

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	// A re-read is slow if it has run for minSlowTime, needs at least as long again, and has under 1/slowFactor of the median rate
	// of those that have ended.
	minSlowTime, slowFactor = 4 * time.Second, 8
	slowCheckInterval       = 250 * time.Millisecond
	// seekBytes is what a disk reads in the time that it needs to find a replica.
	seekBytes = 1 << 20
)

// ReplaceFunc gives extents k listed replicas apart from those on slowDepots, and reports whether it has.
type ReplaceFunc func(ctx context.Context, extents []catalog.ExtentID, slowDepots []catalog.DepotNumber) bool

// hedgedVerification is the state that the queries of one VerifyOrReplace share.
type hedgedVerification struct {
	*Auditor
	depots  *catalog.DepotTable
	replace ReplaceFunc

	mutex      sync.Mutex
	endedRates []float64
	slowDepots []catalog.DepotNumber
	// damagedDepots has the depots that have reported their replica of each extent as absent or corrupt.
	damagedDepots map[catalog.ExtentID][]catalog.DepotNumber
}

// VerifyOrReplace is like VerifyExtents, but calls replace for the replicas of a depot that is far slower than the others. The re-read
// goes on meanwhile. If replace succeeds first, those replicas are reported as unreachable, and the caller must check the new ones.
func (a *Auditor) VerifyOrReplace(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent, replace ReplaceFunc,
) []exnode.Extent {
	v := &hedgedVerification{Auditor: a, depots: depots, replace: replace, damagedDepots: map[catalog.ExtentID][]catalog.DepotNumber{}}
	return a.checkExtents(ctx, depots, extents, v.verifyDepot)
}

// verifyDepot is a query that makes its own retries, so that one hedge spans them.
func (v *hedgedVerification) verifyDepot(ctx context.Context, _ exnode.Depot, checks []*check, _ time.Duration) error {
	depot, _ := v.depots.Get(checks[0].stored.Depot)
	var totalBytes float64
	for _, pending := range checks {
		totalBytes += float64(pending.extent.Length)
	}
	cost, startedAt := totalBytes+float64(len(checks))*seekBytes, time.Now()
	var readBytes atomic.Int64
	var hedge sync.WaitGroup
	defer hedge.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedge.Go(func() {
		for delay := slowCheckInterval; wait.Sleep(ctx, delay) == nil; {
			if slowDepots := v.markIfSlow(depot.Number, cost, float64(readBytes.Load())/totalBytes, time.Since(startedAt)); slowDepots != nil {
				if v.replace(ctx, v.listReplaceable(checks, slowDepots), slowDepots) {
					cancel()
				}
				delay = time.Since(startedAt) // other depots may still report damage
			}
		}
	})
	v.queryDepot(ctx, depot, checks, v.newVerifyQuery(depotclient.CallOptions{OnProgress: readBytes.Store}))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if checks[len(checks)-1].state != exnode.StateUnreachable {
		v.endedRates = append(v.endedRates, cost/time.Since(startedAt).Seconds())
	}
	for _, answered := range checks {
		if answered.state == exnode.StateAbsent || answered.state == exnode.StateCorrupt {
			v.damagedDepots[answered.extent.ExtentID] = append(v.damagedDepots[answered.extent.ExtentID], depot.Number)
		}
	}
	return nil
}

// listReplaceable omits each extent that is damaged on all depots but the slow ones. No copy of it has a source, and the caller must send it again.
func (v *hedgedVerification) listReplaceable(checks []*check, slowDepots []catalog.DepotNumber) (extents []catalog.ExtentID) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, pending := range checks {
		damaged := v.damagedDepots[pending.extent.ExtentID]
		if len(damaged) == 0 || slices.ContainsFunc(pending.extent.Replicas, func(replica catalog.Replica) bool {
			return !slices.Contains(damaged, replica.Depot) && !slices.Contains(slowDepots, replica.Depot)
		}) {
			extents = append(extents, pending.extent.ExtentID)
		}
	}
	return extents
}

// markIfSlow returns nil unless a depot that has done doneShare of cost in elapsed is slow. It then returns all such depots so far.
func (v *hedgedVerification) markIfSlow(depot catalog.DepotNumber, cost, doneShare float64, elapsed time.Duration) []catalog.DepotNumber {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if elapsed < minSlowTime || len(v.endedRates) == 0 || elapsed.Seconds()*(1-doneShare) < minSlowTime.Seconds()*doneShare ||
		slowFactor*cost*doneShare/elapsed.Seconds() > statistics.Percentile(v.endedRates, 50) {
		return nil
	}
	v.slowDepots = append(v.slowDepots, depot)
	return slices.Clone(v.slowDepots)
}
