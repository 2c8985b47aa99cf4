package reconcile

import (
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
)

// A second copy helps an extent whose target is slow, but adds load if its sources are.
// So one starts only after the same source sites have filled another target much faster.
// Without that evidence, a repair that would miss the repair window is repeated as a probe, one at a time for the same source sites.
const (
	// A probe needs a copy that has run for probeAge times its progressTimeout, and would end after probeDuration times that.
	probeAge, probeDuration = 2, 6
	// minSpeedup is the factor by which a new copy must be expected to finish sooner than the running one.
	minSpeedup       = 4
	maxRecordedRates = 1 << 14
	// minSlowCopyTime exceeds a slow sync, which takes as long with any repair window.
	minSlowCopyTime = 10 * time.Second
)

// copyRate describes a completed batch.
type copyRate struct {
	target         exnode.Site
	bytesPerSecond float64
	repeatedAt     time.Time // of the last repetition, if no batch has completed since
}

// newCopyRateTable returns a table for the fastest batch of each encodeSourceSites key.
func newCopyRateTable() *simplelru.LRU[string, copyRate] {
	table, _ := simplelru.NewLRU[string, copyRate](maxRecordedRates, nil) // fails only for a size below 1
	return table
}

func (i copyItem) encodeSourceSites() string {
	sites := make([]exnode.Site, len(i.sources))
	for index, source := range i.sources {
		sites[index] = source.Depot.Site
	}
	return fmt.Sprint(listDistinctSites(sites))
}

func (d *dispatcher) recordCopyRate(target exnode.Site, outcome copyOutcome, duration time.Duration) {
	d.syncs.recordTransfer(target, outcome.copiedBytes, duration)
	current := copyRate{target: target, bytesPerSecond: float64(outcome.copiedBytes) / duration.Seconds()}
	for _, item := range outcome.copied {
		key := item.encodeSourceSites()
		if fastest, _ := d.copyRates.Get(key); current.bytesPerSecond > fastest.bytesPerSecond || fastest.target == target {
			d.copyRates.Add(key, current)
		}
	}
}

func (b *copyBatch) estimateRemainingSeconds(receivedBytes int64, duration time.Duration) float64 {
	return duration.Seconds() * float64(b.byteCount-receivedBytes) / float64(max(receivedBytes, 1))
}

// hasSlowTarget reports whether a repair batch has run for its progressTimeout, needs as long again, and would be much faster elsewhere or is due for a probe.
func (d *dispatcher) hasSlowTarget(batch *copyBatch, receivedBytes int64, duration time.Duration) bool {
	remainingSeconds := batch.estimateRemainingSeconds(receivedBytes, duration)
	if min(duration.Seconds(), remainingSeconds) < max(batch.progressTimeout, minSlowCopyTime).Seconds() {
		return false
	}
	timeout := max(batch.progressTimeout, minSlowCopyTime)
	isLate := duration >= probeAge*timeout && duration.Seconds()+remainingSeconds > (probeDuration*timeout).Seconds()
	for _, item := range batch.items {
		fastest, _ := d.copyRates.Peek(item.encodeSourceSites())
		isKnown := fastest.target != batch.target.Site && fastest.bytesPerSecond*remainingSeconds >= minSpeedup*float64(batch.byteCount)
		if mayProbe := isLate && time.Since(fastest.repeatedAt) >= probeAge*timeout; !isKnown && !mayProbe {
			return false
		}
	}
	return slices.ContainsFunc(batch.items, func(item copyItem) bool { return item.task.priority.isRepair() }) || d.hasFallenBelowK(batch)
}

// hasFallenBelowK reports whether an extent of batch is below k now, whatever its priority was when the batch began.
func (d *dispatcher) hasFallenBelowK(batch *copyBatch) bool {
	view := d.config.Catalog.OpenLocalView()
	defer view.Close()
	current := newSnapshot(view, d.config.Resolver)
	defer current.Close()
	return slices.ContainsFunc(batch.items, func(item copyItem) bool {
		extent, _ := current.readExtent(item.task.ExtentID) // the scanners log the error
		return extent != nil && planExtent(extent).isBelowK()
	})
}

// checkCopyRate turns a running batch with a slow target into a trial, and keeps the target's site penalized while it runs.
func (d *dispatcher) checkCopyRate(batch *copyBatch, receivedBytes int64, duration time.Duration) {
	if !batch.isTrial && d.hasSlowTarget(batch, receivedBytes, duration) {
		batch.isTrial, batch.isSlow = true, true
		for _, item := range batch.items {
			d.copyRates.Add(item.encodeSourceSites(), copyRate{repeatedAt: time.Now()}) // if the sources have become slow, no third copy starts at once
			d.releaseCopy(item.task.ExtentID)
			d.queue.addTasks([]task{item.task})
		}
	}
	if !batch.isTrial && receivedBytes >= batch.byteCount {
		d.checkSyncDuration(batch, duration)
	}
	if batch.isSlow {
		d.targetPenalties.addPenalty(batch.target.Site, time.Now())
	}
}
