package fetch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const (
	reviewInterval = 50 * time.Millisecond
	// maxAttemptsPerJob bounds the connections of a job whose small ranges are on many depots.
	maxAttemptsPerJob = 8
	// Across a link, a job that shares its sources runs sharedAttempts, each for a part of the extent. So its bytes arrive about in
	// order, and the jobs' first bursts lose few packets. It gets further streams only after sharedStartTime. While paths have queues,
	// the process stays within maxSharedStreams: TCP divides a full link by streams, so more would delay readers (journal/extents-in-order.md).
	sharedAttempts, sharedStartTime, maxSharedStreams = 4, time.Second, 32
	// Beyond minSharedAttempts, a full path must have room for the stream. More would slow each, and that would add still more.
	minSharedAttempts = 2
	// Each request leaves its stream idle for a round trip, so those of such a job have one range for each roundTripPerRange.
	roundTripPerRange = 60 * time.Millisecond
	// minSharedUnit is the smallest request within a site, to a site's cache or of a job that shares its sources.
	minSharedUnit = 1 << 20
)

// job is one call to Fetch: an event loop that owns its tasks and attempts.
type job struct {
	*Fetcher
	operation        *operation
	finishedAttempts chan *attempt
	finishedLookups  chan []lookup
	// streamFreed tells the first job in the queue that it may have room.
	streamFreed chan struct{}
	number      uint64

	// mutex is held by the event loop except while it waits, and by attempts while they deliver a block.
	mutex    sync.Mutex
	tasks    []*task // unfinished
	attempts []*attempt
	// idleTime is the time since the last new byte. It counts ticks, so that
	// suspending this process does not use up the timeout.
	idleTime time.Duration

	retryCount  int
	nextRetryAt time.Time
	isLookingUp bool
	// hasReachedCatalog means that a lookup has been answered since the last new byte.
	hasReachedCatalog   bool
	startedAfterTimeout bool
}

func newJob(fetcher *Fetcher, operation *operation, ranges []*Range) *job {
	j := &job{Fetcher: fetcher, operation: operation, finishedAttempts: make(chan *attempt), finishedLookups: make(chan []lookup, 1)}
	j.streamFreed, j.number = make(chan struct{}, 1), fetcher.queue.jobCount.Add(1)
	j.startedAfterTimeout = operation.hasTimedOut.Load()
	for _, requested := range ranges {
		added := &task{Range: *requested, origin: requested}
		added.Length, added.Timeout = requested.getLength(), cmp.Or(requested.Timeout, fetcher.config.Timeout)
		if requested.IsUnlisted {
			added.Timeout = min(added.Timeout, maxUnlistedTimeout)
		}
		j.tasks = append(j.tasks, added)
		j.unstartedBytes.Add(added.Length)
	}
	return j
}

func (j *job) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j.announceTasks(ctx)
	ticker := time.NewTimer(wait.GetAlignedDelay(j.createdAt, reviewInterval))
	defer ticker.Stop()
	// The end of ctx needs no case: it ends every attempt, and the next tick notices it otherwise.
	for isRunning := j.handleEvent(ctx, func() {}); isRunning; {
		_, limitRaised := j.flow.WatchLimit()
		select {
		case <-limitRaised:
			isRunning = j.handleEvent(ctx, func() {})
		case <-j.streamFreed:
			isRunning = j.handleEvent(ctx, func() {})
		case <-ticker.C:
			ticker.Reset(wait.GetAlignedDelay(j.createdAt, reviewInterval))
			isRunning = j.handleEvent(ctx, func() { j.idleTime += reviewInterval })
		case finished := <-j.finishedAttempts:
			isRunning = j.handleEvent(ctx, func() {
				finished.applyResults(ctx)
				j.attempts = slices.DeleteFunc(j.attempts, func(a *attempt) bool { return a == finished })
			})
		case lookups := <-j.finishedLookups:
			isRunning = j.handleEvent(ctx, func() { j.applyLookups(lookups, time.Now()) })
		}
	}
}

// handleEvent applies an event, starts and cancels attempts to suit, and reports whether the job goes on.
func (j *job) handleEvent(ctx context.Context, applyEvent func()) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	applyEvent()
	now := time.Now()
	j.removeFinishedTasks(cmp.Or(ctx.Err(), j.operation.checkCutOff(now)))
	for _, attempt := range j.attempts {
		attempt.checkProgress()
	}
	choices, exhausted := j.listChoices(now)
	j.startAttempts(ctx, choices, now)
	if len(exhausted) > 0 {
		j.handleExhausted(ctx, exhausted, now)
	}
	return len(j.tasks) > 0 || len(j.attempts) > 0
}

func (j *job) startAttempts(ctx context.Context, choices []choice, now time.Time) {
	j.queue.mutex.Lock()
	defer j.queue.mutex.Unlock()
	for len(choices) > 0 && j.hasRoomForAttempt() {
		// The new stream changes the ranks: a trial of a direct read is one request.
		if choices = j.startAttempt(ctx, choices, now); len(choices) > 0 {
			if sources := j.listUntriedSources(choices[0].task, now); len(sources) > 0 {
				choices[0].best = j.listBestSources(choices[0].task, sources)
			}
		}
	}
	j.queue.setWaiting(j, len(choices) > 0 && !j.isSharingSources())
	if j.hasIdleStream() {
		j.queue.wakeFirstOtherThan(j)
	}
}

// removeFinishedTasks first fails the unfinished ones with err, if it is set.
func (j *job) removeFinishedTasks(err error) {
	j.tasks = slices.DeleteFunc(j.tasks, func(t *task) bool {
		if !t.isFinished() {
			t.Err = err
		}
		if t.isFinished() {
			j.markStarted(t)
			t.reportResult()
		}
		return t.isFinished()
	})
}

// failRange ends all tasks of a range.
func (j *job) failRange(failed *Range, err error) {
	failed.Err = cmp.Or(failed.Err, err)
	for _, t := range j.tasks {
		if t.origin == failed {
			t.Err = err
		}
	}
}

func (j *job) markStarted(t *task) {
	if !t.isStarted {
		t.isStarted = true
		j.unstartedBytes.Add(-t.Length)
	}
}

// choice is a task that needs an attempt, and the best-ranked of its untried sources.
type choice struct {
	task *task
	best []source
}

// listChoices also returns the exhausted tasks: those whose every source has failed or stalled.
func (j *job) listChoices(now time.Time) (choices []choice, exhausted []*task) {
	for _, task := range j.tasks {
		if task.hasRunningAttempt(func(a *attempt) bool { return !a.isLate }) {
			continue
		}
		if sources := j.listUntriedSources(task, now); len(sources) > 0 {
			choices = append(choices, choice{task, j.listBestSources(task, sources)})
		} else if !task.hasRunningAttempt(func(a *attempt) bool { return !a.isSilent }) {
			exhausted = append(exhausted, task)
		}
	}
	return choices, exhausted
}

func (f *Fetcher) hasIdleStream() bool { return f.flow.CountStreams() < f.flow.GetLimit() }

func (j *job) isSharingSources() bool {
	return len(j.tasks) > 0 && j.tasks[0].SharesSources &&
		(!j.flow.HasClearPaths() || j.getMaxSharedAttempts() < sharedAttempts || time.Since(j.operation.startedAt) < sharedStartTime)
}

// getMaxSharedAttempts returns what the farthest source of the first task needs.
func (j *job) getMaxSharedAttempts() (attemptCount int) {
	for _, replica := range j.tasks[0].Extent.Replicas {
		attemptCount = max(attemptCount, j.flow.GetMaxStreamsPerExtent(replica.Depot))
	}
	return min(attemptCount, sharedAttempts)
}

func (j *job) chooseUnit() int64 {
	unit := j.flow.ChooseUnit(j.unstartedBytes.Load())
	if len(j.tasks) > 0 && j.tasks[0].SharesSources {
		if unit = max(unit, minSharedUnit); j.getMaxSharedAttempts() == sharedAttempts {
			unit = wire.ChooseRangeLength(j.tasks[0].Extent.Length) * max(1, int64(j.flow.GetRoundTrip()/roundTripPerRange))
		}
	}
	return min(unit, MaxRequestBytes)
}

// hasRoomForAttempt lets each job have one unit in flight, so a short read never waits behind others.
// Idle streams go to the oldest job that can use them.
func (j *job) hasRoomForAttempt() bool {
	if j.flow.IsPaced() {
		return false
	}
	count, byteCount := 0, int64(0)
	for _, attempt := range j.attempts {
		if !attempt.isLate {
			count, byteCount = count+1, byteCount+attempt.expectedBytes
		}
	}
	if j.isSharingSources() {
		maxCount := j.getMaxSharedAttempts()
		if maxCount == sharedAttempts && time.Since(j.operation.startedAt) >= sharedStartTime && j.flow.CountStreams() < maxSharedStreams {
			maxCount = maxAttemptsPerJob // a long path gives each stream little
		}
		return count < minSharedAttempts || count < maxCount && j.flow.HasRoomOnFullPaths()
	}
	return count == 0 || j.hasIdleStream() && j.queue.isNext(j) || count < maxAttemptsPerJob && byteCount < j.chooseUnit()/2
}

// startAttempt picks a depot for the first choice, adds other choices that the
// same depot can serve until the request has one unit, and returns the rest.
func (j *job) startAttempt(ctx context.Context, choices []choice, now time.Time) (rest []choice) {
	roomBytes := j.chooseUnit()
	started := &attempt{job: j, source: j.chooseCheapest(choices[0].task, choices[0].best, min(roomBytes, choices[0].task.Length))}
	switch {
	case j.flow.GetMaxRate() > 0:
	case choices[0].task.announcement != nil: // the cache's reader has chosen the size and the number of the requests
		roomBytes = MaxRequestBytes
	case started.source.kind == kindSiteCache: // waits for other depots lower the measured rate, and with it the unit
		roomBytes = max(roomBytes, minSharedUnit)
	}
	for _, next := range choices {
		index := slices.IndexFunc(next.best, started.source.sharesRequestWith)
		if index < 0 || roomBytes <= 0 || len(started.requests) == MaxRequestRanges {
			rest = append(rest, next)
			continue
		}
		if remainder := next.task.splitOff(roomBytes); remainder != nil {
			j.tasks, rest, roomBytes = slices.Insert(j.tasks, slices.Index(j.tasks, next.task)+1, remainder), append(rest, choice{remainder, next.best}), 0
		}
		request := &sourceRequest{task: next.task, attempt: started, source: next.best[index]}
		next.task.requests, started.requests = append(next.task.requests, request), append(started.requests, request)
		roomBytes -= next.task.Length
		j.markStarted(next.task)
		if started.source.kind != kindPeer && next.task.isBulk() {
			j.sectionDepots.Add(next.task.getSection(), started.source.Depot.ID)
		}
		if !next.task.skipsSiteCache && !slices.Contains(next.task.retriedDepots, started.source.Depot) {
			j.idleTime = 0 // the last replica to be tried gets the whole timeout too
		}
	}
	started.start(ctx, now)
	j.attempts = append(j.attempts, started)
	return rest
}
