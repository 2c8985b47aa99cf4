package replicate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

// freeTimeout bounds a best-effort free. Lease expiry collects what it misses.
const freeTimeout = 2 * time.Second

// leaseRefresher is responsible for allocations between their creation and their registration.
// It is safe for concurrent use.
type leaseRefresher struct {
	client   DepotClient
	health   *link.Health
	requests sync.WaitGroup

	mutex        sync.Mutex
	depots       map[exnode.DepotID]exnode.Depot // with their latest addresses
	unregistered map[exnode.DepotID]*depotLeases
	discarded    map[exnode.DepotID][]exnode.ManageKey
	hasOrphans   map[exnode.DepotID]bool // allocations that may be neither listed nor freed
}

// depotLeases are the unregistered allocations on one depot, which are refreshed together.
type depotLeases struct {
	keys      map[exnode.ManageKey]struct{}
	maxLease  time.Duration
	refreshAt time.Time
}

func newLeaseRefresher(client DepotClient, health *link.Health) *leaseRefresher {
	return &leaseRefresher{
		client: client, health: health, depots: map[exnode.DepotID]exnode.Depot{},
		unregistered: map[exnode.DepotID]*depotLeases{}, discarded: map[exnode.DepotID][]exnode.ManageKey{}, hasOrphans: map[exnode.DepotID]bool{},
	}
}

// updateDepot must precede the first replica at depot.
func (r *leaseRefresher) updateDepot(depot exnode.Depot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.depots[depot.ID] = depot
}

// startRefreshing takes replicas that are about to be stored. It cannot wait for the result of the
// request, because the lease at the first hop runs while a later hop is still slow.
func (r *leaseRefresher) startRefreshing(replicas []Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, replica := range replicas {
		leases := r.unregistered[replica.Depot.ID]
		if leases == nil {
			maxLease := replica.Depot.MaxLease
			leases = &depotLeases{keys: map[exnode.ManageKey]struct{}{}, maxLease: maxLease, refreshAt: time.Now().Add(maxLease / 4)}
			r.unregistered[replica.Depot.ID] = leases
		}
		leases.keys[replica.Key] = struct{}{}
	}
}

func (r *leaseRefresher) stopRefreshing(replicas []Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, replica := range replicas {
		if leases := r.unregistered[replica.Depot.ID]; leases != nil {
			delete(leases.keys, replica.Key)
			if len(leases.keys) == 0 {
				delete(r.unregistered, replica.Depot.ID)
			}
		}
	}
}

// discard releases replicas and has them freed soon.
func (r *leaseRefresher) discard(replicas []Replica) {
	r.stopRefreshing(replicas)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, replica := range replicas {
		r.discarded[replica.Depot.ID] = append(r.discarded[replica.Depot.ID], replica.Key)
	}
}

// sendDueRequests starts the refreshes and frees that are due, and does not wait for them.
// Their results do not matter: a manager confirms each replica before it counts.
func (r *leaseRefresher) sendDueRequests(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, leases := range r.unregistered {
		if time.Now().Before(leases.refreshAt) {
			continue
		}
		// Several attempts fit in one lease, so a failed one needs no retry of its own.
		leases.refreshAt = time.Now().Add(leases.maxLease / 8)
		depot, keys := r.depots[id], slices.Collect(maps.Keys(leases.keys))
		r.startRequest(ctx, leases.maxLease/2, func(ctx context.Context) {
			_, _ = r.client.Refresh(ctx, depot, keys, depotclient.LongestLease)
		})
	}
	r.freeDiscardedLocked()
}

// freeDiscardedLocked leaves the keys of a suspected depot queued until it answers again.
func (r *leaseRefresher) freeDiscardedLocked() {
	for id, keys := range r.discarded {
		if depot := r.depots[id]; r.health.GetCondition(depot) <= link.Avoided {
			delete(r.discarded, id)
			r.startRequest(context.Background(), freeTimeout, func(ctx context.Context) {
				if r.client.Free(ctx, depot, keys) != nil {
					r.recordOrphans(depot.ID)
				}
			})
		}
	}
}

func (r *leaseRefresher) startRequest(ctx context.Context, timeout time.Duration, send func(context.Context)) {
	r.requests.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		send(ctx)
	})
}

func (r *leaseRefresher) recordOrphans(id exnode.DepotID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasOrphans[id] = true
}

// close frees what has been discarded, and waits for all requests.
func (r *leaseRefresher) close() {
	r.mutex.Lock()
	r.freeDiscardedLocked()
	r.mutex.Unlock()
	r.requests.Wait()
}

func (r *leaseRefresher) listOrphanDepots() []exnode.DepotID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id := range r.discarded {
		r.hasOrphans[id] = true
	}
	return slices.Collect(maps.Keys(r.hasOrphans))
}
