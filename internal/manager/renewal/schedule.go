package renewal

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
)

const (
	// jitterFraction is the part of a period by which a sweep may be advanced.
	jitterFraction = 0.25

	minPollInterval   = 50 * time.Millisecond
	maxPollInterval   = time.Second
	maxRetryDelay     = 10 * time.Second
	minRequestTimeout = 2 * time.Second
	maxRequestTimeout = 30 * time.Second
)

// timing derives every renewal interval from the cluster's settings.
type timing struct {
	minLease     time.Duration // T
	repairWindow time.Duration // W
}

func newTiming(settings catalog.Settings) timing {
	return timing{minLease: settings.MinLease, repairWindow: settings.RepairWindow}
}

func readTiming(source *catalog.Catalog) timing {
	view := source.OpenLocalView()
	defer view.Close()
	return newTiming(view.Settings())
}

// getPollInterval returns how often a manager polls its peers.
// Since L >= 2T, it is at most half of the L/30 between two of five ranks.
func (t timing) getPollInterval() time.Duration {
	return min(max(t.minLease/30, minPollInterval), maxPollInterval)
}

// getTailInterval returns how often the replicas that the local catalog does not list yet are renewed. A
// replica has at least T left when its entry is proposed.
func (t timing) getTailInterval() time.Duration { return max(t.minLease/4, minPollInterval) }

// schedule holds every input of one manager's decision about one depot.
type schedule struct {
	timing
	coverage lease.Coverage
	maxLease time.Duration // L
	// firstSeenAt is when this manager process first found the depot in its catalog.
	firstSeenAt time.Time
	// depotStartedAt is when the depot process started, or zero if unknown.
	depotStartedAt time.Time
	// rank is this manager's position among managerCount, starting at 0.
	rank, managerCount int
	// jitter is uniform in [0, 1) and drawn again after each sweep.
	jitter float64
}

// getDueTime returns when this manager must renew leases on the depot unless it learns that another manager has.
func (s schedule) getDueTime() time.Time {
	period := s.getPeriod()
	// All ranks have their turn within half a period, so even a lone manager keeps L/2.
	offset := period / 2 * time.Duration(s.rank) / time.Duration(s.managerCount)
	if s.rank == 0 {
		offset = -time.Duration(s.jitter * jitterFraction * float64(period))
	}
	// An urgent sweep still leaves time to hear from each manager of a lower rank.
	gossipDelay := 2 * s.getPollInterval()
	urgentDelay := time.Duration(s.rank) * gossipDelay

	coverage := s.coverage
	dueTimes := []time.Time{coverage.SweptAt.Add(period + offset)}
	if !coverage.EarliestDeadline.IsZero() {
		dueTimes = append(dueTimes, coverage.EarliestDeadline.Add(offset-s.maxLease/3*2))
	}
	if !coverage.UnknownSince.IsZero() {
		dueTimes = append(dueTimes, coverage.UnknownSince.Add(gossipDelay+urgentDelay))
	}
	if s.depotStartedAt.After(coverage.SweptAt) {
		dueTimes = append(dueTimes, s.depotStartedAt.Add(urgentDelay))
	}
	dueTime := slices.MinFunc(dueTimes, time.Time.Compare)
	// A manager that has just started leaves time for its first poll, which usually covers the depot.
	if earliest := s.firstSeenAt.Add(max(urgentDelay, s.getPollInterval())); dueTime.Before(earliest) {
		return earliest
	}
	return dueTime
}

// needsSweep reports whether a due depot needs more than a refresh of the replicas whose leases are unknown.
func (s schedule) needsSweep(now time.Time) bool {
	s.coverage.UnknownSince = time.Time{}
	return !s.coverage.HasUnknownKeys || !now.Before(s.getDueTime())
}

func (s schedule) getPeriod() time.Duration { return min(s.maxLease/3, s.repairWindow/4) }

// isOverdue reports whether the managers of all ranks have had their turn, and none has succeeded.
// An unknown lease, as after a restart of all managers, is due at once, and overdue after one period or T.
func (s schedule) isOverdue(now time.Time) bool {
	if since := s.coverage.UnknownSince; !since.IsZero() && min(now.Sub(since), now.Sub(s.firstSeenAt)) > min(s.getPeriod(), s.minLease) {
		return true
	}
	deadline := s.coverage.EarliestDeadline
	return !deadline.IsZero() && deadline.Sub(now) < s.maxLease-2*s.getPeriod()
}

// mayAttempt reports whether the backoff from the start of the last attempt has ended. Its
// limit leaves many attempts within the L/2 that remains for the last rank.
func (s schedule) mayAttempt(attemptedAt time.Time, failureCount int, now time.Time) bool {
	backoff := min(s.getPollInterval()<<min(failureCount, 10), s.maxLease/20, maxRetryDelay)
	return s.depotStartedAt.After(attemptedAt) || now.Sub(attemptedAt) >= backoff
}

// getRequestTimeout returns the timeout of one refresh request. It grows after a
// failure, so a dead connection is replaced early but a slow depot succeeds.
func getRequestTimeout(maxLease time.Duration, failureCount int) time.Duration {
	scaled := min((maxLease/20)<<min(failureCount, 1), maxRequestTimeout)
	return max(scaled, minRequestTimeout<<min(failureCount, 2))
}

// rankManager returns the position of self among itself and peers for one
// depot, by rendezvous hashing: removing a manager reorders no other pair.
func rankManager(depot exnode.DepotID, self string, peers []string) int {
	computeScore := func(manager string) []byte {
		score := sha256.Sum256([]byte(depot.String() + "/" + manager))
		return score[:]
	}
	ownScore, rank := computeScore(self), 0
	for _, peer := range peers {
		if bytes.Compare(computeScore(peer), ownScore) > 0 {
			rank++
		}
	}
	return rank
}
