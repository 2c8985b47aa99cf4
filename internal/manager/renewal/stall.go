package renewal

import (
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/manager/catalog"
)

// stallLeaseFactor is the lease of RefreshAll as a multiple of the duration of the stall. A lease
// of 2L/3 from before the stall is therefore extended before it has fallen to about L/2.
const stallLeaseFactor = 3

// stallDetector tells whether the catalog has stopped, as far as this manager can see. While
// there is a quorum, the catalog's clock commits an entry more often than the detector is asked.
type stallDetector struct {
	lastRevision catalog.Revision
	advancedAt   time.Time // when lastRevision was first recorded
	isStalled    bool

	lastLocalRevision catalog.Revision // see renewForPeersIfFrozen
}

// recordRevision takes the highest revision that this manager knows of, and reports whether isStalled has changed.
func (d *stallDetector) recordRevision(revision catalog.Revision) (hasChanged bool) {
	wasStalled := d.isStalled
	d.lastRevision, d.isStalled = revision, revision != 0 && revision == d.lastRevision
	if !d.isStalled {
		d.advancedAt = time.Now()
	}
	return d.isStalled != wasStalled
}

// renewAllIfStalled extends every allocation, listed or not, while no manager in reach has a catalog that advances.
//
// The managers that have stopped may hold a commit that this one has never received, and that takes
// effect when they return. Without this, its replicas would expire while those of the file that it replaces are renewed.
//
// The lease grows with the stall. So garbage expires soon after a short outage, and in
// a long one the files that this copy of the catalog lacks last about as long as the others.
func (r *Renewer) renewAllIfStalled(ctx context.Context, workers *sync.WaitGroup, detector *stallDetector) {
	if detector.recordRevision(r.config.Resolver.Gossip.getLatestRevision()) {
		r.config.Logger.Info("renewal of unlisted allocations changed", "is_catalog_stalled", detector.isStalled, "revision", detector.lastRevision)
	}
	if r.publishUnrenewedDepots(); !detector.isStalled {
		r.config.Resolver.stallDuration.Store(0)
		r.renewForPeersIfFrozen(ctx, workers, detector)
		return
	}
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	stallDuration := time.Since(detector.advancedAt)
	r.config.Resolver.stallDuration.Store(int64(stallDuration))
	for _, depot := range r.listKnownDepots(view) {
		lease := computeStallLease(view.Settings(), depot.MaxLease, stallDuration)
		workers.Go(func() { r.refreshAll(ctx, depot, lease) })
	}
}

func computeStallLease(settings catalog.Settings, maxLease, stallDuration time.Duration) time.Duration {
	return max(settings.GetUnlistedLease(), min(stallLeaseFactor*stallDuration, maxLease/3*2))
}

// listKnownDepots returns the depots of view, and those that it lacks or has forgotten but that have sent a heartbeat.
func (r *Renewer) listKnownDepots(view *catalog.View) (depots []catalog.Depot) {
	for _, registered := range view.Depots().List() {
		depots = append(depots, applyHeartbeat(registered, r.config.Resolver.Directory.Get(registered.ID)))
	}
	for _, entry := range r.config.Resolver.Directory.ListReported() {
		if registered, found := view.Depots().GetByID(entry.ID); !found || registered.Forgotten {
			depots = append(depots, catalog.Depot{Depot: entry.Depot, MaxLease: entry.MaxLease})
		}
	}
	return depots
}

func (r *Renewer) refreshAll(ctx context.Context, depot catalog.Depot, lease time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, getRequestTimeout(depot.MaxLease, 0))
	defer cancel()
	if err := r.config.Depots.RefreshAll(ctx, depot.Depot, lease); err != nil {
		r.config.Logger.Debug("refreshing all allocations failed", "depot", depot.ID, "error", err)
	}
}

// A manager whose copy of the catalog has stopped, as after a storage fault, may be the only one that reaches a depot.
// Its sweeps lack the newer replicas, so it extends every allocation on the depots that its peers fail to sweep.

// publishUnrenewedDepots offers the peers the depots whose last sweep has failed, unless no retry has been needed since.
func (r *Renewer) publishUnrenewedDepots() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var ids [][]byte
	for id, state := range r.states {
		if state.failureCount > 0 && time.Since(state.attemptedAt) < maxRequestTimeout+maxRetryDelay {
			ids = append(ids, id[:])
		}
	}
	r.config.Resolver.Leases.UnrenewedDepots.Store(&ids)
}

// takeUnrenewedDepots returns the set of the depot IDs that the peers have reported since the last call.
func (g *Gossip) takeUnrenewedDepots() map[string]bool {
	isUnrenewed := map[string]bool{}
	for peer := range g.unrenewedByPeer.Range {
		ids, _ := g.unrenewedByPeer.LoadAndDelete(peer)
		for _, id := range ids.([][]byte) {
			isUnrenewed[string(id)] = true
		}
	}
	return isUnrenewed
}

// renewForPeersIfFrozen is renewAllIfStalled for a catalog that advances only at the peers.
func (r *Renewer) renewForPeersIfFrozen(ctx context.Context, workers *sync.WaitGroup, detector *stallDetector) {
	view, isUnrenewed := r.config.Catalog.OpenLocalView(), r.config.Resolver.Gossip.takeUnrenewedDepots()
	defer view.Close()
	if view.Revision() != detector.lastLocalRevision {
		detector.lastLocalRevision = view.Revision()
		return
	}
	for _, depot := range r.listKnownDepots(view) {
		if isUnrenewed[string(depot.ID[:])] {
			lease := computeStallLease(view.Settings(), depot.MaxLease, depot.MaxLease)
			workers.Go(func() { r.refreshAll(ctx, depot, lease) })
		}
	}
}
