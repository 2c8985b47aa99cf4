package upload

import (
	"context"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/internal/base/budget"
)

// stage processes items in the background, in batches and in order. It is safe for concurrent use.
type stage[Item any] struct {
	processBatch func([]Item)
	maxBatchSize int

	running   sync.WaitGroup
	mutex     sync.Mutex // guards the fields below
	queue     []Item
	isRunning bool
}

// addItems never blocks.
func (s *stage[Item]) addItems(items ...Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, items...)
	if !s.isRunning {
		s.isRunning = true
		s.running.Go(func() {
			for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
				s.processBatch(batch)
			}
		})
	}
}

func (s *stage[Item]) takeBatch() (batch []Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	itemCount := min(len(s.queue), s.maxBatchSize)
	batch, s.queue, s.isRunning = s.queue[:itemCount], s.queue[itemCount:], itemCount > 0
	return batch
}

func (s *stage[Item]) countQueued() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue)
}

// waitUntilIdle must not run at the same time as addItems.
func (s *stage[Item]) waitUntilIdle() { s.running.Wait() }

const (
	// A page ends at either limit, so that a few large files are compared in parallel too.
	maxPageEntries = 1024
	maxPageBytes   = 64 << 30
	// A page of tiny files only waits for round trips, so many run at once. One of large files also reads, so it has more weight.
	maxPageWeight     = 128
	largePageWeight   = 16
	minLargePageBytes = 64 << 20
)

// mapPages calls processPage concurrently for consecutive pages of items, and yields the results in order. An error
// ends the sequence. items runs in another goroutine, and has returned when the sequence ends.
func mapPages[Item, Result any](ctx context.Context, items iter.Seq[Item], getSize func(Item) int64, processPage func(context.Context, []Item) ([]Result, error)) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		pageCtx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		slots, pages := semaphore.NewWeighted(maxPageWeight), make(chan func() ([]Result, error), maxPageWeight)
		running.Go(func() {
			defer close(pages)
			for page, weight := range splitIntoPages(items, getSize) {
				if slots.Acquire(pageCtx, weight) != nil {
					return
				}
				var results []Result
				var err error
				done := make(chan struct{})
				running.Go(func() {
					defer close(done)
					results, err = processPage(pageCtx, page)
				})
				pages <- func() ([]Result, error) {
					<-done
					slots.Release(weight)
					return results, err
				}
			}
		})
		var none Result
		for getResults := range pages {
			results, err := getResults()
			if err != nil {
				yield(none, err)
				return
			}
			for _, result := range results {
				if !yield(result, nil) {
					return
				}
			}
		}
		if ctx.Err() != nil {
			yield(none, context.Cause(ctx))
		}
	}
}

// splitIntoPages yields each page with its weight.
func splitIntoPages[Item any](items iter.Seq[Item], getSize func(Item) int64) iter.Seq2[[]Item, int64] {
	return func(yield func([]Item, int64) bool) {
		var page []Item
		var pageBytes, weight int64
		for item := range items {
			page, pageBytes, weight = append(page, item), pageBytes+getSize(item), 1
			if pageBytes >= minLargePageBytes || budget.Get().Buffers.IsScarce() {
				weight = largePageWeight
			}
			if len(page) == maxPageEntries || pageBytes >= maxPageBytes {
				if !yield(page, weight) {
					return
				}
				page, pageBytes = nil, 0
			}
		}
		if len(page) > 0 {
			yield(page, weight)
		}
	}
}

func mapItems[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results := make([]Result, len(items))
	for index, item := range items {
		results[index] = convert(item)
	}
	return results
}

func selectItems[Item any](items []Item, isSelected func(Item) bool) []Item {
	return slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !isSelected(item) })
}

// collectItems stops at the first error.
func collectItems[Item any](items iter.Seq2[Item, error]) (collected []Item, _ error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		collected = append(collected, item)
	}
	return collected, nil
}

// maxConcurrentUpdates is enough for the seals and receipts of small files to share requests.
const maxConcurrentUpdates = 4096

// updateEach calls sendUpdate concurrently for all items, and returns the first error.
func updateEach[Item any](items []Item, sendUpdate func(Item) error) error {
	var updates errgroup.Group
	updates.SetLimit(maxConcurrentUpdates)
	for _, item := range items {
		updates.Go(func() error { return sendUpdate(item) })
	}
	return updates.Wait()
}
