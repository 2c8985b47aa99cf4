package download

import (
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// maxOpenLargeFiles exceeds the files that the pieces in flight can belong to, unless their extents are tiny.
const maxOpenLargeFiles = 1024

const maxPendingFiles = 256

// slotPool has an element for each slot in use.
type slotPool chan struct{}

func (p slotPool) acquire() (release func()) {
	p <- struct{}{}
	return func() { <-p }
}

// fileSlots bound the partial files that a transfer has open.
//
// A large file stays open across several pieces, so it takes its slot before any of them is queued. A small file is
// one piece, and takes its slot only once that has arrived, so thousands can be in flight. The pools are separate
// because a small file must never wait for a large one, whose next piece may be behind it in the same batch.
type fileSlots struct {
	large, small slotPool
	// pending is for files that are not saved yet. One that gets no slot is downloaded once it is saved.
	pending slotPool
}

func newFileSlots() fileSlots {
	return fileSlots{
		large:   make(slotPool, max(1, min(maxOpenLargeFiles, budget.Get().LocalFiles/4))),
		pending: make(slotPool, min(maxPendingFiles, budget.Get().LocalFiles/4)),
		small:   make(slotPool, 2*destination.GetSyncLimit()),
	}
}

// workerPool runs a bounded number of tasks at once. It reuses its goroutines, whose stacks would otherwise grow again for each file.
type workerPool struct {
	tasks   chan func()
	workers slotPool
}

func newWorkerPool(maxWorkerCount int) *workerPool {
	return &workerPool{tasks: make(chan func()), workers: make(slotPool, maxWorkerCount)}
}

// startTask blocks while every worker is busy.
func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	case p.workers <- struct{}{}:
		go func() {
			for ; task != nil; task = <-p.tasks {
				task()
			}
		}()
	}
}

func (p *workerPool) stop() { close(p.tasks) }
