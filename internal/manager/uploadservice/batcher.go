package uploadservice

import (
	"context"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// maxBatchesInFlight applies to each depot. With only one, a caller would wait half a round trip more on average.
const maxBatchesInFlight = 2

// batcher merges concurrent calls to the same depot, so that a slow depot receives larger requests
// instead of more. It is safe for concurrent use.
type batcher[Item, Result any] struct {
	// sendBatch returns one result for each item.
	sendBatch func(context.Context, exnode.Depot, []Item) ([]Result, error)

	mutex  sync.Mutex
	queues map[exnode.Depot]*batchQueue[Item, Result] // of the depots with a batch in flight
}

type batchQueue[Item, Result any] struct {
	senderCount int
	waiting     []*batch[Item, Result]
}

type batch[Item, Result any] struct {
	// ctx ends once no caller waits. The batcher's mutex guards callerCount, and items until the batch is sent.
	ctx         context.Context
	cancel      context.CancelFunc
	callerCount int
	items       []Item

	done    chan struct{}
	results []Result
	err     error
}

// sendItems returns the results of a request that starts after this call does.
func (b *batcher[Item, Result]) sendItems(ctx context.Context, depot exnode.Depot, items []Item) ([]Result, error) {
	joined, offset := b.joinBatch(depot, items)
	defer b.leaveBatch(joined)
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-joined.done:
	}
	if joined.err != nil {
		return nil, joined.err
	}
	return joined.results[offset : offset+len(items)], nil
}

func (b *batcher[Item, Result]) joinBatch(depot exnode.Depot, items []Item) (joined *batch[Item, Result], offset int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[exnode.Depot]*batchQueue[Item, Result]{}
	}
	if b.queues[depot] == nil {
		b.queues[depot] = &batchQueue[Item, Result]{}
	}
	queue := b.queues[depot]
	if len(queue.waiting) > 0 {
		joined = queue.waiting[len(queue.waiting)-1]
	}
	if joined == nil || joined.callerCount == 0 || len(joined.items)+len(items) > depotclient.MaxBatchItems {
		joined = &batch[Item, Result]{done: make(chan struct{})}
		joined.ctx, joined.cancel = context.WithCancel(context.Background())
		queue.waiting = append(queue.waiting, joined)
	}
	offset, joined.items = len(joined.items), append(joined.items, items...)
	joined.callerCount++
	if queue.senderCount < maxBatchesInFlight {
		queue.senderCount++
		go b.sendBatches(depot)
	}
	return joined, offset
}

func (b *batcher[Item, Result]) leaveBatch(joined *batch[Item, Result]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if joined.callerCount--; joined.callerCount == 0 {
		joined.cancel()
	}
}

func (b *batcher[Item, Result]) sendBatches(depot exnode.Depot) {
	for next := b.takeBatch(depot); next != nil; next = b.takeBatch(depot) {
		if next.err = next.ctx.Err(); next.err == nil {
			next.results, next.err = b.sendBatch(next.ctx, depot, next.items)
		}
		close(next.done)
	}
}

// takeBatch returns nil if no batch waits. The calling sender must then end.
func (b *batcher[Item, Result]) takeBatch(depot exnode.Depot) (next *batch[Item, Result]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[depot]
	if len(queue.waiting) > 0 {
		next, queue.waiting = queue.waiting[0], queue.waiting[1:]
	} else if queue.senderCount--; queue.senderCount == 0 {
		delete(b.queues, depot)
	}
	return next
}
