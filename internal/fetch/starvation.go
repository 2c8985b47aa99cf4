package fetch

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

// On a full link, TCP can give one connection less than a block within the timeout, while the others advance.
// A range therefore outlasts the timeout while its depot shows that it is alive.

// These bound that wait, in multiples of the timeout, since a depot may also hang for one extent.
const (
	maxTimeoutsWithBlocks = 10 // while the depot sends other ranges of the operation
	maxTimeoutsWithProbes = 4  // while it only answers probes
)

// probeState is an operation's record of the probes of one depot that has been silent.
type probeState struct {
	isPending  bool
	answeredAt time.Time
}

// isStarved reports whether a task that has timed out should go on waiting.
func (j *job) isStarved(t *task, now time.Time) bool {
	since, timeoutCount := now.Add(-t.Timeout), j.idleTime/t.Timeout
	return slices.ContainsFunc(t.Extent.Replicas, func(replica exnode.Replica) bool {
		return !IsReplicaFault(t.origin.Failures[replica.Depot.ID]) &&
			(timeoutCount < maxTimeoutsWithBlocks && j.operation.hasReceivedBlockSince(replica.Depot, since) ||
				timeoutCount < maxTimeoutsWithProbes && j.operation.getProbeState(replica.Depot).answeredAt.After(since))
	})
}

// reviewSilentRequests probes the depots of a task's silent requests. If one answers, its request ends after a timeout of silence,
// and is repeated on a new connection, which has no backoff. That time doubles with each repetition, so that a slow block still arrives.
func (j *job) reviewSilentRequests(t *task, now time.Time) {
	for _, request := range t.requests {
		silence := now.Sub(request.attempt.lastBlockAt)
		if request.err != nil || request.source.kind != kindReplica || t.reconnectionCount == 0 && silence < t.Timeout/2 {
			continue
		}
		answeredAt := j.updateProbe(request.source.Depot, now, t.Timeout/4)
		if now.Sub(answeredAt) < t.Timeout && silence>>t.reconnectionCount >= t.Timeout {
			t.reconnectionCount++
			request.attempt.cancel(errSilent)
		}
	}
}

// updateProbe probes a depot once its last answer is older than interval, and returns the time of that answer.
func (j *job) updateProbe(depot exnode.Depot, now time.Time, interval time.Duration) time.Time {
	state := j.operation.getProbeState(depot)
	if state.isPending && j.health.GetCondition(depot) <= link.Avoided {
		state = probeState{answeredAt: now}
	} else if !state.isPending && now.Sub(state.answeredAt) >= interval {
		state.isPending = true
		j.health.RequireProbe(depot)
	}
	j.operation.setProbeState(depot, state)
	return state.answeredAt
}

func (o *operation) getProbeState(depot exnode.Depot) probeState {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.probeStates[depot]
}

func (o *operation) setProbeState(depot exnode.Depot, state probeState) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.probeStates == nil {
		o.probeStates = map[exnode.Depot]probeState{}
	}
	o.probeStates[depot] = state
}
