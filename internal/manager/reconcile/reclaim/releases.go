package reclaim

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// release is space on one depot that was given up, and that is delisted, freed and reported in turn.
type release struct {
	depot     catalog.DepotNumber
	byteCount int64
	// listed is shared by the releases of one purge, and holds the contents that may still await collection. It is nil once none does.
	listed  *[]exnode.ContentID
	addedAt time.Time
	// The remaining fields are zero until their step has been observed.
	delistedRevision catalog.Revision
	// reportNumber is the HeartbeatCount of the first status that the depot must have measured after it acknowledged the free.
	reportNumber uint64
	reportedAt   time.Time
}

// releaseLedger accounts for the space that depots will report as free, so that nothing else is given up for the same need.
type releaseLedger []release

// addReleases records bytesByDepot, which stay listed until contents have been collected.
func (l *releaseLedger) addReleases(bytesByDepot map[catalog.DepotNumber]int64, contents []exnode.ContentID) {
	for depot, byteCount := range bytesByDepot {
		*l = append(*l, release{depot: depot, byteCount: byteCount, listed: &contents, addedAt: time.Now()})
	}
}

// advanceReleases records the steps that current shows, and drops the releases that were reported before oldestReadAt.
func (l *releaseLedger) advanceReleases(current *plan.Snapshot, oldestReadAt time.Time) error {
	for index := range *l {
		if err := (*l)[index].advance(current); err != nil {
			return err
		}
	}
	*l = slices.DeleteFunc(*l, func(next release) bool { return next.wasReportedBy(oldestReadAt) })
	return nil
}

func (r *release) advance(current *plan.Snapshot) error {
	depot, _ := current.View.Depots().Get(r.depot)
	entry := current.Resolver.Directory.Get(depot.ID)
	canFree := !entry.CanStoreNothing() && (!entry.IsOffline() || isRestarting(entry))
	if r.reportedAt.IsZero() && (!canFree || r.reportNumber != 0 && entry.HeartbeatCount >= r.reportNumber) {
		r.reportedAt = time.Now() // after current.Space was read, which may have the previous heartbeat
	}
	if r.delistedRevision == 0 {
		if isListed, err := dropDelistedContents(current.View, r.listed); isListed || err != nil {
			return err
		}
		r.listed, r.delistedRevision = nil, current.View.Revision()
	}
	if r.reportNumber == 0 {
		// A batch leaves the queue once its depot has acknowledged it. The next heartbeat may have been sent before that.
		oldest, _, err := catalog.Collect(current.View.ScanFreeQueue(r.depot), 1)
		if err != nil || len(oldest) > 0 && oldest[0].Revision <= r.delistedRevision {
			return err
		}
		r.reportNumber = entry.HeartbeatCount + 2
	}
	return nil
}

func (r release) wasReportedBy(readAt time.Time) bool {
	return !r.reportedAt.IsZero() && !readAt.Before(r.reportedAt)
}

// dropDelistedContents removes the leading contents that were collected, or restored just before their purge, and reports whether any is left.
func dropDelistedContents(view *catalog.View, contents *[]exnode.ContentID) (isListed bool, err error) {
	for ; len(*contents) > 0; *contents = (*contents)[1:] {
		if isListed, err = view.IsAwaitingCollection((*contents)[0]); isListed || err != nil {
			break
		}
	}
	return isListed, err
}

// sumPendingBytes returns the released bytes of each depot that space does not show as free.
func (l releaseLedger) sumPendingBytes(space *plan.SpaceMap) map[*plan.DepotSpace]int64 {
	listedBytes, delistedBytes := map[catalog.DepotNumber]int64{}, map[catalog.DepotNumber]int64{}
	for _, next := range l {
		if next.delistedRevision == 0 || space.Revision < next.delistedRevision {
			listedBytes[next.depot] += next.byteCount
		} else if !next.wasReportedBy(space.ReadAt) {
			delistedBytes[next.depot] += next.byteCount
		}
	}
	pendingBytes := map[*plan.DepotSpace]int64{}
	for _, depot := range space.ListDepots(space.Sites) {
		// Once the depot has reported the space, it is no longer unlisted, and must not count twice.
		pendingBytes[depot] = listedBytes[depot.Number] + min(delistedBytes[depot.Number], depot.UnlistedBytes+depot.ReclaimableBytes)
	}
	return pendingBytes
}
