package reconcile

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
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
	snapshot                 *snapshot
	onlineSites              []exnode.Site
	currentSurvivorPenalties map[exnode.DepotID]time.Duration

	copiesBySource map[exnode.DepotID][]*copyBatch
	removals       []*removalBatch
	openRemovals   [removalClassCount]*removalBatch // the last of each class
	requeued       []task                           // tasks whose priority has fallen
}

func newRound(d *dispatcher, current *snapshot, userTransfers map[exnode.Site]int) *round {
	return &round{
		dispatcher: d, snapshot: current, onlineSites: slices.Collect(maps.Keys(userTransfers)),
		currentSurvivorPenalties: d.survivorPenalties.listPenalties(d.pacer.now),
		copiesBySource:           map[exnode.DepotID][]*copyBatch{},
	}
}

// acceptTask plans a task again and adds its work to the round. It returns false if the task must wait.
// The copies and the removal of one extent do not wait for each other, since either may depend on a slow depot.
func (r *round) acceptTask(next task) bool {
	isCopying, isRemoving := r.copyCounts[next.ExtentID] > 0, r.hasRemoval[next.ExtentID]
	if isRemoval := next.priority == priorityRemoval; isRemoval && isRemoving || !isRemoval && isCopying {
		return true
	}
	extent, err := r.snapshot.readExtent(next.ExtentID)
	if err != nil {
		r.config.Logger.Error("cannot read a queued extent", "error", err)
	}
	if extent == nil {
		return true
	}
	extent.survivorPenalties = r.currentSurvivorPenalties
	work := planExtent(extent)
	if work.priority > next.priority && work.needsWork() {
		r.requeued = append(r.requeued, newTask(extent, work.priority))
		return true
	}
	if work.needsCopy() && !isCopying {
		if result := r.addCopies(extent, work); result != attemptImpossible {
			return result == attemptStarted
		}
	}
	return len(work.surplus) == 0 || isRemoving || r.addRemoval(extent, work)
}

// addCopies adds a copy for each missing pinned site, and then to any sites until the target is met.
func (r *round) addCopies(extent *extentState, work plan) attempt {
	result, usedSites := attemptImpossible, slices.Clone(work.heldSites)
	pace := urgency{priority: work.priority, deadline: r.snapshot.getRepairDeadline(extent)}
	tryCopy := func(sites []exnode.Site) {
		if work.priority == priorityLastReplica && len(usedSites) > len(work.heldSites) {
			return // further copies are less urgent than the first copies of other extents
		}
		site, next := r.addCopy(extent, work.sources, exnode.SubtractSites(sites, usedSites), pace)
		if result = max(result, next); next == attemptStarted {
			usedSites = append(usedSites, site)
		}
		if next != attemptImpossible {
			work.missingCount--
		}
	}
	for _, site := range work.missingPins {
		tryCopy([]exnode.Site{site})
	}
	for range work.missingCount {
		tryCopy(exnode.SubtractSites(r.onlineSites, extent.content.Policy.ExcludedSites))
	}
	if result == attemptImpossible && work.priority.isRepair() {
		// Reaching k matters more than an exclusion.
		tryCopy(exnode.SubtractSites(extent.content.Policy.ExcludedSites, exnode.AssessHealth(extent.resolved, 0).Sites))
	}
	return result
}

// addCopy adds one copy of an extent to one of sites, which it may reorder.
func (r *round) addCopy(extent *extentState, sources []int, sites []exnode.Site, pace urgency) (exnode.Site, attempt) {
	if !r.pool.CanChoose(r.newPlacementRequest(extent.Length, sites)) {
		return "", attemptImpossible
	}
	sourceIndex, found := chooseSource(r.listSourceOptions(extent, sources, pace))
	if !found {
		return "", attemptDeferred
	}
	sites = slices.DeleteFunc(sites, func(site exnode.Site) bool { return !r.pacer.admitsCopy(getInboundLink(site), pace) })
	batch := r.ensureBatch(extent.resolved[sourceIndex].Depot, sites, extent.Length, pace.priority != priorityLastReplica)
	if batch == nil {
		return "", attemptDeferred
	}
	batch.items = append(batch.items, copyItem{
		task:      newTask(extent, pace.priority),
		source:    extent.selectReplicas(sourceIndex),
		targetKey: exnode.NewManageKey(),
	})
	batch.cost += getCopyCost(extent.Length)
	batch.byteCount += extent.Length
	r.copyCounts[extent.ExtentID]++
	r.pool.ChargeSpace(batch.target.ID, extent.Length)
	r.pacer.startCopy(getOutboundLink(batch.source.Site), extent.Length, pace)
	r.pacer.startCopy(getInboundLink(batch.target.Site), extent.Length, pace)
	return batch.target.Site, attemptStarted
}

// listSourceOptions describes the replicas at the indexes in sources, in random order.
func (r *round) listSourceOptions(extent *extentState, sources []int, pace urgency) []sourceOption {
	options := make([]sourceOption, len(sources))
	for position, index := range sources {
		depot := extent.resolved[index].Depot
		outbound := getOutboundLink(depot.Site)
		options[position] = sourceOption{
			replicaIndex: index,
			penalty:      r.sourcePenalties.getPenalty(depot.ID, r.pacer.now),
			isAvailable:  r.sources.isReady(depot.ID, r.pacer.now) && r.pacer.admitsCopy(outbound, pace),
			inFlight:     r.pacer.getLinkState(outbound).inFlight,
		}
	}
	rand.Shuffle(len(options), func(i, j int) { options[i], options[j] = options[j], options[i] })
	return options
}

func (r *round) newPlacementRequest(length int64, sites []exnode.Site) placement.Request {
	return placement.Request{
		Count:         1,
		Length:        length,
		ExcludedSites: exnode.SubtractSites(r.onlineSites, sites),
		IsUsable:      func(depot exnode.DepotID) bool { return r.targets.isReady(depot, r.pacer.now) },
	}
}

// ensureBatch returns a batch from source to one of sites that has room for length bytes, or nil.
func (r *round) ensureBatch(source exnode.Depot, sites []exnode.Site, length int64, background bool) *copyBatch {
	for _, batch := range r.copiesBySource[source.ID] {
		if batch.cost+getCopyCost(length) <= streamCost && slices.Contains(sites, batch.target.Site) &&
			batch.background == background && r.pool.HasSpace(batch.target.ID, length) {
			return batch
		}
	}
	targets, err := r.pool.Choose(r.newPlacementRequest(length, sites))
	if err != nil {
		return nil
	}
	batch := &copyBatch{source: source, target: targets[0], background: background}
	r.copiesBySource[source.ID] = append(r.copiesBySource[source.ID], batch)
	r.pool.StartTransfer(batch.target.ID, 0)
	return batch
}

// addRemoval returns false if too many removals are running.
func (r *round) addRemoval(extent *extentState, work plan) bool {
	class := removalNormal
	if slices.ContainsFunc(work.survivors, func(index int) bool { return extent.getSurvivorPenalty(index) > 0 }) {
		class = removalSlow
	}
	batch := r.openRemovals[class]
	if batch == nil || batch.isFull() {
		if r.removalJobCounts[class] >= maxRemovalJobs {
			return false
		}
		batch = &removalBatch{class: class}
		r.openRemovals[class], r.removals = batch, append(r.removals, batch)
		r.removalJobCounts[class]++
	}
	batch.items = append(batch.items, removalItem{
		survivors:     extent.selectReplicas(work.survivors...),
		surplus:       extent.selectReplicas(work.surplus...).Replicas,
		policyVersion: extent.content.PolicyVersion,
	})
	batch.byteCount += extent.Length
	r.hasRemoval[extent.ExtentID] = true
	return true
}
