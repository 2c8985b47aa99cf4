package renewal

import (
	"context"
	"sync"
	"time"
)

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
	r.config.Resolver.Leases.SetUnrenewedDepots(ids)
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
