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

// leaseKeeper is responsible for allocations between their creation and their registration.
// It is safe for concurrent use.
type leaseKeeper struct {
	client   DepotClient
	health   *link.Health
	requests sync.WaitGroup

	mutex      sync.Mutex
	held       map[exnode.Depot]*heldLeases
	discarded  map[exnode.Depot][]exnode.ManageKey
	hasOrphans map[exnode.DepotID]bool // allocations that may be neither listed nor freed
}

// heldLeases are the unregistered allocations on one depot, which are refreshed together.
type heldLeases struct {
	keys      map[exnode.ManageKey]struct{}
	maxLease  time.Duration
	refreshAt time.Time
}

func newLeaseKeeper(client DepotClient, health *link.Health) *leaseKeeper {
	return &leaseKeeper{
		client: client, health: health,
		held: map[exnode.Depot]*heldLeases{}, discarded: map[exnode.Depot][]exnode.ManageKey{}, hasOrphans: map[exnode.DepotID]bool{},
	}
}

// startRefreshing takes replicas that are about to be stored. It cannot wait for the result of the
// request, because the lease at the first hop runs while a later hop is still slow.
func (k *leaseKeeper) startRefreshing(replicas []Replica) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, replica := range replicas {
		leases := k.held[replica.Depot.Depot]
		if leases == nil {
			maxLease := replica.Depot.MaxLease
			leases = &heldLeases{keys: map[exnode.ManageKey]struct{}{}, maxLease: maxLease, refreshAt: time.Now().Add(maxLease / 4)}
			k.held[replica.Depot.Depot] = leases
		}
		leases.keys[replica.Key] = struct{}{}
	}
}

func (k *leaseKeeper) stopRefreshing(replicas []Replica) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, replica := range replicas {
		if leases := k.held[replica.Depot.Depot]; leases != nil {
			if delete(leases.keys, replica.Key); len(leases.keys) == 0 {
				delete(k.held, replica.Depot.Depot)
			}
		}
	}
}

// discard releases replicas and has them freed soon.
func (k *leaseKeeper) discard(replicas []Replica) {
	k.stopRefreshing(replicas)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, replica := range replicas {
		k.discarded[replica.Depot.Depot] = append(k.discarded[replica.Depot.Depot], replica.Key)
	}
}

// sendDueRequests starts the refreshes and frees that are due, and does not wait for them.
// Their results do not matter: a manager confirms each replica before it counts.
func (k *leaseKeeper) sendDueRequests(ctx context.Context) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for depot, leases := range k.held {
		if time.Now().Before(leases.refreshAt) {
			continue
		}
		// Several attempts fit in one lease, so a failed one needs no retry of its own.
		leases.refreshAt = time.Now().Add(leases.maxLease / 8)
		keys := slices.Collect(maps.Keys(leases.keys))
		k.startRequest(ctx, leases.maxLease/2, func(ctx context.Context) {
			_, _ = k.client.Refresh(ctx, depot, keys, depotclient.LongestLease)
		})
	}
	k.freeDiscardedLocked()
}

// freeDiscardedLocked leaves the keys of a suspected depot queued until it answers again.
func (k *leaseKeeper) freeDiscardedLocked() {
	for depot, keys := range k.discarded {
		if k.health.GetCondition(depot) <= link.Avoided {
			delete(k.discarded, depot)
			k.startRequest(context.Background(), freeTimeout, func(ctx context.Context) {
				if k.client.Free(ctx, depot, keys) != nil {
					k.recordOrphans(depot.ID)
				}
			})
		}
	}
}

func (k *leaseKeeper) startRequest(ctx context.Context, timeout time.Duration, send func(context.Context)) {
	k.requests.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		send(ctx)
	})
}

func (k *leaseKeeper) recordOrphans(id exnode.DepotID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.hasOrphans[id] = true
}

// close frees what has been discarded, and waits for all requests.
func (k *leaseKeeper) close() {
	k.mutex.Lock()
	k.freeDiscardedLocked()
	k.mutex.Unlock()
	k.requests.Wait()
}

func (k *leaseKeeper) listOrphanDepots() []exnode.DepotID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for depot := range k.discarded {
		k.hasOrphans[depot.ID] = true
	}
	return slices.Collect(maps.Keys(k.hasOrphans))
}
