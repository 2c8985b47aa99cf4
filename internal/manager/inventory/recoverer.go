// Package inventory reconciles a catalog that has gone back in time with the
// depots, which have not.
//
// After a restore, the catalog lists replicas that were since moved, and lacks
// the keys of those that replaced them. Until an admin releases the catalog's
// hold, a [Recoverer] renews every allocation, listed or not, and lists new copies
// of those whose digest matches an extent that is short of replicas.
package inventory

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile"
)

const (
	// depotTimeout limits one control request to a depot.
	depotTimeout = 10 * time.Second
	// depotConcurrency limits the depots that are listed or copied from at once.
	depotConcurrency = 32
)

// Recoverer protects the depots' contents while the catalog is held.
type Recoverer struct {
	Catalog *catalog.Catalog
	Depots  *depotclient.Client
	Logger  *slog.Logger
	// Adoptions, if set, is shared with the reconciler.
	Adoptions *reconcile.AdoptionTable
}

// Run works until ctx ends. It does nothing unless the catalog is held.
func (r Recoverer) Run(ctx context.Context) {
	r.Adoptions = cmp.Or(r.Adoptions, &reconcile.AdoptionTable{})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// A task keeps its key busy while it runs and for the delay that it returns.
	var busyKeys sync.Map
	startTask := func(key any, task func() time.Duration) {
		if _, isBusy := busyKeys.LoadOrStore(key, nil); !isBusy {
			tasks.Go(func() { time.AfterFunc(task(), func() { busyKeys.Delete(key) }) })
		}
	}
	// A depot that starts to answer makes the next adoption due at once.
	var answeringDepots sync.Map
	var isAdoptionDue atomic.Bool
	var adoptedAt time.Time // only the task "adoption" uses it
	refreshDepot := func(depot catalog.Depot) time.Duration {
		delay := r.refreshDepot(ctx, depot.Depot, depot.MaxLease)
		if wasAnswering, _ := answeringDepots.Swap(depot.ID, delay > 0); delay > 0 && wasAnswering != true {
			isAdoptionDue.Store(true)
		}
		return delay
	}
	adoptIfDue := func(interval time.Duration) time.Duration {
		if isAdoptionDue.Swap(false) || r.Adoptions.IsSurveyDue() || time.Since(adoptedAt) >= interval {
			r.runAdoption(ctx)
			adoptedAt = time.Now()
		}
		return 0
	}
	for {
		view := r.Catalog.OpenLocalView()
		isHeld, err := view.IsHeld()
		depots, settings := view.Depots().List(), view.Settings()
		view.Close()
		if !isHeld || !r.Catalog.IsLeader() {
			r.Adoptions.Reset()
		}
		if isHeld || err != nil {
			for _, depot := range depots {
				startTask([2]any{depot.Depot, depot.MaxLease}, func() time.Duration { return refreshDepot(depot) })
			}
			if r.Catalog.IsLeader() {
				startTask("adoption", func() time.Duration { return adoptIfDue(settings.MinLease / 4) })
			}
		}
		if wait.Sleep(ctx, settings.GetTickInterval()) != nil {
			return
		}
	}
}

func (r Recoverer) runAdoption(ctx context.Context) {
	if err := r.AdoptCopies(ctx); err != nil {
		r.Logger.Warn("adoption of unlisted copies failed", "error", err)
	}
}

// refreshDepot returns the delay until the depot is due again, which is zero after a failure.
func (r Recoverer) refreshDepot(ctx context.Context, depot exnode.Depot, maxLease time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, depotTimeout)
	defer cancel()
	if err := r.Depots.RefreshAll(ctx, depot, depotclient.LongestLease); err != nil {
		r.Logger.Debug("refresh of unlisted allocations failed", "depot", depot.ID, "error", err)
		return 0
	}
	return maxLease / 3
}
