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
	// maxAttemptsPerJob bounds the connections of a job whose ranges are on many depots.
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
		j.tasks = append(j.tasks, &task{Range: requested})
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
		select {
		case <-ticker.C:
			isRunning = j.handleEvent(ctx, func() { j.idleTime += reviewInterval })
		case finished := <-j.finishedAttempts:
			isRunning = j.handleEvent(ctx, func() {
				finished.applyResults(ctx, time.Now())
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
	j.tasks = slices.DeleteFunc(j.tasks, (*task).isFinished)
	if err := ctx.Err(); err != nil {
		for _, task := range j.tasks {
			task.Err = err
		}
		j.tasks = nil
	}
	now := time.Now()
	for _, attempt := range j.attempts {
		attempt.checkProgress(now)
	}
	choices, exhausted := j.listChoices(now)
	for len(choices) > 0 && j.countHealthyAttempts() < maxAttemptsPerJob {
		choices = j.startAttempt(ctx, choices, now)
	}
	if len(exhausted) > 0 {
		j.handleExhausted(ctx, exhausted, now)
	}
	return len(j.tasks) > 0 || len(j.attempts) > 0
}

// choice is a task that needs an attempt, its untried replicas, and the best-ranked of those.
type choice struct {
	task          *task
	untried, best []exnode.Replica
}

// listChoices also returns the exhausted tasks: those whose every replica has failed or stalled.
func (j *job) listChoices(now time.Time) (choices []choice, exhausted []*task) {
	for _, task := range j.tasks {
		if task.hasRunningAttempt(func(a *attempt) bool { return !a.needsHedge }) {
			continue
		}
		if replicas := j.listUntriedReplicas(task, now); len(replicas) > 0 {
			choices = append(choices, choice{task, replicas, j.scores.listBestRanked(replicas, task.AvoidedSites, now)})
		} else if !task.hasRunningAttempt(func(a *attempt) bool { return a.pace != paceStalled }) {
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

func (j *job) countHealthyAttempts() (count int) {
	for _, attempt := range j.attempts {
		if !attempt.needsHedge {
			count++
		}
	}
	return count
}

// startAttempt picks a depot for the first choice, adds every other choice
// that the same depot can serve, and returns the rest.
func (j *job) startAttempt(ctx context.Context, choices []choice, now time.Time) []choice {
	first := &choices[0]
	first.best = []exnode.Replica{j.scores.acquireDepot(first.untried, first.task.Range, now)}
	started := &attempt{job: j, depot: first.best[0].Depot}
	var byteCount int
	rest := choices[:0]
	for _, choice := range choices {
		index := slices.IndexFunc(choice.best, func(replica exnode.Replica) bool { return replica.Depot == started.depot })
		if index < 0 || byteCount >= MaxRequestBytes || len(started.requests) == MaxRequestRanges {
			rest = append(rest, choice)
			continue
		}
		request := &replicaRequest{task: choice.task, attempt: started, replica: choice.best[index]}
		choice.task.requests, started.requests = append(choice.task.requests, request), append(started.requests, request)
		byteCount += len(choice.task.Buffer)
		if !choice.task.isRetrying {
			j.idleTime = 0 // the last replica to be tried gets the whole timeout too
		}
	}
	started.start(ctx, now)
	j.attempts = append(j.attempts, started)
	return rest
}
