package uploadservice

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// maxAgePerDepot gives the age at which the figures of a list are read again, so that this takes a constant share of a core.
	maxAgePerDepot = 250 * time.Microsecond
	// A figure is sent again once it has changed by more than a tolerance. That grows with the number of depots, up to maxTolerance.
	tolerancePerDepot, maxTolerance = 0.25e-3, 0.25
	// transferCountOffset is added to a count of transfers for that comparison, because small counts change all the time.
	transferCountOffset = 32
)

// depotList is an immutable version of what this manager tells uploads about the depots.
type depotList struct {
	source listSource
	readAt time.Time
	space  *pb.ClusterSpace
	depots []*pb.DepotInfo // in order of number
	// changedAt has the version in which each element of depots last changed.
	changedAt []uint64
	// A client with a version from oldestVersion to version needs only the changes. The first is random, so no other process has used them.
	oldestVersion, version uint64
}

// listSource has the inputs whose change outdates a list at once.
type listSource struct {
	table           *catalog.DepotTable
	settings        catalog.Settings
	transitionCount uint64
}

// listChanges returns the depots that have changed since a version, or all of them if that is unknown.
func (l *depotList) listChanges(version uint64) (depots []*pb.DepotInfo, isPartial bool) {
	if version < l.oldestVersion || version > l.version {
		return l.depots, false
	}
	for index, changedAt := range l.changedAt {
		if changedAt > version {
			depots = append(depots, l.depots[index])
		}
	}
	return depots, true
}

// depotListCache shares one depotList among the requests. It is safe for concurrent use.
type depotListCache struct {
	catalog  *catalog.Catalog
	resolver *renewal.Resolver

	mutex  sync.Mutex
	latest *depotList
}

func newDepotListCache(source *catalog.Catalog, resolver *renewal.Resolver) *depotListCache {
	version := 1 + rand.Uint64()/2
	return &depotListCache{catalog: source, resolver: resolver, latest: &depotList{oldestVersion: version, version: version}}
}

func (c *depotListCache) getList() *depotList {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.catalog.OpenLocalView()
	defer view.Close()
	source := listSource{view.Depots(), view.Settings(), c.resolver.Directory.GetTransitionCount()}
	if source != c.latest.source || time.Since(c.latest.readAt) >= time.Duration(len(c.latest.depots))*maxAgePerDepot {
		next := c.latest.applyChanges(c.resolver.ListDepots(view))
		next.source, next.readAt, next.space = source, time.Now(), c.resolver.EstimateSpace(view)
		c.latest = next
	}
	return c.latest
}

// applyChanges returns the successor of l. It takes ownership of depots, which are in order of number.
func (l *depotList) applyChanges(depots []*pb.DepotInfo) *depotList {
	next := &depotList{depots: depots, changedAt: make([]uint64, len(depots)), oldestVersion: l.oldestVersion, version: l.version}
	tolerance := min(float64(len(depots))*tolerancePerDepot, maxTolerance)
	indexes := make(map[uint32]int, len(l.depots))
	for index, info := range l.depots {
		indexes[info.GetDepot().GetNumber()] = index
	}
	for index, info := range depots {
		clearAdminFields(info)
		number := info.GetDepot().GetNumber()
		if previous, found := indexes[number]; found && isNearlyEqual(l.depots[previous], info, tolerance) {
			depots[index], next.changedAt[index] = l.depots[previous], l.changedAt[previous]
		} else {
			next.version, next.changedAt[index] = l.version+1, l.version+1
		}
		delete(indexes, number)
	}
	// A forgotten depot leaves no entry, so a client that may take it for a candidate gets the whole list.
	for _, index := range indexes {
		if next.oldestVersion = max(next.oldestVersion, l.changedAt[index]); placement.AcceptsReplicas(l.depots[index], 0) {
			next.oldestVersion, next.version = l.version+1, l.version+1
		}
	}
	return next
}

// clearAdminFields clears what placement does not read.
func clearAdminFields(info *pb.DepotInfo) {
	info.NodeName, info.Version, info.Problem, info.Cache, info.MinLeaseRemainingNanos = "", "", "", nil, nil
	info.AllocationCount, info.UsedBytes, info.ReclaimableBytes, info.InboundRate, info.OutboundRate = 0, 0, 0, 0, 0
	info.DamagedAllocations, info.LastDamageAgeNanos = 0, 0
}

// isNearlyEqual compares the figures within tolerance, and all other fields exactly.
func isNearlyEqual(sent, current *pb.DepotInfo, tolerance float64) bool {
	isNear := func(a, b int64) bool { return math.Abs(float64(a-b)) <= tolerance*float64(max(a, b)) }
	freeBytes, linkRate, transferCount := current.GetFreeBytes(), current.GetLinkRate(), current.GetActiveTransfers()
	current.FreeBytes, current.LinkRate, current.ActiveTransfers = sent.GetFreeBytes(), sent.GetLinkRate(), sent.GetActiveTransfers()
	isEqual := proto.Equal(sent, current)
	current.FreeBytes, current.LinkRate, current.ActiveTransfers = freeBytes, linkRate, transferCount
	return isEqual && isNear(sent.GetFreeBytes(), freeBytes) && isNear(sent.GetLinkRate(), linkRate) &&
		isNear(int64(sent.GetActiveTransfers())+transferCountOffset, int64(transferCount)+transferCountOffset)
}
