package diskqueue

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// A fast disk has sampleRate tokens a second. A check of the page cache takes one, and a prefetch sampleTokens.
const sampleRate, sampleTokens = 100, 25

// Prefetch waits until the page cache has ranges, and takes no turn for those that it has already. It reorders
// ranges, and leaves I/O errors to the caller's reads. It fails only if the requester's context ends.
// The kernel's read-ahead serves a fast disk better, so there most calls have no effect, and the others keep measuring it.
func (q *Queue) Prefetch(requester Requester, ranges ...Range) error {
	if !q.IsSlow() && !q.sampleLimit.Allow() {
		return nil
	}
	w := newWaiter(requester)
	defer q.reportWait(w)()
	missing := slices.DeleteFunc(mergeRanges(ranges), func(merged Range) bool {
		file := q.openIfUncached(merged)
		if file != nil {
			_ = file.Close()
		}
		return file == nil
	})
	if len(missing) > 0 && !q.IsSlow() {
		q.sampleLimit.ReserveN(time.Now(), sampleTokens)
	}
	for len(missing) > 0 {
		var err error
		if missing, err = q.prefetchShared(w, missing); err != nil {
			return err
		}
	}
	return nil
}

// prefetchKey identifies the prefetches that may share a turn. Another user's or class's could be far back in the queue.
type prefetchKey struct {
	Range
	class Class
	user  string
}

// sharedPrefetch is a request in progress. err is set before ended is closed.
type sharedPrefetch struct {
	ended chan struct{}
	err   error
	steps meter
}

// prefetchShared queues only the ranges that no other request of the user has queued, so that the loads of one section are
// charged once and end together. It returns those whose other request was cancelled.
func (q *Queue) prefetchShared(w *waiter, ranges []Range) (cancelled []Range, err error) {
	own, others := &sharedPrefetch{ended: make(chan struct{})}, map[Range]*sharedPrefetch{}
	ranges = slices.DeleteFunc(ranges, func(missing Range) bool {
		other, exists := q.prefetches.LoadOrStore(prefetchKey{missing, w.Class, w.User}, own)
		if exists {
			others[missing] = other.(*sharedPrefetch)
		}
		return exists
	})
	if len(ranges) > 0 {
		w.awaitedSteps.Store(&own.steps)
		own.err = q.runRequest(w, false, ranges, q.startPrefetch)
	}
	for _, ended := range ranges {
		q.prefetches.Delete(prefetchKey{ended, w.Class, w.User})
	}
	close(own.ended)
	for missing, other := range others {
		w.awaitedSteps.Store(&other.steps)
		select {
		case <-other.ended:
			if other.err != nil {
				cancelled = append(cancelled, missing)
			}
		case <-w.Context.Done():
			return nil, context.Cause(w.Context)
		}
	}
	return cancelled, own.err
}

// openIfUncached returns nil if the range is cached, or its file cannot be opened.
func (q *Queue) openIfUncached(checked Range) disk.File {
	file, err := q.fileSystem.OpenFile(checked.Path, os.O_RDONLY)
	if err != nil {
		return nil
	} else if file.IsCached(checked.Offset, checked.Length) {
		_ = file.Close()
		return nil
	}
	return file
}

func (q *Queue) startPrefetch(step Range) (waitForEnd func() error) {
	file := q.openIfUncached(step) // another request may have read it meanwhile
	if file == nil {
		return nil
	}
	waitForPages := file.StartPrefetch(step.Offset, step.Length)
	return func() error {
		waitForPages()
		_ = file.Close()
		return nil
	}
}
