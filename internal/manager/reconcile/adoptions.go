package reconcile

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// During the hold, depots have unlisted copies that package inventory is about to adopt. A repair copy
// in place of one would take the space that adoption needs, and the hold frees neither of the two.

const (
	// Repair waits for the first survey of an online depot for at most this part of the repair window.
	surveyTimeoutDivisor = 8
	// Repair stops waiting for a depot that has adopted nothing in this part of the repair window.
	adoptionTimeoutDivisor = 4
	// However adoption progresses, repair waits for at most this part of the repair window, and keeps the rest for its own copies.
	totalTimeoutDivisor = 2
)

// AdoptionTable tells repair which replicas adoption is about to list. The zero value is ready for use.
type AdoptionTable struct {
	mutex sync.Mutex
	// progressTimes has, for each surveyed depot, the time of its last survey or successful batch.
	progressTimes map[catalog.DepotNumber]time.Time
	// awaitedSince has the time at which repair first waited for the survey of a depot.
	awaitedSince    map[catalog.DepotNumber]time.Time
	firstAwaitedAt  time.Time
	surveyStartedAt time.Time
	extents         map[catalog.ExtentID][]plannedAdoption
}

type plannedAdoption struct {
	depot catalog.DepotNumber
	// endRevision is the first revision that is known to have the result.
	endRevision catalog.Revision
}

// Reset forgets all surveys, when the hold or this manager's leadership has ended.
func (t *AdoptionTable) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progressTimes, t.awaitedSince, t.extents, t.firstAwaitedAt = nil, nil, nil, time.Time{}
}

// RecordSurvey replaces the planned adoptions. extentsByDepot has a key for each depot that answered the survey.
func (t *AdoptionTable) RecordSurvey(startedAt time.Time, extentsByDepot map[catalog.DepotNumber][]catalog.ExtentID) {
	extents := map[catalog.ExtentID][]plannedAdoption{}
	for depot, ids := range extentsByDepot {
		for _, id := range ids {
			extents[id] = append(extents[id], plannedAdoption{depot, math.MaxInt64})
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.surveyStartedAt, t.extents = startedAt, extents
	for depot := range extentsByDepot {
		t.recordProgress(depot)
	}
}

func (t *AdoptionTable) recordProgress(depot catalog.DepotNumber) {
	if t.progressTimes == nil {
		t.progressTimes = map[catalog.DepotNumber]time.Time{}
	}
	t.progressTimes[depot] = time.Now()
}

// RecordBatch ends the adoptions of ids from depot, for views of revision and later. Repair replaces those that failed.
func (t *AdoptionTable) RecordBatch(depot catalog.DepotNumber, ids []catalog.ExtentID, revision catalog.Revision, hasSucceeded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		for index, planned := range t.extents[id] {
			if planned.depot == depot {
				t.extents[id][index].endRevision = revision
			}
		}
	}
	if hasSucceeded && t.extents != nil {
		t.recordProgress(depot)
	}
}

// IsSurveyDue reports whether repair waits for the first survey of a depot.
func (t *AdoptionTable) IsSurveyDue() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.awaitedSince)), t.needsSurvey)
}

// needsSurvey is false once depot has answered a survey, or has failed one that started while it was online.
func (t *AdoptionTable) needsSurvey(depot catalog.DepotNumber) bool {
	return t.progressTimes[depot].IsZero() && t.awaitedSince[depot].After(t.surveyStartedAt)
}

// listUnsurveyedSites returns the sites of the online depots whose first survey repair still waits for.
func (t *AdoptionTable) listUnsurveyedSites(view *catalog.View, depots *directory.Directory) (sites []exnode.Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.awaitedSince == nil {
		t.awaitedSince, t.firstAwaitedAt = map[catalog.DepotNumber]time.Time{}, time.Now()
	}
	for _, depot := range view.Depots().List() {
		entry := depots.Get(depot.ID)
		if entry.StartedAt.After(t.progressTimes[depot.Number]) {
			delete(t.progressTimes, depot.Number) // a restart has failed its remaining adoptions
		}
		if !t.progressTimes[depot.Number].IsZero() || !entry.Online {
			continue
		}
		if !t.awaitedSince[depot.Number].After(entry.StartedAt) {
			t.awaitedSince[depot.Number] = time.Now()
		}
		if t.needsSurvey(depot.Number) && time.Since(t.awaitedSince[depot.Number]) < view.Settings().RepairWindow/surveyTimeoutDivisor {
			sites = append(sites, depot.Site)
		}
	}
	return sites
}

// listAdoptingSites returns the sites of an extent's adoptions whose result view does not have yet.
func (t *AdoptionTable) listAdoptingSites(view *catalog.View, id catalog.ExtentID) (sites []exnode.Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, planned := range t.extents[id] {
		depot, isKnown := view.Depots().Get(planned.depot)
		if isKnown && view.Revision() < planned.endRevision && time.Since(t.progressTimes[planned.depot]) < view.Settings().RepairWindow/adoptionTimeoutDivisor {
			sites = append(sites, depot.Site)
		}
	}
	return sites
}

// findSourceArrival returns when the first online depot of extent heard of the catalog's epoch, or zero if none reports that.
// Neither repair nor adoption could start earlier, and a change of leader does not affect it.
func findSourceArrival(view *catalog.View, extent *plan.Extent, depots *directory.Directory) (arrivedAt time.Time) {
	for _, replica := range extent.Resolved {
		entry := depots.Get(replica.Depot.ID)
		isSource := entry.Online && replica.State == exnode.StateVerified && entry.Epoch == uint64(view.Revision())/consensus.EpochLength
		if isSource && (arrivedAt.IsZero() || entry.EpochHeardAt.Before(arrivedAt)) {
			arrivedAt = entry.EpochHeardAt
		}
	}
	return arrivedAt
}

// listSpaceLimitedSites returns the sites at which duplicates of the unlisted allocations would take over half of the free space.
func listSpaceLimitedSites(view *catalog.View, depots *directory.Directory) (sites []exnode.Site) {
	spareBytes := map[exnode.Site]int64{}
	for _, depot := range view.Depots().List() {
		if entry := depots.Get(depot.ID); entry.Online {
			spareBytes[depot.Site] += entry.FreeBytes/2 - max(0, entry.UsedBytes-view.GetDepotUsage(depot.Number).Bytes)
		}
	}
	for site, byteCount := range spareBytes {
		if byteCount < 0 {
			sites = append(sites, site)
		}
	}
	return sites
}

// findWaitStart stands in for findSourceArrival. It returns when this leader first waited for adoption, or the start of extent's oldest outage if that is earlier.
func (t *AdoptionTable) findWaitStart(extent *plan.Extent, depots *directory.Directory) time.Time {
	t.mutex.Lock()
	startedAt := t.firstAwaitedAt
	t.mutex.Unlock()
	for _, replica := range extent.Resolved {
		if entry := depots.Get(replica.Depot.ID); entry.IsOffline() && entry.OfflineSince.Before(startedAt) {
			startedAt = entry.OfflineSince
		}
	}
	return startedAt
}

// newAdoptionFilter returns a function that removes from a plan the copies that adoption may make needless.
func (r *Reconciler) newAdoptionFilter(view *catalog.View) func(*plan.Extent, plan.Work) plan.Work {
	table := r.config.Adoptions
	if isHeld, _ := view.IsHeld(); !isHeld || table == nil { // after an error, repair does not wait
		return func(_ *plan.Extent, work plan.Work) plan.Work { return work }
	}
	depots := r.config.Resolver.Directory
	unsurveyedSites, limitedSites := table.listUnsurveyedSites(view, depots), listSpaceLimitedSites(view, depots)
	return func(extent *plan.Extent, work plan.Work) plan.Work {
		sites := exnode.SubtractSites(plan.ListDistinctSites(unsurveyedSites, table.listAdoptingSites(view, extent.ExtentID)), work.CoveredSites)
		waitStart := cmp.Or(findSourceArrival(view, extent, depots), table.findWaitStart(extent, depots))
		if time.Since(waitStart) >= view.Settings().RepairWindow/totalTimeoutDivisor {
			// Repair makes every missing copy, but not where it would take the space that the adoption of that copy needs.
			sites = slices.DeleteFunc(sites, func(site exnode.Site) bool { return !slices.Contains(limitedSites, site) })
			work.CoveredSites, work.MissingPins = plan.ListDistinctSites(work.CoveredSites, sites), exnode.SubtractSites(work.MissingPins, sites)
			return work
		}
		work.CoveredSites, work.LastingSites = plan.ListDistinctSites(work.CoveredSites, sites), plan.ListDistinctSites(work.LastingSites, sites)
		work.MissingCount, work.MissingPins = max(0, work.MissingCount-len(sites)), exnode.SubtractSites(work.MissingPins, sites)
		work.IsEssential = len(work.LastingSites) < extent.File.Policy.MinReplicas
		return work
	}
}
