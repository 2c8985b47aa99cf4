// Package slotqueue admits the requests for one resource in the order of their arrival, a few at a time.
package slotqueue

import (
	"container/list"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// Queue is safe for concurrent use. It admits every request at once until SetLimit is called.
type Queue struct {
	// MaxUseTime is the longest use for which a request is charged. Its slot then passes on
	// although it still runs, so a slow peer or a wait for another queue cannot block the others.
	MaxUseTime time.Duration

	mutex     sync.Mutex
	limit     float64
	usedCount int
	waiters   list.List // of chan struct{}, which is closed on admission
	// paused has the slots that stay unused after their release.
	paused     []pastUse
	pauseTimer *time.Timer
}

type pastUse struct {
	admittedAt time.Time
	duration   time.Duration
}

// SetLimit sets the mean number of admitted requests, or removes the limit if limit is zero.
// For a fraction, slots stay unused for a part of the time: with 0.25, for three times as long as the last request took.
func (q *Queue) SetLimit(limit float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limit = limit
	q.admitWaitersLocked()
}

// GetLimit returns the argument of the last SetLimit.
func (q *Queue) GetLimit() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.limit
}

// CountWaiters returns the number of calls that are blocked in Acquire.
func (q *Queue) CountWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.Len()
}

// Acquire waits for a slot, and calls onWait at the start of the wait and then once in each reportInterval. Unless ctx ends first,
// the caller must call release, with the time for which it used the resource before it had the slot.
func (q *Queue) Acquire(ctx context.Context, reportInterval time.Duration, onWait func()) (release func(time.Duration), _ error) {
	admitted := make(chan struct{})
	q.mutex.Lock()
	waiter := q.waiters.PushBack(admitted)
	q.admitWaitersLocked()
	q.mutex.Unlock()
	for !isClosed(admitted) {
		onWait()
		select {
		case <-admitted:
		case <-time.After(reportInterval):
		case <-ctx.Done():
			q.mutex.Lock()
			defer q.mutex.Unlock()
			if q.waiters.Remove(waiter); isClosed(admitted) {
				q.usedCount--
				q.admitWaitersLocked()
			}
			return nil, ctx.Err()
		}
	}
	admittedAt := time.Now()
	expiry := time.AfterFunc(q.MaxUseTime, func() { q.releaseSlot(admittedAt, 0) })
	return func(earlierUse time.Duration) {
		if expiry.Stop() {
			q.releaseSlot(admittedAt, earlierUse)
		}
	}, nil
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (q *Queue) releaseSlot(admittedAt time.Time, earlierUse time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.usedCount--
	q.paused = append(q.paused, pastUse{admittedAt, min(time.Since(admittedAt)+earlierUse, q.MaxUseTime)})
	q.admitWaitersLocked()
}

// admitWaitersLocked measures the pauses by the present limit, so that they follow its changes.
func (q *Queue) admitWaitersLocked() {
	delay := time.Duration(math.MaxInt64)
	q.paused = slices.DeleteFunc(q.paused, func(use pastUse) bool {
		if q.limit == 0 {
			return true
		}
		remaining := time.Until(use.admittedAt.Add(time.Duration(float64(use.duration) * math.Ceil(q.limit) / q.limit)))
		if remaining > 0 {
			delay = min(delay, remaining)
		}
		return remaining <= 0
	})
	for q.waiters.Len() > 0 && (q.limit == 0 || float64(q.usedCount+len(q.paused)) < q.limit) {
		close(q.waiters.Remove(q.waiters.Front()).(chan struct{}))
		q.usedCount++
	}
	if q.pauseTimer != nil {
		q.pauseTimer.Stop()
	}
	if q.waiters.Len() > 0 && len(q.paused) > 0 {
		q.pauseTimer = time.AfterFunc(delay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.admitWaitersLocked()
		})
	}
}
