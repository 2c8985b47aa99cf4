package reconcile

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// attempt is the result of trying to add one copy to a round.
type attempt int

const (
	attemptImpossible attempt = iota // no depot can take the copy; a later scan retries it
	attemptStarted
	attemptDeferred // the links are in use
)

// round is one pass of the dispatcher over its queue. It gathers tasks into batches.
type round struct {
	*dispatcher
	snapshot          *snapshot
	onlineSites       []exnode.Site
	currentPenalties  map[exnode.DepotID]time.Duration
	subtractAdoptions func(*extentState, plan) plan
	unlistedCount     int // see maxUnlistedCopies
	isFull            map[depotClass]bool
	// skipped are the tasks of one priority that only balanceSources has deferred, which sets hasSkippedSource.
	skipped                         []task
	hasSkippedSource, isSecondOffer bool

	copies       []*copyBatch
	removals     []*removalBatch
	openRemovals [removalClassCount]*removalBatch // the last of each class
	requeued     []task                           // tasks whose priority has fallen
}

func newRound(d *dispatcher, current *snapshot, userTransfers map[exnode.Site]int) *round {
	penalties, targetPenalties := d.peers.listPenalties(d.pacer.now)
	d.pool.SetPenalties(targetPenalties)
	for _, depot := range current.view.Depots().List() {
		if slices.Contains(current.silentSites, depot.Site) {
			penalties[depot.ID] = penaltyDuration
		}
	}
	return &round{
		unlistedCount: countUnlistedCopies(d.batches),
		dispatcher:    d, snapshot: current, onlineSites: slices.Sorted(maps.Keys(userTransfers)),
		currentPenalties: penalties, subtractAdoptions: d.newAdoptionFilter(current.view),
		isFull: map[depotClass]bool{},
	}
}

// offerTask is acceptTask for the queue, which offers tasks in the order of their priority.
func (r *round) offerTask(next task) bool {
	if len(r.skipped) > 0 && r.skipped[0].priority != next.priority {
		r.offerSkippedTasks()
	}
	r.hasSkippedSource = false
	isAccepted := r.acceptTask(next)
	if !isAccepted && r.hasSkippedSource {
		r.skipped = append(r.skipped, next)
	}
	return isAccepted
}

// offerSkippedTasks gives the room that is left at the targets to any source. The next round drops a task that starts here.
func (r *round) offerSkippedTasks() {
	r.isSecondOffer = true
	for _, next := range r.skipped {
		r.acceptTask(next)
	}
	r.skipped, r.isSecondOffer = nil, false
}

// acceptTask plans a task again and adds its work to the round. It returns false if the task must wait.
// The copies and the removal of one extent do not wait for each other, since either may depend on a slow depot.
func (r *round) acceptTask(next task) bool {
	isCopying, isRemoving := r.isCopying(next), r.hasRemoval[next.ExtentID]
	if isRemoval := next.priority == priorityRemoval; isRemoval && isRemoving || !isRemoval && isCopying {
		return true
	} else if !isRemoval && !next.isHedge && !r.admitsUnlistedCopy(next.priority) {
		return false
	}
	extent, err := r.snapshot.readExtent(next.ExtentID)
	if err != nil {
		r.config.Logger.Error("cannot read a queued extent", "error", err)
	}
	if extent == nil {
		return true
	}
	extent.survivorPenalties = r.currentPenalties
	extent = r.displacements.applyTo(extent)
	work := r.subtractAdoptions(extent, r.snapshot.space.planWithinSpace(extent))
	if extent.isDisplaced() && work.isBlocked && !isCopying && !next.isHedge {
		r.displacements.abandonDisplacement(extent.ExtentID)
	}
	if work.getPriority() > next.priority && work.needsWork() {
		r.requeued = append(r.requeued, newTask(extent, work.getPriority()))
		return true
	}
	if work.canCopy() && !isCopying {
		if result := r.addCopies(extent, work, next.isHedge && len(r.batchesByExtent[next.ExtentID]) > 0); result != attemptImpossible {
			return result == attemptStarted
		}
	}
	return len(work.surplus) == 0 || isRemoving || r.postponesRemoval(extent, work) || r.addRemoval(extent, work)
}

// addCopies adds a copy for each missing pinned site, and then to any sites until the target is met.
func (r *round) addCopies(extent *extentState, work plan, isHedge bool) attempt {
	result, usedSites := attemptImpossible, slices.Clone(work.heldSites)
	pace := r.snapshot.getUrgency(extent, work.priority)
	pace.isHedge, pace.isOverdue = isHedge, isHedge && r.lacksTimelyCopy(extent.ExtentID)
	// A deferred copy that mayWait counts toward the target, so that no other site stands in for it.
	tryCopy := func(sites []exnode.Site, mayWait bool) {
		if work.priority == priorityLastReplica && len(usedSites) > len(work.heldSites) {
			return // further copies are less urgent than the first copies of other extents
		}
		sites = exnode.SubtractSites(sites, usedSites)
		if copyCount := len(usedSites) - len(work.heldSites); len(work.lastingSites)+copyCount >= extent.content.Policy.MinReplicas && !extent.isDisplaced() {
			sites = exnode.SubtractSites(sites, r.snapshot.space.reservedSites)
		}
		site, next := r.addCopy(extent, work.sources, sites, pace)
		result = max(result, next)
		if next == attemptStarted {
			usedSites = append(usedSites, site)
		}
		if next == attemptStarted || next == attemptDeferred && mayWait {
			work.missingCount--
		}
	}
	for _, site := range work.missingPins {
		if work.isEssential && slices.Contains(r.snapshot.space.penalizedSites, site) {
			continue // k does not wait for a pinned site that may be cut off
		}
		tryCopy([]exnode.Site{site}, !work.isBelowK())
	}
	if !work.isEssential && result != attemptImpossible && len(exnode.SubtractSites(work.missingPins, usedSites)) > 0 {
		// No rule causes a copy elsewhere while a pinned site waits.
		work.missingCount = min(work.missingCount, extent.content.Policy.WithoutRules().TargetReplicas-len(usedSites))
	}
	for range work.missingCount {
		tryCopy(exnode.SubtractSites(r.onlineSites, extent.content.Policy.ExcludedSites), true)
	}
	if result == attemptImpossible && work.isEssential && !isHedge ||
		len(usedSites) == len(work.heldSites) && r.waitsForOverloadedSites(extent, work) {
		// Reaching k matters more than an exclusion.
		tryCopy(exnode.SubtractSites(extent.content.Policy.ExcludedSites, work.lastingSites), true)
	}
	return result
}

// waitsForOverloadedSites reports whether an extent below k has space only at sites that are overloaded or excluded.
func (r *round) waitsForOverloadedSites(extent *extentState, work plan) bool {
	avoided := slices.Concat(r.snapshot.overloadedSites, extent.content.Policy.ExcludedSites)
	return work.isBelowK() && !r.snapshot.space.hasSpace(exnode.SubtractSites(work.targetSites, avoided), extent.Length)
}

// chooseRereadSurvivors returns the k survivors that are most likely to answer. The catalog
// asks for no more, and a repair must not wait until every replica above k has been read.
func (r *round) chooseRereadSurvivors(extent *extentState, survivors []int) []int {
	getPenalty := func(index int) time.Duration {
		if slices.Contains(r.snapshot.space.penalizedSites, extent.resolved[index].Depot.Site) {
			return penaltyDuration + extent.getSurvivorPenalty(index)
		}
		return extent.getSurvivorPenalty(index)
	}
	sorted := slices.SortedStableFunc(slices.Values(survivors), func(a, b int) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	return sorted[:min(len(sorted), extent.content.Policy.MinReplicas)]
}

// addRemoval returns false if too many removals are running.
func (r *round) addRemoval(extent *extentState, work plan) bool {
	class := removalNormal
	if extent.isUrgent {
		class, work.survivors = removalUrgent, r.chooseRereadSurvivors(extent, work.survivors)
	} else if extent.isOnlyDelisting(work) {
		class = removalIdle
	}
	if slices.ContainsFunc(work.survivors, func(index int) bool { return extent.getSurvivorPenalty(index) > 0 }) {
		class = removalSlow
	}
	batch := r.openRemovals[class]
	if batch == nil || batch.isFull() {
		if r.removalJobCounts[class] >= maxRemovalJobs {
			return false
		}
		batch = &removalBatch{class: class, stallTimeout: rereadStallTimeout}
		r.openRemovals[class], r.removals = batch, append(r.removals, batch)
		r.removalJobCounts[class]++
	}
	batch.items = append(batch.items, removalItem{
		survivors:     extent.selectReplicas(work.survivors...),
		surplus:       extent.selectReplicas(work.surplus...).Replicas,
		policyVersion: extent.content.PolicyVersion,
		isBelowK:      len(work.survivors) < extent.content.Policy.MinReplicas,
		isDisplaced:   extent.isDisplaced(),
	})
	batch.byteCount += extent.Length
	for _, index := range work.survivors {
		if id := extent.resolved[index].Depot.ID; r.currentPenalties[id] > 0 {
			batch.stallTimeout = max(batch.stallTimeout, r.peers.get(id).rereadTimeout)
		}
	}
	r.hasRemoval[extent.ExtentID] = true
	return true
}
