package renewal

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Prober asks depots about allocations. [depotclient.Client] implements it.
type Prober interface {
	Probe(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey) ([]depotclient.Allocation, error)
	FindExpired(ctx context.Context, depot exnode.Depot, ids []exnode.AllocationID) ([]bool, error)
}

// Resolver joins catalog records with this manager's soft state: the
// reachability of depots and the leases of replicas.
type Resolver struct {
	Directory *directory.Directory
	Leases    *lease.Table
	Depots    Prober
	// Gossip may be nil if there are no other managers.
	Gossip *Gossip

	earlierSweeps map[string]storedSweep // set by New, and never modified
	// stallDuration is how long the catalog had been stalled at the last RefreshAll, or zero if it advances.
	stallDuration atomic.Int64
}

// ResolveExtent returns an extent with the effective state and lease of each
// replica, in the stored order. It does no I/O.
func (r *Resolver) ResolveExtent(view *catalog.View, stored catalog.Extent) exnode.Extent {
	replicas := r.ResolveStates(view, stored)
	for index, replica := range stored.Replicas {
		replicas[index].ReadKey = replica.Key.ReadKey()
	}
	return exnode.Extent{Offset: stored.Offset, Length: stored.Length, Digest: stored.Digest, Replicas: replicas}
}

// ResolveStates returns the replicas of ResolveExtent without their read keys, which take most of its time to derive.
func (r *Resolver) ResolveStates(view *catalog.View, stored catalog.Extent) []exnode.Replica {
	now := time.Now()
	replicas := make([]exnode.Replica, len(stored.Replicas))
	for index, replica := range stored.Replicas {
		depot, _ := view.Depots().Get(replica.Depot)
		status := getLeaseStatus(r.Leases, view, replica)
		replicas[index] = exnode.Replica{Depot: depot.Depot, State: resolveState(replica.State, r.Directory.Get(depot.ID), status, now)}
		if replicas[index].State != exnode.StateAbsent {
			replicas[index].LeaseRemaining = max(0, status.Deadline.Sub(now))
		}
	}
	return replicas
}

// getLeaseStatus returns the lease of a replica that view lists.
func getLeaseStatus(leases *lease.Table, view *catalog.View, replica catalog.Replica) lease.Status {
	depot, _ := view.Depots().Get(replica.Depot)
	return leases.GetStatus(depot.ID, lease.Replica{Key: replica.Key, Added: replica.Added, ListedAt: view.Revision()})
}

// GetRemainingLease returns the least that is left of a lease that counts from start. It is zero if start's clock is unknown.
func (r *Resolver) GetRemainingLease(start *pb.ClockReading, duration time.Duration) time.Duration {
	return max(0, time.Until(r.Leases.ToLocalTime(start, duration)))
}

// ImproveDeadline returns the later of deadline and the known lease of a replica
// whose view is no longer open. Sweeps count only if source still lists the replica.
func (r *Resolver) ImproveDeadline(source *catalog.Catalog, id catalog.ExtentID, replica catalog.Replica, deadline time.Time) time.Time {
	view := source.OpenLocalView()
	defer view.Close()
	if known := getLeaseStatus(r.Leases, view, replica).Deadline; known.After(deadline) {
		if extent, found, _ := view.GetExtent(id); found && extent.FindReplica(replica.Depot, replica.Key) >= 0 {
			return known
		}
	}
	return deadline
}

// resolveState never infers absence: only a depot's answer proves it.
func resolveState(stored exnode.ReplicaState, entry directory.Entry, status lease.Status, now time.Time) exnode.ReplicaState {
	switch {
	case status.Absent:
		return exnode.StateAbsent
	case stored == exnode.StateAbsent || stored == exnode.StateCorrupt:
		return stored
	case entry.IsOffline():
		return exnode.StateUnreachable
	case status.Deadline.After(now):
		return stored
	case entry.Online && !status.IsKnown():
		// The replica has just been listed without a known lease, or this manager has just started.
		return stored
	default:
		return exnode.StateUnknown
	}
}

// ListDepots describes every registered depot, in order of number.
func (r *Resolver) ListDepots(view *catalog.View) []*pb.DepotInfo {
	depots := view.Depots().List()
	infos := make([]*pb.DepotInfo, len(depots))
	for index, depot := range depots {
		entry := r.Directory.Get(depot.ID)
		infos[index] = &pb.DepotInfo{
			Depot:           depot.Encode(),
			Online:          entry.Online,
			Draining:        depot.Draining,
			Revoked:         r.Directory.IsRevoked(depot.NodeName),
			CapacityBytes:   entry.CapacityBytes,
			FreeBytes:       entry.FreeBytes,
			MaxLeaseNanos:   int64(depot.MaxLease),
			AllocationCount: entry.AllocationCount,
			ActiveTransfers: uint32(entry.ActiveTransfers),
			LinkRate:        entry.LinkRate,
			NodeName:        depot.NodeName,
			Version:         entry.Version,
			Problem:         entry.DescribeProblem(view.Settings().MinLease),
			// The listed bytes stand in for a depot that has not reported its own figure.
			UsedBytes:          cmp.Or(entry.UsedBytes, view.GetDepotUsage(depot.Number).Bytes),
			DamagedAllocations: entry.DamagedAllocations,
			LastDamageAgeNanos: int64(entry.GetLastDamageAge()),
			ReclaimableBytes:   entry.ReclaimableBytes,
			Cache:              entry.Cache,
			InboundRate:        entry.InboundRate,
			OutboundRate:       entry.OutboundRate,
		}
		if remaining, known := getLeaseRemaining(r.Leases, view, depot); known {
			infos[index].MinLeaseRemainingNanos = new(int64(remaining))
		}
		if remaining, isStalled := r.getUnlistedLease(view, depot); isStalled && (entry.AllocationCount > 0 || infos[index].MinLeaseRemainingNanos != nil) {
			infos[index].MinLeaseRemainingNanos = new(min(int64(remaining), *cmp.Or(infos[index].MinLeaseRemainingNanos, new(int64(remaining)))))
		}
	}
	return infos
}

// getUnlistedLease returns the least lease of the saved files that a stalled copy of the catalog may lack.
// They have only that of RefreshAll, whose last request may be in transit.
func (r *Resolver) getUnlistedLease(view *catalog.View, depot catalog.Depot) (remaining time.Duration, isStalled bool) {
	stallDuration, interval := time.Duration(r.stallDuration.Load()), newTiming(view.Settings()).getTailInterval()
	return max(0, computeStallLease(view.Settings(), depot.MaxLease, stallDuration-interval)-2*interval), stallDuration > 0
}

// getLeaseRemaining returns the least known lease of the replicas listed on a depot.
func getLeaseRemaining(leases *lease.Table, view *catalog.View, depot catalog.Depot) (remaining time.Duration, known bool) {
	if view.GetDepotUsage(depot.Number).Replicas == 0 {
		return 0, false
	}
	deadline := leases.GetCoverage(depot.ID).EarliestDeadline
	return max(0, time.Until(deadline)), !deadline.IsZero()
}
