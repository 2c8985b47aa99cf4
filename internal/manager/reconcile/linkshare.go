package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// urgentStreamsPerUser is how many streams the copies that are behind get for each user transfer at a site. TCP divides
// a full link by streams, so they get about two thirds of it whatever its capacity, and no user transfer is paused.
const urgentStreamsPerUser = 2

// maxRestartedExtents is the extents of 64 full batches of the smallest cost.
const maxRestartedExtents = 64 * maxBatchCost / minCopyCost

func (b *copyBatch) listSourceSites() []exnode.Site {
	var sites []exnode.Site
	for _, item := range b.items {
		for _, source := range item.sources {
			sites = append(sites, source.Depot.Site)
		}
	}
	return listDistinctSites(sites)
}

// startUrgentBatch sets the streamCount of a batch that is behind, from the busiest site that it uses.
// The targets that use one site divide its streams until they call finish.
func (p *pacer) startUrgentBatch(batch *copyBatch) (finish func()) {
	if !batch.isBehind {
		return func() {}
	}
	sites := append(batch.listSourceSites(), batch.target.Site)
	for _, site := range sites {
		link := p.getLink(site)
		link.urgentBatchCounts[batch.target.ID]++
		batch.streamCount = max(batch.streamCount, uint32(urgentStreamsPerUser*link.userTransferCount/len(link.urgentBatchCounts)))
	}
	return func() {
		for _, site := range sites {
			counts := p.getLink(site).urgentBatchCounts
			if counts[batch.target.ID]--; counts[batch.target.ID] == 0 {
				delete(counts, batch.target.ID)
			}
		}
	}
}

// checkYieldingBatch reports whether a running repair must be cancelled, because it yields to users, is less than half complete,
// and would need longer than its progressTimeout and miss its deadline. It then marks the batch's extents and its target's
// site as behind, so that the next attempt does not yield at any site, and is not cancelled.
func (p *pacer) checkYieldingBatch(batch *copyBatch, receivedBytes int64, duration time.Duration) bool {
	timeout, remainingSeconds := max(batch.progressTimeout, minSlowCopyTime), batch.estimateRemainingSeconds(receivedBytes, duration)
	if !batch.isBackground || batch.isTrial || duration < timeout/2 || remainingSeconds < max(timeout, duration).Seconds() {
		return false
	}
	hasBusySource := slices.ContainsFunc(batch.listSourceSites(), p.isBusy)
	needsRestart := func(item copyItem) bool {
		// If users are not the cause, a restart only costs duration. Twice that allows for errors of the estimate.
		lateSeconds, reserve := remainingSeconds-time.Until(item.deadline).Seconds(), getRepairReserve(graceDivisor*batch.progressTimeout)
		needsReserve := lateSeconds <= reserve.Seconds() && lateSeconds+2*duration.Seconds() > reserve.Seconds()
		return lateSeconds > 0 && !needsReserve && p.mayOvertakeUsers(batch.target.Site, hasBusySource, urgency{priority: item.task.priority, deadline: item.deadline})
	}
	if !slices.ContainsFunc(batch.items, needsRestart) {
		return false
	}
	behindUntil := time.Now().Add(graceDivisor * timeout)
	p.getLink(batch.target.Site).behindUntil = behindUntil
	for _, item := range batch.items {
		p.restartedExtents.Add(item.task.ExtentID, behindUntil)
	}
	return true
}

// isRestarted reports whether checkYieldingBatch has cancelled a copy of the extent within the last repair window.
func (p *pacer) isRestarted(id catalog.ExtentID) bool {
	behindUntil, _ := p.restartedExtents.Peek(id)
	return p.now.Before(behindUntil)
}
