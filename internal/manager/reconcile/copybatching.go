package reconcile

import (
	"math/rand/v2"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

// A batch is one TCP stream. Its size is measured in cost: an extent's length, but at least minCopyCost.
const (
	minCopyCost  = 4 << 10
	minBatchCost = 1 << 20
	maxBatchCost = 4 << 20
)

func getCopyCost(length int64) int64 { return max(length, minCopyCost) }

// computeBatchLimit returns the cost up to which a batch is filled. Large batches
// spread their round trips over more bytes, but the last ones must be small to end together.
func computeBatchLimit(queuedCostPerSite int64, streamLimit int) int64 {
	return min(max(queuedCostPerSite/int64(2*streamLimit), minBatchCost), maxBatchCost)
}

// copyNeed is what one copy requires of its batch.
type copyNeed struct {
	length int64
	sites  []exnode.Site // of which one must be the target's
	pace   urgency
}

func (n copyNeed) isBackground() bool { return n.pace.priority != priorityLastReplica }

// addCopy adds one copy of an extent to one of sites.
func (r *round) addCopy(extent *extentState, sources []int, sites []exnode.Site, pace urgency) (exnode.Site, attempt) {
	if sites = r.selectLeastPenalized(sites, extent.Length); len(sites) == 0 {
		return "", attemptImpossible
	}
	need := copyNeed{length: extent.Length, sites: sites, pace: pace}
	sourceIndex, found := chooseSource(r.listSourceOptions(extent, sources, need))
	if !found {
		return "", attemptDeferred
	}
	source := extent.resolved[sourceIndex].Depot
	batch := r.findBatch(source, need)
	if batch == nil {
		batch = r.openBatch(source, need)
	}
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
	if !batch.isTrial {
		r.copyCounts[extent.ExtentID]++
	}
	r.pool.ChargeSpace(batch.target.ID, extent.Length)
	r.pacer.startCopy(getOutboundLink(batch.source.Site), extent.Length, pace)
	r.pacer.startCopy(getInboundLink(batch.target.Site), extent.Length, pace)
	return batch.target.Site, attemptStarted
}

// selectLeastPenalized returns those of sites without a penalty if one of them can take a
// copy, and otherwise the one that can and that failed longest ago, if any. A penalized site gets
// one copy at a time, because each may stall.
func (r *round) selectLeastPenalized(sites []exnode.Site, length int64) []exnode.Site {
	penalizedSites := r.snapshot.space.penalizedSites
	if preferred := exnode.SubtractSites(sites, penalizedSites); r.pool.CanChoose(r.newPlacementRequest(length, preferred)) {
		return preferred
	}
	for _, site := range penalizedSites {
		isIdle := r.pacer.getLinkState(getInboundLink(site)).streamCount == 0
		if single := []exnode.Site{site}; isIdle && slices.Contains(sites, site) && r.pool.CanChoose(r.newPlacementRequest(length, single)) {
			return single
		}
	}
	return nil
}

// listSourceOptions describes the replicas at the indexes in sources, in random order.
func (r *round) listSourceOptions(extent *extentState, sources []int, need copyNeed) []sourceOption {
	options := make([]sourceOption, len(sources))
	for position, index := range sources {
		depot := extent.resolved[index].Depot
		hasRoom, load := true, 0
		if outbound := getOutboundLink(depot.Site); r.findBatch(depot, need) == nil {
			hasRoom, load = r.pacer.admitsStream(outbound, need.pace), r.pacer.getLinkState(outbound).streamCount+1
		}
		penalty := r.sourcePenalties.getPenalty(depot.ID, r.pacer.now)
		if slices.Contains(r.snapshot.silentSites, depot.Site) {
			penalty = penaltyDuration
		}
		options[position] = sourceOption{
			replicaIndex: index,
			penalty:      penalty,
			isAvailable:  r.sources.isReady(depot.ID, r.pacer.now) && hasRoom,
			load:         load,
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

// findBatch returns a batch of this round from source that the copy can join, or nil.
func (r *round) findBatch(source exnode.Depot, need copyNeed) *copyBatch {
	cost, limit := getCopyCost(need.length), int64(minBatchCost)
	if need.isBackground() {
		limit = computeBatchLimit(cost*int64(len(r.queue.tasks)/len(r.onlineSites)), r.pacer.getLinkState(getOutboundLink(source.Site)).limit.Get())
	}
	for _, batch := range r.copiesBySource[source.ID] {
		if batch.cost+cost <= limit && batch.background == need.isBackground() && slices.Contains(need.sites, batch.target.Site) &&
			r.pool.HasSpace(batch.target.ID, need.length) &&
			r.pacer.admitsCopy(getOutboundLink(source.Site), need.pace) && r.pacer.admitsCopy(getInboundLink(batch.target.Site), need.pace) {
			return batch
		}
	}
	return nil
}

// openBatch adds an empty batch from source to the round. It returns nil if no target's link has room.
func (r *round) openBatch(source exnode.Depot, need copyNeed) *copyBatch {
	sites := slices.DeleteFunc(slices.Clone(need.sites), func(site exnode.Site) bool { return !r.pacer.admitsStream(getInboundLink(site), need.pace) })
	targets, err := r.pool.Choose(r.newPlacementRequest(need.length, sites))
	if err != nil {
		return nil
	}
	batch := &copyBatch{source: source, target: targets[0], background: need.isBackground(), lease: r.snapshot.view.Settings().GetUnlistedLease()}
	batch.isTrial = slices.Contains(r.snapshot.space.penalizedSites, batch.target.Site)
	r.copiesBySource[source.ID] = append(r.copiesBySource[source.ID], batch)
	r.pool.StartTransfer(batch.target.ID, 0)
	r.pacer.getLinkState(getOutboundLink(source.Site)).streamCount++
	r.pacer.getLinkState(getInboundLink(batch.target.Site)).streamCount++
	return batch
}
