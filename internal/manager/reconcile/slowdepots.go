package reconcile

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
)

// Slow depots look like a slow link or slow sources until another depot of their site has been faster at the same time.
// A repair that such a depot would complete too late is then repeated, once the faster one has nothing else to copy.

// siteRoute identifies the copies to a site from one encodeSourceSites key.
type siteRoute struct {
	target  exnode.Site
	sources string
}

// depotRate describes a completed batch.
type depotRate struct {
	target         exnode.Depot
	bytesPerSecond float64
	finishedAt     time.Time
}

func newDepotRateTable() *simplelru.LRU[siteRoute, depotRate] {
	table, _ := simplelru.NewLRU[siteRoute, depotRate](maxRecordedRates, nil) // fails only for a size below 1
	return table
}

// recordDepotRate keeps the faster of a completed batch and one that another depot completed while it ran.
func (d *dispatcher) recordDepotRate(target exnode.Depot, outcome copyOutcome, duration time.Duration) {
	current := depotRate{target: target, bytesPerSecond: float64(outcome.copiedBytes) / duration.Seconds(), finishedAt: time.Now()}
	for _, item := range outcome.copied {
		route := siteRoute{target.Site, item.encodeSourceSites()}
		fastest, _ := d.depotRates.Get(route)
		if current.bytesPerSecond > fastest.bytesPerSecond || fastest.target.ID == target.ID || time.Since(fastest.finishedAt) > duration {
			d.depotRates.Add(route, current)
		}
	}
}

// findFasterDepot reports whether batch needs its progressTimeout or more to complete, and other depots of its site have received
// from the same source sites so fast, since about its start, that they would complete it minSpeedup times sooner. isIdle means that they have no queue.
func (d *dispatcher) findFasterDepot(batch *copyBatch, receivedBytes int64, duration time.Duration) (isFound, isIdle bool) {
	remainingSeconds := batch.estimateRemainingSeconds(receivedBytes, duration)
	if duration < max(batch.progressTimeout/2, windowTime) || remainingSeconds < max(batch.progressTimeout, minSlowCopyTime).Seconds() {
		return false, false
	}
	isIdle = true
	for _, item := range batch.items {
		fastest, _ := d.depotRates.Peek(siteRoute{batch.target.Site, item.encodeSourceSites()})
		if fastest.target.ID == batch.target.ID || time.Since(fastest.finishedAt) > duration+windowTime ||
			fastest.bytesPerSecond*remainingSeconds < minSpeedup*float64(batch.byteCount) {
			return false, false
		}
		isIdle = isIdle && d.pacer.getDepotQueue(fastest.target).queuedCost.Load() == 0
	}
	return true, isIdle
}

// missesDeadline reports whether a running batch has a repair that it would complete after its deadline.
func (b *copyBatch) missesDeadline(receivedBytes int64, duration time.Duration) bool {
	remainingSeconds := b.estimateRemainingSeconds(receivedBytes, duration)
	return slices.ContainsFunc(b.items, func(item copyItem) bool {
		return item.task.priority.isRepair() && remainingSeconds > time.Until(item.deadline).Seconds()
	})
}
