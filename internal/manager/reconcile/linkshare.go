package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// urgentStreamsPerUser is how many streams the copies that are behind get for each user transfer at a site. TCP divides
// a full link by streams, so they get about two thirds of it whatever its capacity, and no user transfer is paused.
const urgentStreamsPerUser = 2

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

// checkYieldingBatch reports whether a running repair must be cancelled, because it yields to users and would need longer
// than its progressTimeout. It then marks the target's site as behind, so that the next attempt does not yield.
func (p *pacer) checkYieldingBatch(batch *copyBatch, receivedBytes int64, duration time.Duration) bool {
	timeout := max(batch.progressTimeout, minSlowCopyTime)
	if !batch.isBackground || batch.isTrial || duration < timeout/2 || batch.estimateRemainingSeconds(receivedBytes, duration) < timeout.Seconds() {
		return false
	}
	hasBusySource := slices.ContainsFunc(batch.listSourceSites(), p.isBusy)
	mayOvertake := func(item copyItem) bool {
		return p.mayOvertakeUsers(batch.target.Site, hasBusySource, urgency{priority: item.task.priority, deadline: item.deadline})
	}
	if !slices.ContainsFunc(batch.items, mayOvertake) {
		return false
	}
	p.getLink(batch.target.Site).behindUntil = time.Now().Add(graceDivisor * timeout)
	return true
}
