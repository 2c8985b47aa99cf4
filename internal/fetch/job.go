package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
)

const (
	reviewInterval = 50 * time.Millisecond
	// maxAttemptsPerJob bounds the connections of a job whose small ranges are on many depots.
	maxAttemptsPerJob = 8
)

// job is one call to Fetch: an event loop that owns its tasks and attempts.
type job struct {
	*Fetcher
	operation        *operation
	finishedAttempts chan *attempt
	finishedLookups  chan []lookup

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
}

func newJob(fetcher *Fetcher, operation *operation, ranges []*Range) *job {
	j := &job{Fetcher: fetcher, operation: operation, finishedAttempts: make(chan *attempt), finishedLookups: make(chan []lookup, 1)}
	for _, requested := range ranges {
		j.tasks = append(j.tasks, &task{Range: *requested, origin: requested})
		j.unstartedBytes.Add(int64(len(requested.Buffer)))
	}
	return j
}

func (j *job) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	// The end of ctx needs no case: it ends every attempt, and the next tick notices it otherwise.
	for isRunning := j.handleEvent(ctx, func() {}); isRunning; {
		_, limitRaised := j.flow.WatchLimit()
		select {
		case <-limitRaised:
			isRunning = j.handleEvent(ctx, func() {})
		case <-ticker.C:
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
	j.removeFinishedTasks(ctx.Err())
	now := time.Now()
	for _, attempt := range j.attempts {
		attempt.checkProgress()
	}
	choices, exhausted := j.listChoices(now)
	if len(choices) > 0 {
		j.startAttempts(ctx, choices, now)
	}
	if len(exhausted) > 0 {
		j.handleExhausted(ctx, exhausted, now)
	}
	return len(j.tasks) > 0 || len(j.attempts) > 0
}

func (j *job) startAttempts(ctx context.Context, choices []choice, now time.Time) {
	j.startMutex.Lock()
	defer j.startMutex.Unlock()
	for len(choices) > 0 && j.hasRoomForAttempt() {
		choices = j.startAttempt(ctx, choices, now)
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

func (j *job) markStarted(t *task) {
	if !t.isStarted {
		t.isStarted = true
		j.unstartedBytes.Add(-int64(len(t.Buffer)))
	}
}

// choice is a task that needs an attempt, and the best-ranked of its untried replicas.
type choice struct {
	task *task
	best []exnode.Replica
}

// listChoices also returns the exhausted tasks: those whose every replica has failed or stalled.
func (j *job) listChoices(now time.Time) (choices []choice, exhausted []*task) {
	slowSites := sync.OnceValue(j.flow.ListSlowSites)
	for _, task := range j.tasks {
		if task.hasRunningAttempt(func(a *attempt) bool { return !a.isLate }) {
			continue
		}
		if replicas := j.listUntriedReplicas(task, now); len(replicas) > 0 {
			best := j.listBestRanked(task.omitLateSources(replicas), task.AvoidedSites, slowSites())
			choices = append(choices, choice{task, task.preferFailedSource(best)})
		} else if !task.hasRunningAttempt(func(a *attempt) bool { return !a.isSilent }) {
			exhausted = append(exhausted, task)
		}
	}
	return choices, exhausted
}

func (j *job) listUntriedReplicas(task *task, now time.Time) []exnode.Replica {
	return slices.DeleteFunc(slices.Clone(task.Extent.Replicas), func(replica exnode.Replica) bool {
		return task.findRequest(replica) != nil || j.hasTimedOutSince(replica.Depot, j.operation.startedAt, now)
	})
}

func (j *job) chooseUnit() int64 {
	return min(j.flow.ChooseUnit(j.unstartedBytes.Load()), MaxRequestBytes)
}

// hasRoomForAttempt lets each job have one unit in flight, so a short read never waits behind others.
// Beyond that, jobs use the streams that are idle.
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
	return count == 0 || j.flow.CountStreams() < j.flow.GetLimit() || count < maxAttemptsPerJob && byteCount < j.chooseUnit()/2
}

// startAttempt picks a depot for the first choice, adds other choices that the
// same depot can serve until the request has one unit, and returns the rest.
func (j *job) startAttempt(ctx context.Context, choices []choice, now time.Time) (rest []choice) {
	roomBytes := j.chooseUnit()
	started := &attempt{job: j, depot: j.chooseCheapest(choices[0].best, min(roomBytes, int64(len(choices[0].task.Buffer)))).Depot}
	started.route = j.chooseRoute(choices[0].task, started.depot, now)
	for position, next := range choices {
		index := slices.IndexFunc(next.best, func(replica exnode.Replica) bool { return replica.Depot == started.depot })
		if index < 0 || roomBytes <= 0 || len(started.requests) == MaxRequestRanges ||
			position > 0 && j.chooseRoute(next.task, started.depot, now) != started.route {
			rest = append(rest, next)
			continue
		}
		if remainder := next.task.splitOff(roomBytes); remainder != nil {
			j.tasks, rest, roomBytes = slices.Insert(j.tasks, slices.Index(j.tasks, next.task)+1, remainder), append(rest, choice{remainder, next.best}), 0
		}
		request := &replicaRequest{task: next.task, attempt: started, replica: next.best[index]}
		next.task.requests, started.requests = append(next.task.requests, request), append(started.requests, request)
		roomBytes -= int64(len(next.task.Buffer))
		j.markStarted(next.task)
		if !slices.Contains(next.task.retriedDepots, started.depot) {
			j.idleTime = 0 // the last replica to be tried gets the whole timeout too
		}
	}
	started.start(ctx, now)
	j.attempts = append(j.attempts, started)
	return rest
}
