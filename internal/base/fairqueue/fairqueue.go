// Package fairqueue shares a bounded resource equally among the flows, such as users, that wait for it.
package fairqueue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
)

// ErrFull means that a flow already has Limits.WaiterCount requests waiting.
var ErrFull = errors.New("too many requests of this caller are waiting")

// Limits describe a Queue. All must be positive.
type Limits struct {
	// Capacity bounds the sum of the costs that are held, and FlowCapacity that of one flow.
	Capacity, FlowCapacity int64
	// WaiterCount bounds the waiting requests of one flow.
	WaiterCount int
}

// Queue is a weighted semaphore that grants in the order of self-clocked fair queueing. Flows that
// keep it full receive equal costs over time, however many requests each has, and a cheap
// request passes the expensive ones of other flows. It is safe for concurrent use.
type Queue[Key comparable] struct {
	limits Limits

	mutex        sync.Mutex
	flows        map[Key]*flow // those that hold or wait
	grantedCost  int64
	waiterCount  int
	arrivalCount int64
	virtualTime  int64 // the highest finishTime that has been granted
}

type flow struct {
	grantedCost int64
	finishTime  int64 // of its last request
	waiters     []*request
}

type request struct {
	cost, charge, finishTime, arrivalNumber int64
	granted                                 chan struct{}
}

// New returns an empty queue.
func New[Key comparable](limits Limits) *Queue[Key] {
	return &Queue[Key]{limits: limits, flows: map[Key]*flow{}}
}

// Acquire waits until the flow with key holds cost, or FlowCapacity if that is less. It fails
// with ErrFull or the cause of ctx. Otherwise the caller must call release exactly once.
func (q *Queue[Key]) Acquire(ctx context.Context, key Key, cost int64) (release func(), err error) {
	return q.AcquireWithCharge(ctx, key, cost, q.clampCost(cost))
}

// AcquireWithCharge is Acquire, but charge replaces cost in the order of the requests.
// A flow that is charged half as much gets twice the share.
func (q *Queue[Key]) AcquireWithCharge(ctx context.Context, key Key, cost, charge int64) (release func(), err error) {
	added := q.addRequest(key, cost, charge)
	if added == nil {
		return nil, ErrFull
	}
	select {
	case <-added.granted:
		return func() { q.removeRequest(key, added) }, nil
	case <-ctx.Done():
		q.removeRequest(key, added)
		return nil, context.Cause(ctx)
	}
}

// TryAcquire is Acquire without waiting. It returns nil if the flow cannot hold cost at once.
func (q *Queue[Key]) TryAcquire(key Key, cost int64) (release func()) {
	added := q.addRequest(key, cost, q.clampCost(cost))
	if added == nil {
		return nil
	}
	release = func() { q.removeRequest(key, added) }
	select {
	case <-added.granted:
		return release
	default:
		release()
		return nil
	}
}

// SetCapacity replaces Limits.Capacity. A request whose cost exceeds it is granted once nothing is held.
func (q *Queue[Key]) SetCapacity(capacity int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limits.Capacity = capacity
	q.grantRequests()
}

func (q *Queue[Key]) clampCost(cost int64) int64 { return min(max(cost, 1), q.limits.FlowCapacity) }

// addRequest returns nil if the flow's queue is full.
func (q *Queue[Key]) addRequest(key Key, cost, charge int64) *request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.flows[key] == nil {
		q.flows[key] = &flow{}
	}
	owner := q.flows[key]
	if len(owner.waiters) == q.limits.WaiterCount {
		return nil
	}
	q.waiterCount++
	q.arrivalCount++
	owner.finishTime = max(owner.finishTime, q.virtualTime) + charge
	added := &request{cost: q.clampCost(cost), charge: charge, finishTime: owner.finishTime, arrivalNumber: q.arrivalCount}
	added.granted = make(chan struct{})
	owner.waiters = append(owner.waiters, added)
	q.grantRequests()
	return added
}

// removeRequest takes a request that waits or has been granted.
func (q *Queue[Key]) removeRequest(key Key, removed *request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	owner := q.flows[key]
	select {
	case <-removed.granted:
		owner.grantedCost -= removed.cost
		q.grantedCost -= removed.cost
	default:
		owner.waiters = slices.DeleteFunc(owner.waiters, func(other *request) bool { return other == removed })
		owner.finishTime -= removed.charge
		q.waiterCount--
	}
	if owner.grantedCost == 0 && len(owner.waiters) == 0 {
		delete(q.flows, key)
	}
	q.grantRequests()
}

// grantRequests stops at the first request that does not fit, so cheap ones cannot starve it.
func (q *Queue[Key]) grantRequests() {
	for q.waiterCount > 0 {
		next := q.findNextFlow()
		if next == nil || q.grantedCost > 0 && q.grantedCost+next.waiters[0].cost > q.limits.Capacity {
			return
		}
		granted := next.waiters[0]
		next.waiters = next.waiters[1:]
		next.grantedCost += granted.cost
		q.grantedCost += granted.cost
		q.waiterCount--
		q.virtualTime = max(q.virtualTime, granted.finishTime)
		close(granted.granted)
	}
}

// findNextFlow returns, among the flows with room for their first waiter, the one whose waiter finishes first, or nil.
func (q *Queue[Key]) findNextFlow() (next *flow) {
	for _, candidate := range q.flows {
		if len(candidate.waiters) == 0 || candidate.grantedCost+candidate.waiters[0].cost > q.limits.FlowCapacity {
			continue
		}
		if next == nil || compareRequests(candidate.waiters[0], next.waiters[0]) < 0 {
			next = candidate
		}
	}
	return next
}

func compareRequests(a, b *request) int {
	return cmp.Or(cmp.Compare(a.finishTime, b.finishTime), cmp.Compare(a.arrivalNumber, b.arrivalNumber))
}
