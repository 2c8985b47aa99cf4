package reconcile

import (
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

// A site's window is in proportion to what the site has received, so slow depots can fill it while fast ones are idle. But many
// depots behind one slow link look the same, and more copies at a time only delay each of them there. So some depots of a site
// have a slot, and are limited only by their own window. The slots are raised for as long as that raises the site's rate.

const (
	// A raise is kept if the site's rate rises by this part of it.
	usefulSlotGain = 0.25
	// Slots are raised only while the site has this many windows queued. Otherwise its window grows by itself.
	laggingFactor = 2
	// A rate needs this many bytes, since they are reported in whole blocks.
	minMeasuredCost = 2 << 20
	// An overdue depot takes no slot and no part of the window if another at its site receives this many times as much.
	negligibleRateFactor = 8
	// minOpeningCost replaces minWindowCost for a new batch of repairs. Another depot may be free before a long queue ends.
	minOpeningCost = 3 << 20
	// maxDepotBatches bounds the batches that wait for one depot's syncs.
	maxDepotBatches = 64
)

// depotQueue is one depot's part of a [siteLink].
type depotQueue struct {
	queuedCost, newCost atomic.Int64
	recentCost          float64
	batchCount          int
	// lastCopy is the latest batch that the depot has stored, or the projection for one that has run for long.
	lastCopy copySample
	// overdueLength is that of the longest extent in the depot's overdue batches, or zero.
	overdueLength int64
	isNegligible  bool // see negligibleRateFactor
}

// depotSlots decides how many of a site's depots may receive repairs beyond the site's window.
type depotSlots struct {
	extraCount int // beyond the first
	// lastRaise is the part of extraCount that has yet to prove useful.
	lastRaise int
	// isShort means that a depot has been refused a slot since updatedAt.
	isShort bool
	// isFarBehind means that only other depots can end the site's repairs in time, if any can. Each raise then stays.
	// It is set only once a limit on users has had the time to take effect.
	isFarBehind        bool
	updatedAt, retryAt time.Time
	receivedCost       int64   // since updatedAt
	referenceRate      float64 // before the last raise
}

// update takes a useless raise back. The next follows after retryDelay, or once the rate has halved, as when a slow depot has a slot.
func (s *depotSlots) update(now time.Time, newCost int64, retryDelay time.Duration) {
	s.receivedCost += newCost
	if age := now.Sub(s.updatedAt); age < windowTime || s.receivedCost < minMeasuredCost && age < retryDelay/2 {
		return
	}
	rate, previousCount := float64(s.receivedCost)/now.Sub(s.updatedAt).Seconds(), 1+s.extraCount-s.lastRaise
	switch {
	case s.lastRaise > 0 && !s.isFarBehind && rate <= s.referenceRate*(1+usefulSlotGain*float64(s.lastRaise)/float64(previousCount)):
		s.extraCount, s.lastRaise, s.retryAt = s.extraCount-s.lastRaise, 0, now.Add(retryDelay)
	case s.isShort && (s.isFarBehind || !now.Before(s.retryAt) || 2*rate < s.referenceRate):
		if s.lastRaise = max(1, (1+s.extraCount)/2); s.isFarBehind && rate <= s.referenceRate*(1+usefulSlotGain) {
			s.lastRaise = 1
		}
		s.extraCount, s.referenceRate, s.retryAt = s.extraCount+s.lastRaise, rate, time.Time{}
	default:
		s.lastRaise = 0
	}
	s.isShort, s.updatedAt, s.receivedCost = false, now, 0
}

func (p *pacer) getDepotQueue(target exnode.Depot) *depotQueue {
	link := p.getLink(target.Site)
	if link.depots[target.ID] == nil {
		link.depots[target.ID] = &depotQueue{}
	}
	return link.depots[target.ID]
}

func (l *siteLink) updateDepots(decay float64) {
	var highestCost float64
	for _, depot := range l.depots {
		depot.recentCost = depot.recentCost*decay + float64(depot.newCost.Swap(0))
		highestCost = max(highestCost, depot.recentCost)
	}
	for _, depot := range l.depots {
		depot.isNegligible = depot.overdueLength > 0 && depot.recentCost < max(highestCost/negligibleRateFactor, exnode.BlockSize)
	}
}

// admitsTarget reports whether target may receive another copy now, in a new batch if isOpening.
func (p *pacer) admitsTarget(target exnode.Depot, work urgency, isOpening bool) bool {
	link, depot := p.getLink(target.Site), p.getDepotQueue(target)
	hasRoom := func(queuedCost int64, recentCost float64) bool {
		window := p.computeWindow(target.Site, recentCost, work)
		if isOpening && work.priority.isRepair() && work.isBackground() {
			window = max(recentCost, minOpeningCost)
		}
		if isOpening {
			window *= openingShare
		}
		return float64(queuedCost) < window
	}
	if p.isPaced(target.Site, work) && !p.isDue(link.inbound) || !hasRoom(depot.queuedCost.Load(), depot.recentCost) {
		return false
	}
	queuedCost := link.queuedCost.Load()
	for _, other := range link.depots {
		if other.isNegligible {
			queuedCost -= other.queuedCost.Load()
		}
	}
	if hasRoom(queuedCost, link.recentCost) {
		return true
	} else if !work.priority.isRepair() {
		return false
	}
	hasSlot := link.countUsedSlots(depot) <= link.slots.extraCount || p.outrunsSite(target)
	link.slots.isShort = link.slots.isShort || !hasSlot && float64(queuedCost) > laggingFactor*link.recentCost
	return hasSlot
}

// outrunsSite reports whether target's last copy was much faster than all that its site receives now. The link then has room for it.
// That holds for one such depot at a time, since the link may have become slower.
func (p *pacer) outrunsSite(target exnode.Depot) bool {
	link, depot := p.getLink(target.Site), p.getDepotQueue(target)
	rate := link.recentCost / windowTime.Seconds()
	for _, other := range link.depots {
		if other != depot && other.queuedCost.Load() > 0 {
			rate = max(rate, other.lastCopy.getRate())
		}
	}
	return depot.lastCopy.getRate() > minSpeedup*rate
}

func (l *siteLink) countUsedSlots(omitted *depotQueue) (slotCount int) {
	for _, depot := range l.depots {
		if depot != omitted && !depot.isNegligible && depot.queuedCost.Load() > 0 {
			slotCount++
		}
	}
	return slotCount
}

type copySample struct {
	byteCount int64
	duration  time.Duration
	takenAt   time.Time
}

func (s copySample) getRate() float64 { return statistics.ComputeRate(s.byteCount, s.duration) }

// estimateCopyTime returns how long the depot needs for length bytes, unless the sample is older than maxAge.
func (s copySample) estimateCopyTime(length int64, maxAge time.Duration) (_ time.Duration, isKnown bool) {
	switch {
	case time.Since(s.takenAt) > maxAge:
		return 0, false
	case s.duration < windowTime: // round trips and syncs may account for all of it
		return s.duration, true
	default:
		return scaleDuration(s.duration, max(1, float64(length)/float64(s.byteCount))), true
	}
}
