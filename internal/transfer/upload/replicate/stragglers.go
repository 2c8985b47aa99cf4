package replicate

import (
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// A straggler is a hop that is far slower than the others of its kind at the same time. Stragglers would soon fill the window, and
// the goodput by which late.go judges would fall with them. If the writer's own link slows, all hops do, and none is a straggler.
const (
	rateTimeConstant = 500 * time.Millisecond
	// A straggler has under 1/stragglerFactor of the reference rate, and needs over minStragglerTime for its remaining bytes.
	stragglerFactor, minStragglerTime = 8, 10 * time.Second
	// It also needs queueFactor times as long as the queues explain.
	queueFactor = 4
	// The reference is a high percentile, because many hops may depend on one slow site.
	// It includes those that ended within referenceRetention.
	referencePercentile, referenceRetention = 75, 2 * time.Second
	// A hop is judged once its source has been ahead of it for minJudgedTime and startupRoundTrips.
	minJudgedTime, startupRoundTrips = time.Second, 8
	// A source is ahead if it has minLeadBytes more.
	minLeadBytes = 1 << 20
	// A straggler is replaced after loneStragglerTime, which allows for retransmissions, or at once if most hops of its site are
	// stragglers.
	loneStragglerTime = 2 * time.Second
	// Its depot is then avoided for stragglerAvoidance, which doubles if that recurs.
	stragglerAvoidance = 8 * time.Second
	// A slow site gets one replica at a time, after a pause that doubles up to maxProbationPause, until one arrives in time.
	probationPause, maxProbationPause = 4 * time.Second, time.Minute
)

// hopKind is a class of hops with comparable rates.
type hopKind struct{ isPull, isLocal, sharesUplink bool }

// endedRate is the last rate of a hop that has received all its bytes.
type endedRate struct {
	kind    hopKind
	rate    float64
	endedAt time.Time
}

// probation is the state of a slow site.
type probation struct {
	failureCount     int
	beganAt, retryAt time.Time
}

// judgedHop is a hop that waits for nothing but its path and its two ends.
type judgedHop struct {
	*hop
	batch *batch
}

// updateRate must be called at each tick. The rate is by stream, because the client gives a write any number of them.
func (h *hop) updateRate() {
	rate := float64(h.receivedBytes-h.tickBytes) / tickInterval.Seconds() / float64(max(len(h.writing), 1))
	decay := math.Exp(-tickInterval.Seconds() / rateTimeConstant.Seconds())
	h.recentRate, h.tickBytes = decay*h.recentRate+(1-decay)*rate, h.receivedBytes
}

func (h *hop) isWaitingForSource(now time.Time) bool {
	return h.isWaitingForStream() || now.Sub(h.queuedAt) < wire.QueueReportTimeout ||
		h.upstream != nil && h.upstream.completedAt.IsZero() && h.upstream.receivedBytes-h.receivedBytes < minLeadBytes
}

// The methods below require s.mutex.

func (s *Scheduler) getKind(h *hop) hopKind {
	return hopKind{isPull: h.method == methodPull, isLocal: h.isLocal, sharesUplink: h.source.Site == s.config.WriterSite}
}

// replaceStragglers must be called at each tick.
func (s *Scheduler) replaceStragglers(now time.Time) {
	judged, rates := s.listJudgedHops(now)
	references := map[hopKind]float64{}
	for kind, values := range rates {
		references[kind] = statistics.Percentile(values, referencePercentile)
	}
	for _, h := range judged {
		maxSeconds := wait.ComputeBackoff(minStragglerTime, h.batch.lateCount, maxLateTime).Seconds()
		remainingSeconds := float64(h.batch.byteCount-h.receivedBytes) / h.recentRate / float64(max(len(h.writing), 1))
		isSlow := stragglerFactor*h.recentRate < references[s.getKind(h.hop)] && remainingSeconds > maxSeconds
		if h.stragglingTime += tickInterval; !isSlow || remainingSeconds < queueFactor*s.estimateQueueTime(now, h.hop).Seconds() {
			h.stragglingTime = 0
		}
	}
	s.findSlowSite(now, judged)
	for _, h := range judged {
		hasSlowSite := s.slowSites[h.target.Site] != nil || s.slowSites[h.source.Site] != nil
		isDue := h.stragglingTime > loneStragglerTime || h.stragglingTime > 0 && hasSlowSite
		if h.isCounted() && isDue && s.markLate(h.batch, h.hop, now) {
			h.cancel()
			if h.batch.cancelDownstream(h.hop); !hasSlowSite {
				s.health.Avoid(h.target.ID, stragglerAvoidance)
			}
		}
	}
}

// estimateQueueTime returns how long the queues at both ends of h would take at the known rates of their sites.
func (s *Scheduler) estimateQueueTime(now time.Time, h *hop) time.Duration {
	return max(s.pool.EstimateReceiveTime(now, h.target.Site), s.pool.EstimateSendTime(now, h.source.Site, 0))
}

// listJudgedHops updates the rates of all hops. It also returns the rates to compare with.
func (s *Scheduler) listJudgedHops(now time.Time) (judged []judgedHop, rates map[hopKind][]float64) {
	rates = map[hopKind][]float64{}
	s.endedRates = slices.DeleteFunc(s.endedRates, func(ended endedRate) bool { return now.Sub(ended.endedAt) > referenceRetention })
	for _, ended := range s.endedRates {
		rates[ended.kind] = append(rates[ended.kind], ended.rate)
	}
	minTime := minJudgedTime + startupRoundTrips*max(s.flow.GetRoundTrip(), s.answerTime/2)
	for _, b := range s.batches {
		for _, h := range b.hops {
			if !h.isCounted() || !h.completedAt.IsZero() {
				continue
			}
			if h.updateRate(); h.isWaitingForSource(now) {
				h.sourceAheadAt, h.stragglingTime = now, 0
			} else if now.Sub(h.startedAt) > minTime && now.Sub(h.sourceAheadAt) >= minJudgedTime {
				judged = append(judged, judgedHop{h, b})
			}
			if h.receivedBytes >= minLeadBytes {
				rates[s.getKind(h)] = append(rates[s.getKind(h)], h.recentRate)
			}
		}
	}
	return judged, rates
}

// recordCompletion takes a hop that has just received all its bytes.
func (s *Scheduler) recordCompletion(h *hop) {
	if h.completedAt = h.answeredAt; h.recentRate > 0 {
		s.endedRates = append(s.endedRates, endedRate{s.getKind(h), h.recentRate, h.completedAt})
	}
}

// findSlowSite puts on probation the site with the most stragglers from or to it, if those are most of its hops and k others remain.
func (s *Scheduler) findSlowSite(now time.Time, judged []judgedHop) {
	stragglerCounts, otherCounts := map[exnode.Site]int{}, map[exnode.Site]int{}
	for _, h := range judged {
		counts := stragglerCounts
		if h.stragglingTime == 0 {
			counts = otherCounts
		}
		if s.slowSites[h.target.Site] == nil && s.slowSites[h.source.Site] == nil {
			counts[h.target.Site]++
			counts[h.source.Site]++
		}
	}
	var slowest exnode.Site
	mostCount := 1
	for site, count := range stragglerCounts {
		isExempt := site == "" || site == s.config.WriterSite || slices.Contains(s.config.Policy.PinnedSites, site)
		if count > mostCount && count > 2*otherCounts[site] && !isExempt {
			slowest, mostCount = site, count
		}
	}
	if slowest != "" && s.pool.CountSites()-len(s.slowSites) > s.config.Policy.MinReplicas {
		s.slowSites[slowest] = &probation{beganAt: now, retryAt: now.Add(probationPause)}
		s.probeSite(slowest) // if it is lost, managers then need not wait for it
	}
}

// isSiteTooSlow reports whether site should not get a replica of a batch that needs missingCount more.
// A trial is the last replica of its batch, and never among the last batches.
func (s *Scheduler) isSiteTooSlow(now time.Time, site exnode.Site, missingCount int) bool {
	slow := s.slowSites[site]
	return slow != nil && (now.Before(slow.retryAt) || missingCount > 1 || s.estimateRemainingTime() < s.hopTime)
}

// endProbation takes a hop that has stored its replica. Its bytes must have arrived well after its site was found slow.
func (s *Scheduler) endProbation(h *hop) {
	slow := s.slowSites[h.target.Site]
	if slow != nil && h.completedAt.Sub(slow.beganAt) > minJudgedTime && time.Since(h.startedAt) < idleLateFactor*s.hopTime {
		delete(s.slowSites, h.target.Site)
	}
}

// startTrial takes a new hop, which postpones the next one if its site is slow.
func (s *Scheduler) startTrial(now time.Time, h *hop) {
	if slow := s.slowSites[h.target.Site]; slow != nil {
		slow.failureCount++
		slow.retryAt = now.Add(wait.ComputeBackoff(probationPause, slow.failureCount, maxProbationPause))
	}
}
