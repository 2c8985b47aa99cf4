package reconcile

import (
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

// averagingTime is the time over which a rate is averaged. No copy is judged on less.
const averagingTime = 3 * time.Second

// minLimitingShare bounds a queue to a multiple of its window; see reportQueue.
const minLimitingShare = 1.0 / 16

// meter measures the copies that cross one direction of a site's link or of a depot. It counts cost; see getCopyCost.
type meter struct {
	// The cost that has yet to arrive, and the batches that it belongs to.
	queuedCost     float64
	receivingCount int
	// limitingCost is queuedCost, less the part of the batches that something else slows; see reportQueue.
	limitingCost  float64
	lastChargedAt time.Time
	// freshCount of those have received nothing. bestBatchRate, which decays, is what the fastest of the others gets.
	freshCount    int
	bestBatchRate float64
	// These sums decay over averagingTime. Seconds count only while there is a queue.
	recentCost, recentSeconds float64
	peakRate                  float64 // decays over the repair window
}

// advance ages the meter by elapsed, and clears its queue for the running batches to report again.
func (m *meter) advance(elapsed, repairWindow time.Duration) {
	decay := math.Exp(-elapsed.Seconds() / averagingTime.Seconds())
	m.peakRate = max(m.getRate(), m.peakRate*math.Exp(-elapsed.Seconds()/max(repairWindow, penaltyDuration).Seconds()))
	m.bestBatchRate *= decay
	m.recentCost, m.recentSeconds = m.recentCost*decay, m.recentSeconds*decay
	if m.queuedCost > 0 {
		m.recentSeconds += averagingTime.Seconds() * (1 - decay)
	}
	m.queuedCost, m.limitingCost, m.receivingCount, m.freshCount = 0, 0, 0, 0
}

// getRate returns the cost per second. A first short burst counts as a second's work.
func (m *meter) getRate() float64 { return m.recentCost / max(m.recentSeconds, 1) }

// estimateDrainTime returns how long the queue takes at the present rate.
func (m *meter) estimateDrainTime() time.Duration {
	return scaleDuration(time.Second, m.queuedCost/max(m.getRate(), math.SmallestNonzeroFloat32))
}

// estimateWait returns how long the queue and addedCost take at the peak rate, because
// something else than the meter's resource may slow its queue.
func (m *meter) estimateWait(addedCost int64) time.Duration {
	if m.queuedCost == 0 {
		return 0
	}
	return scaleDuration(time.Second, (m.queuedCost+float64(addedCost))/max(m.peakRate, 1))
}

// depotLoad is the reconciler's use of one depot.
type depotLoad struct {
	inbound, outbound meter
	// batchCount includes the batches that wait for their sync or their commit.
	batchCount int
	// lastCopy is the latest batch that the depot has stored, or the projection for one that is running.
	lastCopy copySample
	// overdueLength is that of the longest extent in the depot's overdue batches, or zero.
	overdueLength int64
}

func (p *pacer) getDepotLoad(depot exnode.Depot) *depotLoad {
	link := p.getLink(depot.Site)
	if link.depots[depot.ID] == nil {
		link.depots[depot.ID] = &depotLoad{}
	}
	return link.depots[depot.ID]
}

// isUnused reports whether the load has no running batch and no measurement that is still valid.
func (l *depotLoad) isUnused(repairWindow time.Duration) bool {
	_, isKnown := l.lastCopy.estimateCopyTime(0, repairWindow)
	return l.batchCount == 0 && !isKnown && l.outbound.queuedCost+l.outbound.recentCost < 1
}

type copySample struct {
	byteCount int64
	duration  time.Duration
	takenAt   time.Time
}

// estimateCopyTime returns how long the depot needs for length bytes, unless the sample is older than repairWindow.
func (s copySample) estimateCopyTime(length int64, repairWindow time.Duration) (_ time.Duration, isKnown bool) {
	switch {
	case time.Since(s.takenAt) > max(repairWindow, penaltyDuration):
		return 0, false
	case s.duration < averagingTime: // round trips and syncs may account for all of it
		return s.duration, true
	default:
		return scaleDuration(s.duration, max(1, float64(length)/float64(s.byteCount))), true
	}
}

// chargeMeter adds cost of the batch to the queue of charged. A source trial counts toward no queue.
func (b *copyBatch) chargeMeter(charged *meter, cost float64) {
	if b.trialSource != nil {
		return
	} else if b.charges[charged] == 0 {
		charged.receivingCount, charged.freshCount = charged.receivingCount+1, charged.freshCount+1
	}
	b.charges[charged], charged.lastChargedAt = b.charges[charged]+cost, b.startedAt
	charged.queuedCost, charged.limitingCost = charged.queuedCost+cost, charged.limitingCost+cost
}

// creditMeters records what the batch has received since the last call. Each source gets its part of that.
func (b *copyBatch) creditMeters() {
	receivedCost := b.receivedBytes.Load()
	newCost := receivedCost - b.creditedCost
	for charged, cost := range b.charges {
		charged.recentCost += cost * float64(newCost) / float64(b.cost)
		if newCost > 0 {
			charged.bestBatchRate = max(charged.bestBatchRate, statistics.ComputeRate(receivedCost, time.Since(b.startedAt)))
		}
	}
	b.creditedCost, b.link.receivedCost = receivedCost, b.link.receivedCost+newCost
}

// reportQueue adds what the batch has yet to receive to the queues of its meters. A full link slows all its batches alike,
// so one that is much slower than a meter's best is limited elsewhere, and takes little of that meter's window.
func (b *copyBatch) reportQueue() {
	if b.creditedCost >= b.cost || b.isTransferred {
		return
	}
	age := time.Since(b.startedAt)
	rate, highestRate := statistics.ComputeRate(b.creditedCost+exnode.BlockSize, age), statistics.ComputeRate(b.cost, age)
	for charged, cost := range b.charges {
		cost *= float64(b.cost-b.creditedCost) / float64(b.cost)
		charged.queuedCost += cost
		if age > time.Second && highestRate < charged.bestBatchRate { // otherwise it may only be waiting for its turn
			cost *= min(1, max(minSpeedup*rate/charged.bestBatchRate, minLimitingShare))
		}
		charged.limitingCost += cost
		if charged.receivingCount++; b.creditedCost == 0 {
			charged.freshCount++
		}
	}
}
