package diskqueue

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// startFunc submits a step to the disk, and returns a function that waits for it, or nil if the step does not need the disk.
type startFunc func(step Range) (waitForEnd func() error)

// request is one call of Prefetch or WriteBack.
type request struct {
	Requester
	queue *Queue
	start startFunc
	steps errgroup.Group
	// releaseUser and releaseTurn end the admissions that the request holds. They may be called repeatedly.
	releaseUser, releaseTurn func()
	hasOverdueStep           atomic.Bool
	// unsubmittedBytes is the part of the queue's backlog that no step will remove.
	unsubmittedBytes int64
}

// runRequest returns the first error of a step, or else that of the requester's context.
func (q *Queue) runRequest(requester Requester, isWrite bool, ranges []Range, start startFunc) (err error) {
	r := &request{Requester: requester, queue: q, start: start, unsubmittedBytes: countBytes(ranges)}
	r.Context = cmp.Or(r.Context, context.Background())
	if r.Class != ClassIdle {
		q.utilization.addRequests(1)
		defer q.utilization.addRequests(-1)
	}
	q.backlogBytes.Add(r.unsubmittedBytes)
	defer func() {
		q.backlogBytes.Add(-r.unsubmittedBytes)
		err = cmp.Or(r.steps.Wait(), err)
	}()
	if r.Class == ClassUser && r.unsubmittedBytes <= maxSmallBytes && len(ranges) <= 2 { // blocks and their hashes
		if r.Class = classSmall; q.expressLimit.Allow() {
			finish := q.BeginExpress()
			defer finish()
			for _, step := range ranges {
				r.submitStep(step, seekCost+step.Length, nil)
			}
			return r.steps.Wait()
		}
	}
	for turns := range slices.Chunk(planTurns(ranges), maxTurnsInSequence) {
		release, err := q.users[r.Class].AcquireWithCharge(r.Context, flowKey{r.User, isWrite}, 1, computeCost(slices.Concat(turns...)))
		if err != nil {
			return err
		}
		r.releaseUser = sync.OnceFunc(release)
		for index := 0; index < len(turns) && err == nil; index++ {
			err = r.submitTurn(turns[index])
		}
		if r.releaseUser(); err != nil {
			return err
		}
	}
	return nil
}

// submitTurn passes the turn on once its last step is submitted, so the disk does not idle between two.
func (r *request) submitTurn(turn []Range) error {
	q := r.queue
	release, err := q.classes.AcquireWithCharge(r.Context, r.Class, 1, computeCost(turn)/weights[r.Class])
	if err != nil {
		return err
	}
	r.releaseTurn = sync.OnceFunc(release)
	defer r.releaseTurn()
	for _, part := range turn {
		for step := range part.split(q.meter.getStepBytes()) {
			cost := step.Length
			if step.Offset == part.Offset {
				cost += seekCost
			}
			releaseWindow, err := r.acquireWindow(cost)
			if err != nil {
				return err
			}
			r.submitStep(step, cost, sync.OnceFunc(releaseWindow))
		}
	}
	return nil
}

// acquireWindow waits for the request's own steps if one is overdue, because further ones would block the window again.
func (r *request) acquireWindow(cost int64) (release func(), err error) {
	for {
		if release, err = r.queue.window.Acquire(r.Context, struct{}{}, cost); err != nil || !r.hasOverdueStep.Swap(false) {
			return release, err
		}
		release()
		_ = r.steps.Wait() // runRequest returns the error
	}
}

// submitStep returns without waiting for the disk. releaseWindow is nil for an express request.
func (r *request) submitStep(step Range, cost int64, releaseWindow func()) {
	q, finish := r.queue, func() {}
	q.meter.recordStart()
	if releaseWindow != nil {
		if q.IsSlow() {
			q.express.waitForEarlier()
		}
		releaseTurn, releaseUser := r.releaseTurn, r.releaseUser
		timer := time.AfterFunc(maxHoldTime, func() {
			r.hasOverdueStep.Store(true)
			releaseWindow()
			releaseTurn()
			releaseUser()
		})
		finish = func() {
			timer.Stop()
			releaseWindow()
		}
	}
	finishWatch := func() {}
	if r.OnStep != nil {
		finishWatch = r.OnStep()
	}
	waitForEnd := r.start(step)
	r.unsubmittedBytes -= step.Length
	r.steps.Go(func() (err error) {
		defer finish()
		defer finishWatch()
		defer q.backlogBytes.Add(-step.Length)
		if waitForEnd == nil {
			q.meter.recordEnd(0, 0)
			return nil
		}
		err = waitForEnd()
		q.meter.recordEnd(step.Length, cost)
		q.updateLimits()
		return err
	})
}
