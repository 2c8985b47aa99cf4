package renewal

import (
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

// stallDetector tells whether the catalog has stopped, as far as this manager can see. While
// there is a quorum, the catalog's clock commits an entry more often than the detector is asked.
type stallDetector struct {
	lastRevision catalog.Revision
	isStalled    bool
}

// recordRevision takes the highest revision that this manager knows of, and reports whether isStalled has changed.
func (d *stallDetector) recordRevision(revision catalog.Revision) (hasChanged bool) {
	wasStalled := d.isStalled
	d.lastRevision, d.isStalled = revision, revision != 0 && revision == d.lastRevision
	return d.isStalled != wasStalled
}

// renewAllIfStalled extends every allocation, listed or not, while no manager in reach has a catalog that advances.
//
// The managers that have stopped may hold a commit that this one has never received, and that takes
// effect when they return. Without this, its replicas would expire while those of the file that it replaces are renewed.
//
// The lease is that of an unlisted copy. So garbage expires soon after the outage, and
// the reconciler does not mistake a copy in flight for one that has been listed.
func (r *Renewer) renewAllIfStalled(ctx context.Context, workers *sync.WaitGroup, detector *stallDetector) {
	if detector.recordRevision(r.config.Resolver.Gossip.getLatestRevision()) {
		r.config.Logger.Info("renewal of unlisted allocations changed", "is_catalog_stalled", detector.isStalled, "revision", detector.lastRevision)
	}
	if !detector.isStalled {
		return
	}
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	lease := view.Settings().GetUnlistedLease()
	for _, registered := range view.Depots().List() {
		depot := applyHeartbeat(registered, r.config.Resolver.Directory.Get(registered.ID))
		workers.Go(func() { r.refreshAll(ctx, depot, lease) })
	}
}

func (r *Renewer) refreshAll(ctx context.Context, depot catalog.Depot, lease time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, getRequestTimeout(depot.MaxLease, 0))
	defer cancel()
	if err := r.config.Depots.RefreshAll(ctx, depot.Depot, lease); err != nil {
		r.config.Logger.Debug("refreshing all allocations failed", "depot", depot.ID, "error", err)
	}
}
