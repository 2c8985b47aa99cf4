package renewal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// FetchExtents waits at most peerWaitTimeout for the other managers, and then probeTimeout for the depots.
const (
	peerWaitTimeout = 250 * time.Millisecond
	probeTimeout    = 2 * time.Second
)

// activityWindow is how long after a grant FetchExtents still asks an offline depot. It leaves time for gossip.
const activityWindow = 2 * maxPollInterval

// FetchExtents is [Resolver.ResolveExtent] for a response that reports leases.
// If this manager cannot show T on a replica, as after its restart or another
// manager's commit, it first asks the other managers, and then the depot.
// It does the same for an offline depot that has just granted a lease.
func (r *Resolver) FetchExtents(ctx context.Context, view *catalog.View, stored []catalog.Extent) []exnode.Extent {
	probes := r.probeReplicas(ctx, view, r.awaitPeers(ctx, view, stored))
	extents := make([]exnode.Extent, len(stored))
	for extentIndex, extent := range stored {
		extents[extentIndex] = r.ResolveExtent(view, extent)
		for index, replica := range extent.Replicas {
			if probe, found := probes[replica]; found {
				applyProbe(&extents[extentIndex].Replicas[index], probe)
			}
		}
	}
	return extents
}

// needsLeaseQuery reports whether another node may know more about a replica than this manager.
func (r *Resolver) needsLeaseQuery(view *catalog.View, replica catalog.Replica) bool {
	status := getLeaseStatus(r.Leases, view, replica)
	if replica.State != exnode.StateVerified || status.Absent {
		return false
	}
	depot, _ := view.Depots().Get(replica.Depot)
	entry := r.Directory.Get(depot.ID)
	if !entry.IsOffline() {
		return time.Until(status.Deadline) < view.Settings().MinLease
	}
	// A depot that has just granted a lease or taken a replica may be offline only in this manager's directory.
	// After a partition, a heartbeat can time out, or an old connection fail, later than a new one succeeds.
	wasJustActive := time.Since(entry.LastGrantAt) < activityWindow || !status.IsKnown() && time.Since(status.AppliedAt) < activityWindow
	return wasJustActive && !r.Directory.IsRevoked(depot.NodeName)
}

// awaitPeers polls the other managers, and returns the replicas for which needsLeaseQuery still holds.
func (r *Resolver) awaitPeers(ctx context.Context, view *catalog.View, extents []catalog.Extent) (unconfirmed []catalog.Replica) {
	for _, extent := range extents {
		for _, replica := range extent.Replicas {
			if r.needsLeaseQuery(view, replica) {
				unconfirmed = append(unconfirmed, replica)
			}
		}
	}
	for startedAt := time.Now(); len(unconfirmed) > 0 && r.Gossip != nil && time.Since(startedAt) < peerWaitTimeout && ctx.Err() == nil; {
		wait.Notify(r.Gossip.wake) // it starts a round of polls early
		time.Sleep(minRoundInterval / 2)
		unconfirmed = slices.DeleteFunc(unconfirmed, func(replica catalog.Replica) bool { return !r.needsLeaseQuery(view, replica) })
	}
	return unconfirmed
}

// probeReplicas asks all the depots of replicas at once. The error of a failed request becomes that of each of its replicas.
func (r *Resolver) probeReplicas(ctx context.Context, view *catalog.View, replicas []catalog.Replica) map[catalog.Replica]depotclient.Allocation {
	replicasByDepot := make(map[catalog.DepotNumber][]catalog.Replica)
	for _, replica := range replicas {
		replicasByDepot[replica.Depot] = append(replicasByDepot[replica.Depot], replica)
	}
	probes := make(map[catalog.Replica]depotclient.Allocation, len(replicas))
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for number, replicas := range replicasByDepot {
		depot, _ := view.Depots().Get(number)
		requests.Go(func() {
			allocations := r.probeDepot(ctx, depot.Depot, replicas)
			mutex.Lock()
			defer mutex.Unlock()
			for index, replica := range replicas {
				probes[replica] = allocations[index]
			}
		})
	}
	requests.Wait()
	return probes
}

func (r *Resolver) probeDepot(ctx context.Context, depot exnode.Depot, replicas []catalog.Replica) []depotclient.Allocation {
	keys := make([]exnode.ReadKey, len(replicas))
	for index, replica := range replicas {
		keys[index] = replica.Key.ReadKey()
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	allocations, err := r.Depots.Probe(ctx, depot, keys)
	if err != nil {
		return slices.Repeat([]depotclient.Allocation{{Err: err}}, len(keys))
	}
	return allocations
}

// applyProbe corrects a replica that the catalog lists as verified with its depot's answer.
func applyProbe(replica *exnode.Replica, probe depotclient.Allocation) {
	switch {
	case replica.State == exnode.StateAbsent || errors.Is(probe.Err, depotclient.ErrAbsent):
		replica.State, replica.LeaseRemaining = exnode.StateAbsent, 0
	case errors.Is(probe.Err, depotclient.ErrCorrupt):
		replica.State = exnode.StateCorrupt
	case errors.Is(probe.Err, depotclient.ErrIO):
		replica.State = exnode.StateUnknown
	case probe.Err == nil:
		replica.State, replica.LeaseRemaining = exnode.StateVerified, max(replica.LeaseRemaining, time.Until(probe.Deadline))
	case replica.LeaseRemaining == 0:
		replica.State = exnode.StateUnreachable
	}
}
