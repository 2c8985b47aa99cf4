package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

const (
	minRetryInterval     = 50 * time.Millisecond
	maxRetryInterval     = time.Second
	maxConcurrentLookups = 16
	// minReportedWait leaves time for one lookup, which finds replicas that have only moved.
	minReportedWait = 500 * time.Millisecond
	// maxSilenceAfterTimeout is how long a depot is waited for once another has cost the operation its timeout.
	maxSilenceAfterTimeout = 5 * time.Second
	// minTimeoutRetention is the least time for which the timeout of a depot is remembered.
	minTimeoutRetention = 20 * time.Second
	maxTimedOutDepots   = 4096
)

var errSilent = fmt.Errorf("%w: %w", depotclient.ErrUnreachable, depotclient.ErrStalled)

// lookup re-reads one task's extent from the catalog, since repair or trim may have moved its replicas.
type lookup struct {
	task *task
	// wasUnrecoverable is isUnrecoverable when the lookup started. Only an exNode that was
	// read after the last failure proves that no other replica exists.
	wasUnrecoverable bool
	extent           exnode.Extent
	err              error
}

// handleExhausted retries tasks with backoff, and fails them after the timeout. If a later job then reaches
// nobody either, the reader is cut off, and the rest of the operation fails without waiting again.
func (j *job) handleExhausted(ctx context.Context, tasks []*task, now time.Time) {
	if j.operation.hasTimedOut.Load() && j.startedAfterTimeout && !j.hasReachedCatalog && j.idleTime >= min(j.config.Timeout, maxSilenceAfterTimeout) {
		j.operation.cutOffUntil.Store(new(now.Add(j.config.Timeout)))
		return
	}
	tasks = slices.DeleteFunc(tasks, func(t *task) bool {
		if j.config.ProbesSilentDepots {
			j.reviewSilentRequests(t, now)
		}
		if j.idleTime >= t.Timeout && !j.isStarved(t, now) {
			if !t.IsUnlisted {
				j.operation.hasTimedOut.Store(true)
			}
			j.failTask(t, now)
		}
		return t.Err != nil
	})
	if len(tasks) == 0 {
		return
	}
	if j.idleTime >= minReportedWait && !tasks[0].IsUnlisted {
		j.operation.reportWait(ctx, tasks[0].newMissingError)
	}
	if now.Before(j.nextRetryAt) {
		return
	}
	j.nextRetryAt = now.Add(wait.ComputeBackoff(minRetryInterval, j.retryCount, maxRetryInterval))
	j.retryCount++
	lookups := make([]lookup, len(tasks))
	for index, task := range tasks {
		lookups[index] = lookup{task: task, wasUnrecoverable: j.isUnrecoverable(task, now), extent: task.Extent}
		if !lookups[index].wasUnrecoverable {
			task.forgetTransientFailures()
		}
	}
	if !j.isLookingUp {
		j.isLookingUp = true
		go func() {
			j.runLookups(ctx, lookups)
			j.finishedLookups <- lookups
		}()
	}
}

// isUnrecoverable reports whether no listed replica is worth trying or waiting for.
func (j *job) isUnrecoverable(task *task, now time.Time) bool {
	isWorthWaitingFor := func(request *sourceRequest) bool {
		if request.source.kind != kindReplica || request.hasFailedPermanently() || j.hasTimedOutSince(request.source.Depot, task.DueAt, now) {
			return false
		}
		return !j.operation.hasTimedOut.Load() || request.err == nil && now.Sub(request.attempt.lastBlockAt) < maxSilenceAfterTimeout
	}
	return len(j.listUntriedReplicas(task, now)) == 0 && !slices.ContainsFunc(task.requests, isWorthWaitingFor)
}

// hasTimedOutSince ignores a timeout that is too old to say anything about the depot.
func (j *job) hasTimedOutSince(depot exnode.Depot, since, now time.Time) bool {
	timedOutAt, _ := j.timeouts.Peek(depot)
	return timedOutAt.After(since) && now.Sub(timedOutAt) < max(j.config.Timeout, minTimeoutRetention)
}

func (j *job) failTask(task *task, now time.Time) {
	task.Err = task.newMissingError()
	for _, request := range task.requests {
		if request.source.kind != kindReplica || task.IsUnlisted {
			continue
		}
		// A depot that has reported a fault of this replica may still serve others.
		if !request.hasFailedPermanently() && !IsReplicaFault(task.origin.Failures[request.source.Depot.ID]) {
			j.timeouts.Add(request.source.Depot, now)
		}
		if request.err == nil {
			task.origin.recordFailure(request.source.Depot.ID, errSilent)
		}
	}
}

// runLookups runs without the job's mutex, and reads only immutable fields of the tasks.
func (j *job) runLookups(ctx context.Context, lookups []lookup) {
	if j.config.Catalog == nil {
		return
	}
	byContent := map[exnode.ContentID][]*lookup{}
	for index := range lookups {
		content := lookups[index].task.Content
		byContent[content] = append(byContent[content], &lookups[index])
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for content, lookups := range byContent {
		group.Go(func() error {
			lookUpContent(ctx, j.config.Catalog, content, lookups)
			return nil
		})
	}
	_ = group.Wait() // each lookup has its own error
}

func lookUpContent(ctx context.Context, catalog Catalog, content exnode.ContentID, lookups []*lookup) {
	var page []exnode.Extent
	var err error
	for _, lookup := range lookups {
		known := lookup.extent
		if _, ok := exnode.FindExtent(page, known.Offset); !ok && err == nil {
			page, err = catalog.ReadExtents(ctx, content, known.Offset, len(lookups))
		}
		current, isListed := exnode.FindExtent(page, known.Offset)
		if !isListed {
			current = known // an upload has only announced it
		}
		lookup.extent, lookup.err = current, err
		if err == nil && (current.Offset != known.Offset || current.Digest != known.Digest) {
			lookup.err = ErrContentReplaced // an open upload replaced the extent
		}
	}
}

func (j *job) applyLookups(lookups []lookup, now time.Time) {
	j.isLookingUp = false
	for _, lookup := range lookups {
		j.hasReachedCatalog = j.hasReachedCatalog || lookup.err == nil
		switch task := lookup.task; {
		case task.isFinished():
		case errors.Is(lookup.err, ErrContentReplaced):
			task.Err = lookup.err
		case connect.CodeOf(lookup.err) == connect.CodeUnauthenticated: // depots refuse a revoked login too, for every task
			j.removeFinishedTasks(lookup.err)
		case lookup.err == nil:
			task.Extent.Replicas, task.WasRefreshed = lookup.extent.Replicas, true
			if lookup.wasUnrecoverable && j.isUnrecoverable(task, now) {
				j.failTask(task, now)
			}
		}
	}
}
