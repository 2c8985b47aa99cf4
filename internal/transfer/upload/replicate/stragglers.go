package replicate

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	// A transfer is replaced if it is this many times slower than its peers. At the end of an upload
	// most streams are idle, so sending its bytes again delays nothing.
	busyStragglerFactor = 8
	idleStragglerFactor = 2
	// maxQueueingTimeout bounds the part of the stall timeout that is due to a congested path.
	maxQueueingTimeout = 3 * time.Second
	// initialRateFloor is in bytes per second.
	initialRateFloor = 512 << 10
	recentRateCount  = 15
)

var errTooSlow = errors.New("transfer was much slower than the others")

// stragglerDetector recognises a transfer that makes progress, and so never stalls, but too slowly.
type stragglerDetector struct {
	recentRates     []float64     // of successful transfers, oldest first
	typicalDuration time.Duration // a moving average over them
	// A transfer below rateFloor is replaced even with no faster peer, because all may share one slow
	// depot. The floor falls each time, so a slow link costs only a few such experiments.
	rateFloor float64
}

func newStragglerDetector() stragglerDetector { return stragglerDetector{rateFloor: initialRateFloor} }

func (d *stragglerDetector) recordTransfer(byteCount int64, duration time.Duration) {
	d.typicalDuration = statistics.UpdateMovingAverage(d.typicalDuration, duration)
	d.recentRates = append(d.recentRates[max(0, len(d.recentRates)+1-recentRateCount):], statistics.ComputeRate(byteCount, duration))
}

// getQueueingTimeout returns a silence that is normal on this path. On a full link, a healthy
// connection can lose a packet and its retransmissions.
func (d *stragglerDetector) getQueueingTimeout() time.Duration {
	return min(2*d.typicalDuration, maxQueueingTimeout)
}

// computeBreakEvenRate returns the rate above which a transfer that starts from the first byte
// finishes before one that has delivered deliveredBytes of totalBytes in elapsed.
func computeBreakEvenRate(deliveredBytes, totalBytes int64, elapsed time.Duration) float64 {
	if deliveredBytes >= totalBytes {
		return math.Inf(1)
	}
	return statistics.ComputeRate(deliveredBytes, elapsed) * float64(totalBytes) / float64(totalBytes-deliveredBytes)
}

// shouldReplace reports whether to replace a transfer that has delivered deliveredBytes of totalBytes in elapsed.
func (d *stragglerDetector) shouldReplace(deliveredBytes, totalBytes int64, elapsed time.Duration, stragglerFactor float64) bool {
	breakEvenRate := computeBreakEvenRate(deliveredBytes, totalBytes, elapsed)
	var medianRate float64
	if rates := slices.Sorted(slices.Values(d.recentRates)); len(rates) > 0 {
		medianRate = rates[len(rates)/2]
	}
	if breakEvenRate*stragglerFactor < medianRate {
		return true
	}
	if max(breakEvenRate, medianRate) < d.rateFloor {
		d.rateFloor = breakEvenRate / stragglerFactor
		return true
	}
	return false
}

// findBottleneck returns the first hop that still lacks bytes and is not waiting for the next hop.
func findBottleneck(hops []depotclient.HopProgress, totalBytes int64) int {
	for hop, progress := range hops {
		if progress.ReceivedBytes < totalBytes && progress.Activity != depotclient.ActivityForwarding {
			return hop
		}
	}
	return len(hops) - 1
}

// cancelStragglers ends the transfers that are worth repeating elsewhere. It requires s.mutex.
func (s *Scheduler) cancelStragglers() {
	isEnding := s.isEnding()
	for t := range s.transfers {
		factor, minAge := float64(busyStragglerFactor), 2*t.stallTimeout
		if isEnding {
			factor, minAge = idleStragglerFactor, 2*baseStallTimeout
		}
		elapsed := time.Since(t.startedAt)
		if !t.isReplaceable || s.isRunning(t.rival) || elapsed < minAge {
			continue
		}
		hops := t.getProgress()
		hop := findBottleneck(hops, t.byteCount)
		if !s.stragglers.shouldReplace(hops[hop].ReceivedBytes, t.byteCount, elapsed, factor) {
			continue
		}
		s.config.Detector.markSlow(t.chain.depots[hop].Depot)
		if t.route.method == methodCopy {
			s.config.Detector.markSlow(t.route.source) // either end may be the cause
		}
		t.isReplaceable = false
		t.cancel(errTooSlow)
	}
}
