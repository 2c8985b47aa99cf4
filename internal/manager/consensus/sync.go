package consensus

import (
	"context"
	"sync"
)

// observable is a value whose changes can be awaited. The zero value is ready to use.
type observable[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
	waiters map[chan struct{}]func(T) bool // each channel is closed once the value satisfies its condition
}

func (o *observable[T]) load() T {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.value
}

// watch returns the value and a channel that the next store closes.
func (o *observable[T]) watch() (T, <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.value, o.changed
}

// watchCondition returns a channel that is closed once the value satisfies condition, which must not block.
// Unlike with watch, thousands of waiting requests do not all wake at each store.
func (o *observable[T]) watchCondition(condition func(T) bool) (satisfied <-chan struct{}, stop func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	waiter := make(chan struct{})
	if o.waiters == nil {
		o.waiters = map[chan struct{}]func(T) bool{}
	}
	if condition(o.value) {
		close(waiter)
	} else {
		o.waiters[waiter] = condition
	}
	return waiter, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.waiters, waiter)
	}
}

func (o *observable[T]) store(value T) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.value = value
	for waiter, condition := range o.waiters {
		if condition(value) {
			close(waiter)
			delete(o.waiters, waiter)
		}
	}
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// workQueue hands items from the event loop to one worker without ever
// blocking the loop. Raft's flow control bounds its size.
type workQueue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty chan struct{}
}

func newWorkQueue[T any]() *workQueue[T] { return &workQueue[T]{nonEmpty: make(chan struct{}, 1)} }

func (q *workQueue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.nonEmpty <- struct{}{}
	}
}

// takeItems empties the queue. The caller must have received from nonEmpty.
func (q *workQueue[T]) takeItems() (items []T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items, q.items = q.items, nil
	return items
}

// processBatches passes everything queued to process, repeatedly, until process fails or ctx ends.
func (q *workQueue[T]) processBatches(ctx context.Context, process func(context.Context, []T) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-q.nonEmpty:
		}
		if err := process(ctx, q.takeItems()); err != nil {
			return err
		}
	}
}
