package reconcile

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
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
	snapshot          *plan.Snapshot
	onlineSites       []exnode.Site
	currentPenalties  map[exnode.DepotID]time.Duration
	subtractAdoptions func(*plan.Extent, plan.Work) plan.Work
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

func newRound(d *dispatcher, current *plan.Snapshot, userTransfers map[exnode.Site]int) *round {
	penalties, targetPenalties := d.peers.listPenalties(d.pacer.now)
	d.pool.SetPenalties(targetPenalties)
	for _, depot := range current.View.Depots().List() {
		if slices.Contains(current.SilentSites, depot.Site) {
			penalties[depot.ID] = penaltyDuration
		}
	}
	return &round{
		unlistedCount: countUnlistedCopies(d.batches),
		dispatcher:    d, snapshot: current, onlineSites: slices.Sorted(maps.Keys(userTransfers)),
		currentPenalties: penalties, subtractAdoptions: d.newAdoptionFilter(current.View),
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
	if isRemoval := next.priority == plan.PriorityRemoval; isRemoval && isRemoving || !isRemoval && isCopying {
		return true
	} else if !isRemoval && !next.isHedge && !r.admitsUnlistedCopy(next.priority) {
		return false
	}
	extent, err := r.snapshot.ReadExtent(next.ExtentID)
	if err != nil {
		r.config.Logger.Error("cannot read a queued extent", "error", err)
	}
	if extent == nil {
		return true
	}
	extent.SurvivorPenalties = r.currentPenalties
	extent = r.reclaimer.ApplyDisplacements(extent)
	work := r.subtractAdoptions(extent, r.snapshot.Space.DecideWork(extent))
	if extent.IsDisplaced() && work.IsBlocked && !isCopying && !next.isHedge {
		r.reclaimer.AbandonDisplacement(extent.ExtentID)
	}
	if work.GetPriority() > next.priority && work.CanStart() {
		r.requeued = append(r.requeued, newTask(extent, work.GetPriority()))
		return true
	}
	if work.CanCopy() && !isCopying {
		if result := r.addCopies(extent, work, next.isHedge && len(r.batchesByExtent[next.ExtentID]) > 0); result != attemptImpossible {
			return result == attemptStarted
		}
	}
	return len(work.Surplus) == 0 || isRemoving || r.postponesRemoval(extent, work) || r.addRemoval(extent, work)
}

// addCopies adds a copy for each missing pinned site, and then to any sites until the target is met.
func (r *round) addCopies(extent *plan.Extent, work plan.Work, isHedge bool) attempt {
	result, usedSites := attemptImpossible, slices.Clone(work.CoveredSites)
	pace := getUrgency(r.snapshot, extent, work.Priority)
	pace.isHedge, pace.isOverdue = isHedge, isHedge && r.lacksTimelyCopy(extent.ExtentID)
	// A deferred copy that mayWait counts toward the target, so that no other site stands in for it.
	tryCopy := func(sites []exnode.Site, mayWait bool) {
		if work.Priority == plan.PriorityLastReplica && len(usedSites) > len(work.CoveredSites) {
			return // further copies are less urgent than the first copies of other extents
		}
		sites = exnode.SubtractSites(sites, usedSites)
		isAtK := len(work.LastingSites)+len(usedSites)-len(work.CoveredSites) >= extent.File.Policy.MinReplicas
		if (isAtK || !extent.MayClaimSpace()) && !extent.IsDisplaced() {
			sites = exnode.SubtractSites(sites, r.snapshot.Space.ReservedSites)
		}
		site, next := r.addCopy(extent, work.Sources, sites, pace)
		result = max(result, next)
		if next == attemptStarted {
			usedSites = append(usedSites, site)
		}
		if next == attemptStarted || next == attemptDeferred && mayWait {
			work.MissingCount--
		}
	}
	for _, site := range work.MissingPins {
		if work.IsEssential && slices.Contains(r.snapshot.Space.PenalizedSites, site) {
			continue // k does not wait for a pinned site that may be cut off
		}
		tryCopy([]exnode.Site{site}, !work.IsBelowK())
	}
	if !work.IsEssential && result != attemptImpossible && len(exnode.SubtractSites(work.MissingPins, usedSites)) > 0 {
		// No rule causes a copy elsewhere while a pinned site waits.
		work.MissingCount = min(work.MissingCount, extent.File.Policy.WithoutRules().TargetReplicas-len(usedSites))
	}
	for range work.MissingCount {
		tryCopy(exnode.SubtractSites(r.onlineSites, extent.File.Policy.ExcludedSites), true)
	}
	if result == attemptImpossible && work.IsEssential && !isHedge ||
		len(usedSites) == len(work.CoveredSites) && r.waitsForOverloadedSites(extent, work) {
		// Reaching k matters more than an exclusion.
		tryCopy(exnode.SubtractSites(extent.File.Policy.ExcludedSites, work.LastingSites), true)
	}
	return result
}

// waitsForOverloadedSites reports whether an extent below k has space only at sites that are overloaded or excluded.
func (r *round) waitsForOverloadedSites(extent *plan.Extent, work plan.Work) bool {
	avoided := slices.Concat(r.snapshot.OverloadedSites, extent.File.Policy.ExcludedSites)
	return work.IsBelowK() && !r.snapshot.Space.HasSpace(exnode.SubtractSites(work.TargetSites, avoided), extent.Length)
}

// chooseRereadSurvivors returns the k survivors that are most likely to answer. The catalog
// asks for no more, and a repair must not wait until every replica above k has been read.
func (r *round) chooseRereadSurvivors(extent *plan.Extent, survivors []int) []int {
	getPenalty := func(index int) time.Duration {
		if slices.Contains(r.snapshot.Space.PenalizedSites, extent.Resolved[index].Depot.Site) {
			return penaltyDuration + extent.GetSurvivorPenalty(index)
		}
		return extent.GetSurvivorPenalty(index)
	}
	sorted := slices.SortedStableFunc(slices.Values(survivors), func(a, b int) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	return sorted[:min(len(sorted), extent.File.Policy.MinReplicas)]
}

// addRemoval returns false if too many removals are running.
func (r *round) addRemoval(extent *plan.Extent, work plan.Work) bool {
	class := removalNormal
	if extent.IsUrgent {
		class, work.Survivors = removalUrgent, r.chooseRereadSurvivors(extent, work.Survivors)
	} else if isOnlyDelisting(extent, work) {
		class = removalIdle
	}
	if slices.ContainsFunc(work.Survivors, func(index int) bool { return extent.GetSurvivorPenalty(index) > 0 }) {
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
		survivors:     extent.SelectReplicas(work.Survivors...),
		surplus:       extent.SelectReplicas(work.Surplus...).Replicas,
		policyVersion: extent.File.PolicyVersion,
		isBelowK:      len(work.Survivors) < extent.File.Policy.MinReplicas,
		isDisplaced:   extent.IsDisplaced(),
	})
	batch.byteCount += extent.Length
	for _, index := range work.Survivors {
		if id := extent.Resolved[index].Depot.ID; r.currentPenalties[id] > 0 {
			batch.stallTimeout = max(batch.stallTimeout, r.peers.get(id).rereadTimeout)
		}
	}
	r.hasRemoval[extent.ExtentID] = true
	return true
}
