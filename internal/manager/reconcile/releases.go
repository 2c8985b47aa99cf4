package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// release is space on one depot that was given up, and that is delisted, freed and reported in turn.
type release struct {
	depot     catalog.DepotNumber
	byteCount int64
	// listed is shared by the releases of one purge, and holds the contents that may still await collection. It is nil once none does.
	listed           *[]exnode.ContentID
	delistedRevision catalog.Revision
	addedAt          time.Time
	// Each time is zero until that step has been observed.
	delistedAt, freedAt, reportedAt time.Time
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
func (l *releaseLedger) advanceReleases(current *snapshot, oldestReadAt time.Time) error {
	const freeTimeout = 20 * time.Second // a depot may be online and still free nothing
	now, directory := current.space.readAt, current.resolver.Directory
	for index := range *l {
		next := &(*l)[index]
		if next.delistedAt.IsZero() {
			if isListed, err := dropDelistedContents(current.view, next.listed); err != nil {
				return err
			} else if isListed {
				continue
			}
			next.listed, next.delistedRevision, next.delistedAt = nil, current.view.Revision(), now
		}
		if next.freedAt.IsZero() {
			oldest, _, err := catalog.Collect(current.view.ScanFreeQueue(next.depot), 1)
			if err != nil {
				return err
			} else if len(oldest) > 0 && oldest[0].Revision <= next.delistedRevision && now.Sub(next.delistedAt) < freeTimeout {
				continue
			}
			next.freedAt = now
		}
		// The first heartbeat after freedAt may have been sent before it.
		depot, _ := current.view.Depots().Get(next.depot)
		entry := directory.Get(depot.ID)
		if next.reportedAt.IsZero() && (entry.LastHealthyAt.Sub(next.freedAt) > directory.GetHeartbeatInterval() || now.Sub(next.freedAt) > freeTimeout || !entry.Online) {
			next.reportedAt = now
		}
	}
	*l = slices.DeleteFunc(*l, func(next release) bool { return next.wasReportedBy(oldestReadAt) })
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
func (l releaseLedger) sumPendingBytes(space *spaceMap) map[*depotSpace]int64 {
	listedBytes, delistedBytes := map[catalog.DepotNumber]int64{}, map[catalog.DepotNumber]int64{}
	for _, next := range l {
		if next.delistedAt.IsZero() || space.revision < next.delistedRevision {
			listedBytes[next.depot] += next.byteCount
		} else if !next.wasReportedBy(space.readAt) {
			delistedBytes[next.depot] += next.byteCount
		}
	}
	pendingBytes := map[*depotSpace]int64{}
	for _, depot := range space.listDepots(space.sites) {
		// Once the depot has reported the space, it is no longer unlisted, and must not count twice.
		pendingBytes[depot] = listedBytes[depot.number] + min(delistedBytes[depot.number], depot.unlistedBytes)
	}
	return pendingBytes
}
