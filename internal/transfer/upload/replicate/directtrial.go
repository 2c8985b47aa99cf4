package replicate

import (
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// The depots of the writer's site have a backlog on their links if those are the limit, but also if the client's own link is.
// Only a trial tells the two apart: sending to other sites as well raises the client's rate in the first case alone.
const (
	// Rates are compared over trialPeriod. A trial lasts two of them, because new connections take the first.
	trialPeriod = 2500 * time.Millisecond
	// A trial needs an upload with minTrialPeriods left, and succeeds if the rate rises by minTrialGain.
	minTrialPeriods, minTrialGain = 8, 1.15
	// After a failure, the next trial follows a pause that doubles.
	trialPause, maxTrialPause = 30 * time.Second, 10 * time.Minute
)

// directTrial decides whether batches pass over the writer's site while the links of its depots are full.
type directTrial struct {
	isAllowed bool
	// periodCount is the number of periods for which isAllowed has been set.
	periodCount, failureCount int
	baselineRate              float64
	retryAt                   time.Time
	// These fields are for the current period.
	tickCount, fullTickCount int
	pushedBytes              int64
}

// advanceTrial must be called at each tick. It requires s.mutex.
func (s *Scheduler) advanceTrial(now time.Time) {
	t := &s.trial
	if t.tickCount++; len(s.batches) > 0 && s.hasFullLocalLinks(now, s.batches[0].byteCount) {
		t.fullTickCount++
	}
	if time.Duration(t.tickCount)*tickInterval < trialPeriod {
		return
	}
	rate, wasFull := float64(t.pushedBytes)/trialPeriod.Seconds(), 2*t.fullTickCount > t.tickCount
	isLong := s.config.GetRemainingBytes() > minTrialPeriods*t.pushedBytes
	t.tickCount, t.fullTickCount, t.pushedBytes = 0, 0, 0
	if t.isAllowed {
		if t.periodCount++; t.periodCount == 2 && rate < minTrialGain*t.baselineRate {
			t.isAllowed, t.retryAt = false, now.Add(wait.ComputeBackoff(trialPause, t.failureCount, maxTrialPause))
			t.failureCount++
		}
	} else if wasFull && isLong && now.After(t.retryAt) {
		t.isAllowed, t.periodCount, t.baselineRate = true, 0, rate
	}
}

// hasFullLocalLinks is false for depots on this host, and while the client waits for its rate limit. It requires s.mutex.
func (s *Scheduler) hasFullLocalLinks(now time.Time, byteCount int64) bool {
	return s.flow.GetRoundTrip() > 0 && !s.flow.IsPaced() && s.pool.HasFullHostLinks(now, s.config.WriterSite, byteCount)
}

// isWriterSiteKeepingUp reports whether the first replica of a batch of byteCount bytes should go to the writer's site.
// It requires s.mutex.
func (s *Scheduler) isWriterSiteKeepingUp(now time.Time, byteCount int64) bool {
	return (!s.trial.isAllowed || !s.hasFullLocalLinks(now, byteCount)) && !s.pool.HasSlowDisks(now, s.config.WriterSite)
}
