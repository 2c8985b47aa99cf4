package fetch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	minSuspicion = 2 * time.Second
	maxSuspicion = time.Minute
	// minRateSampleBytes excludes requests whose duration is mostly latency.
	minRateSampleBytes = 512 << 10
	// maxSlowHedges bounds the extra traffic when many requests seem slow at once.
	maxSlowHedges = 2
	// costJitter spreads readers of one file over replicas that seem equally good.
	costJitter = 0.25
)

// rank orders the replicas of an extent. Cost decides only within one rank.
type rank int

const (
	rankLocal   rank = iota // uses no wide-area link
	rankRemote              // at another site
	rankAvoided             // at one of Range.AvoidedSites
	rankSuspect             // the catalog or a recent request found it unreachable
	rankBad                 // the catalog lists it as absent or corrupt
)

// scoreboard records how depots and sites have performed. It is safe for concurrent use.
type scoreboard struct {
	localSite  exnode.Site
	slowHedges *semaphore.Weighted

	mutex sync.Mutex
	// Local reads would make every remote one look slow, so each has its own baseline.
	localBaseline, remoteBaseline baseline
	depots                        map[exnode.DepotID]*depotScore
	sites                         map[exnode.Site]*siteScore
}

type siteScore struct {
	baseline     *baseline
	requestCount int           // in flight
	latency      time.Duration // least time to a first block
	streamRate   float64
}

type depotScore struct {
	site         *siteScore
	requestCount int // in flight
	failureCount int // consecutive
	suspectUntil time.Time
	// timedOutAt is when a job last gave up on the depot. It is zero if the depot has answered since.
	timedOutAt time.Time
}

// isSuspect lets one request at a time probe a depot whose suspicion has expired.
func (d *depotScore) isSuspect(now time.Time) bool {
	return d.failureCount > 0 && (now.Before(d.suspectUntil) || d.requestCount > 0)
}

func newScoreboard(localSite exnode.Site) *scoreboard {
	s := &scoreboard{
		localSite: localSite, slowHedges: semaphore.NewWeighted(maxSlowHedges),
		depots: map[exnode.DepotID]*depotScore{}, sites: map[exnode.Site]*siteScore{},
	}
	s.sites[localSite] = &siteScore{baseline: &s.localBaseline}
	return s
}

// getScore requires s.mutex.
func (s *scoreboard) getScore(depot exnode.Depot) *depotScore {
	score := s.depots[depot.ID]
	if score == nil {
		if s.sites[depot.Site] == nil {
			s.sites[depot.Site] = &siteScore{baseline: &s.remoteBaseline}
		}
		score = &depotScore{site: s.sites[depot.Site]}
		s.depots[depot.ID] = score
	}
	return score
}

func (s *scoreboard) withScore(depot exnode.Depot, use func(*depotScore)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use(s.getScore(depot))
}

func (s *scoreboard) getBaseline(depot exnode.Depot) baseline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.getScore(depot).site.baseline
}

// listBestRanked returns the replicas that share the best rank.
func (s *scoreboard) listBestRanked(replicas []exnode.Replica, avoidedSites []exnode.Site, now time.Time) []exnode.Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listBestRankedLocked(replicas, avoidedSites, now)
}

func (s *scoreboard) listBestRankedLocked(replicas []exnode.Replica, avoidedSites []exnode.Site, now time.Time) (best []exnode.Replica) {
	bestRank := rankBad
	for _, replica := range replicas {
		switch rank := s.rankReplica(replica, avoidedSites, now); {
		case rank < bestRank:
			best, bestRank = append(best[:0], replica), rank
		case rank == bestRank:
			best = append(best, replica)
		}
	}
	return best
}

func (s *scoreboard) rankReplica(replica exnode.Replica, avoidedSites []exnode.Site, now time.Time) rank {
	switch {
	case replica.State == exnode.StateAbsent || replica.State == exnode.StateCorrupt:
		return rankBad
	case replica.State == exnode.StateUnreachable || s.getScore(replica.Depot).isSuspect(now):
		return rankSuspect
	case replica.Depot.Site == s.localSite:
		return rankLocal
	case slices.Contains(avoidedSites, replica.Depot.Site):
		return rankAvoided
	default:
		return rankRemote
	}
}

// acquireDepot returns the best-ranked replica that is expected to deliver requested first, and
// counts a request in flight at its depot until releaseDepot. Load counts at the site too, because
// its link is shared. Ranking and counting are atomic, so concurrent jobs send only one probe.
func (s *scoreboard) acquireDepot(replicas []exnode.Replica, requested *Range, now time.Time) exnode.Replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	byteCount := int64(len(requested.Buffer))
	var best exnode.Replica
	var bestCost float64
	for index, replica := range s.listBestRankedLocked(replicas, requested.AvoidedSites, now) {
		score := s.getScore(replica.Depot)
		idleTime := score.site.latency + estimateTransferTime(byteCount, cmp.Or(score.site.streamRate, score.site.baseline.streamRate))
		cost := float64(idleTime+1) * float64(1+score.site.requestCount+score.requestCount) * (1 + costJitter*rand.Float64())
		if index == 0 || cost < bestCost {
			best, bestCost = replica, cost
		}
	}
	s.getScore(best.Depot).addRequests(1)
	return best
}

func (s *scoreboard) releaseDepot(depot exnode.Depot) {
	s.withScore(depot, func(score *depotScore) { score.addRequests(-1) })
}

func (d *depotScore) addRequests(count int) {
	d.requestCount += count
	d.site.requestCount += count
	d.site.baseline.requestCount += count
}

func (s *scoreboard) recordFirstBlock(depot exnode.Depot, latency time.Duration) {
	s.withScore(depot, func(score *depotScore) {
		score.timedOutAt = time.Time{}
		score.site.latency = min(cmp.Or(score.site.latency, latency), latency)
		if depot.Site != s.localSite {
			s.remoteBaseline.latency = statistics.UpdateMovingAverage(s.remoteBaseline.latency, score.site.latency)
		}
	})
}

// recordFalseStall raises the stall timeout at once, since on a slow link no request completes for a long time.
func (s *scoreboard) recordFalseStall(depot exnode.Depot, silence time.Duration) {
	s.withScore(depot, func(score *depotScore) { score.site.baseline.addSilenceSample(silence) })
}

func (s *scoreboard) recordSuccess(depot exnode.Depot, byteCount int64, duration, longestSilence time.Duration) {
	s.withScore(depot, func(score *depotScore) {
		score.failureCount, score.suspectUntil = 0, time.Time{}
		score.site.baseline.addSilenceSample(longestSilence)
		if byteCount >= minRateSampleBytes && duration > 0 {
			rate := float64(byteCount) / duration.Seconds()
			score.site.streamRate = statistics.UpdateMovingAverage(score.site.streamRate, rate)
			score.site.baseline.streamRate = statistics.UpdateMovingAverage(score.site.baseline.streamRate, rate)
		}
	})
}

// recordFailure counts the failures of concurrent requests as one.
func (s *scoreboard) recordFailure(depot exnode.Depot, now time.Time) {
	s.withScore(depot, func(score *depotScore) {
		if !now.Before(score.suspectUntil) {
			score.suspectUntil = now.Add(wait.ComputeBackoff(minSuspicion, score.failureCount, maxSuspicion))
			score.failureCount++
		}
	})
}

func (s *scoreboard) recordTimeout(depot exnode.Depot, now time.Time) {
	s.withScore(depot, func(score *depotScore) { score.timedOutAt = now })
}

func (s *scoreboard) getLastTimeout(depot exnode.Depot) (timedOutAt time.Time) {
	s.withScore(depot, func(score *depotScore) { timedOutAt = score.timedOutAt })
	return timedOutAt
}

func (s *scoreboard) hasFailedRecently(depot exnode.Depot, now time.Time) (hasFailed bool) {
	s.withScore(depot, func(score *depotScore) { hasFailed = now.Before(score.suspectUntil) })
	return hasFailed
}
