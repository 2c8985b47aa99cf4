package diskqueue

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// startFunc submits a step to the disk, and returns a function that waits for it, or nil if the step does not need the disk.
type startFunc func(step Range) (waitForEnd func() error)

// request is the ranges that a waiter has queued itself.
type request struct {
	Requester
	queue *Queue
	start startFunc
	turns [][]Range // what has not been submitted
	steps errgroup.Group
	meter *meter // of only its own steps
	// hasOverdueStep makes the request queue again, once its steps have ended. Further ones would block the others again.
	hasOverdueStep atomic.Bool
}

// runRequest returns the first error of a step, or else that of the requester's context.
func (q *Queue) runRequest(w *waiter, isWrite bool, ranges []Range, start startFunc) (err error) {
	r := &request{Requester: w.Requester, queue: q, start: start, meter: w.awaitedSteps.Load()}
	if r.Class != ClassIdle {
		q.utilization.addRequests(1)
		defer q.utilization.addRequests(-1)
	}
	q.backlogBytes.Add(countBytes(ranges))
	if r.Class == ClassUser && countBytes(ranges) <= maxSmallBytes && len(ranges) <= 2 { // blocks and their hashes
		if r.Class = classSmall; q.expressLimit.Allow() {
			defer q.BeginExpress()()
			for _, step := range ranges {
				q.meter.recordStart()
				r.startStep(step, seekCost+step.Length, func() {})
			}
			return r.steps.Wait()
		}
	} else if r.Class == ClassUser && isWrite && countBytes(ranges) <= maxShortWriteBytes {
		r.Class = classSmall
	}
	for r.turns = planTurns(ranges); len(r.turns) > 0 && err == nil; {
		err = r.submitSequence(flowKey{r.User, isWrite})
		if r.hasOverdueStep.Load() {
			err = cmp.Or(r.steps.Wait(), err)
			r.hasOverdueStep.Store(false)
		}
	}
	q.backlogBytes.Add(-countBytes(slices.Concat(r.turns...)))
	return cmp.Or(r.steps.Wait(), err)
}

// submitSequence submits up to maxTurnsInSequence turns as one request of a user.
func (r *request) submitSequence(key flowKey) error {
	turnCount := min(len(r.turns), maxTurnsInSequence)
	release, err := r.queue.users[r.Class].AcquireWithCharge(r.Context, key, 1, computeCost(slices.Concat(r.turns[:turnCount]...)))
	if err != nil {
		return err
	}
	release = sync.OnceFunc(release)
	defer release()
	for ; turnCount > 0 && err == nil && !r.hasOverdueStep.Load(); turnCount-- {
		err = r.submitTurn(release)
	}
	return err
}

// submitTurn passes the turn on once its last step is submitted, so the disk does not idle between two.
func (r *request) submitTurn(releaseUser func()) error {
	q := r.queue
	releaseTurn, err := q.classes.AcquireWithCharge(r.Context, r.Class, 1, computeCost(r.turns[0])/weights[r.Class])
	if err != nil {
		return err
	}
	releaseTurn = sync.OnceFunc(releaseTurn)
	defer releaseTurn()
	for positioningCost := int64(seekCost); len(r.turns[0]) > 0; {
		step, rest := r.turns[0][0].cut(q.meter.getStepBytes())
		cost := positioningCost + step.Length
		releaseWindow, err := q.window.Acquire(r.Context, struct{}{}, cost)
		if err != nil {
			return err
		} else if r.hasOverdueStep.Load() {
			releaseWindow()
			return nil
		}
		if r.turns[0][0], positioningCost = rest, 0; rest.Length == 0 {
			r.turns[0], positioningCost = r.turns[0][1:], seekCost
		}
		q.meter.recordStart() // the disk is busy with express operations, too
		if q.IsSlow() {
			q.express.waitForEarlier()
		}
		releaseWindow = sync.OnceFunc(releaseWindow)
		timer := time.AfterFunc(maxStepTime, func() {
			r.hasOverdueStep.Store(true)
			releaseWindow()
			releaseTurn()
			releaseUser()
		})
		r.startStep(step, cost, func() {
			timer.Stop()
			releaseWindow()
		})
	}
	r.turns = r.turns[1:]
	return nil
}

// startStep follows meter.recordStart, and returns without waiting for the disk.
func (r *request) startStep(step Range, cost int64, onEnd func()) {
	q, startedAt, finish := r.queue, time.Now(), func() {}
	if r.OnStep != nil {
		finish = r.OnStep()
	}
	r.meter.recordStart()
	waitForEnd := r.start(step)
	r.steps.Go(func() (err error) {
		if waitForEnd == nil {
			q.meter.recordEnd(startedAt, 0, 0)
		} else {
			err = waitForEnd()
			q.meter.recordEnd(startedAt, step.Length, cost)
			q.updateLimits()
		}
		r.meter.recordEnd(startedAt, step.Length, cost)
		q.backlogBytes.Add(-step.Length)
		finish()
		onEnd()
		return err
	})
}
