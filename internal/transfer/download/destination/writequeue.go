package destination

import (
	"sync"

	"github.com/suvela/depotfs/internal/base/platform"
)

// Mapped writes cost twice the CPU of a write call, so they take only the writes that
// would otherwise wait. More than three contend in the kernel (journal/download-writes.md).
const (
	minBacklogForMapping = 2
	maxMappedWriters     = 3
)

type writeFunc func(offset int64, data []byte) error

// writeQueue orders the concurrent writes to one file. The kernel admits one write call
// per inode and lets the others spin. A mutex would park them, but on a busy machine the file
// is then idle while each new owner waits for a core, so one goroutine writes the whole backlog.
type writeQueue struct {
	writeExclusive writeFunc
	// writeMapped, if set, runs beside writeExclusive, which repeats a write that it fails.
	writeMapped writeFunc

	mutex              sync.Mutex
	backlog            []queuedWrite // empty unless hasExclusiveWriter
	hasExclusiveWriter bool
	mappedWriterCount  int
}

type queuedWrite struct {
	offset int64
	data   []byte
	result chan error
}

// write returns once data is in the file. It starts no goroutine unless another write is in progress.
func (q *writeQueue) write(offset int64, data []byte) error {
	platform.TransferIO.AddOperations(1)
	defer platform.TransferIO.AddOperations(-1)
	if result := q.enqueueIfBusy(offset, data); result != nil {
		return <-result
	}
	err := q.writeExclusive(offset, data)
	if next, exists := q.takeExclusiveWrite(); exists {
		go q.runExclusiveWriter(next)
	}
	return err
}

// enqueueIfBusy returns nil if the caller has become the exclusive writer instead.
func (q *writeQueue) enqueueIfBusy(offset int64, data []byte) <-chan error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasExclusiveWriter {
		q.hasExclusiveWriter = true
		return nil
	}
	result := make(chan error, 1)
	q.backlog = append(q.backlog, queuedWrite{offset, data, result})
	if q.writeMapped != nil && len(q.backlog) > minBacklogForMapping && q.mappedWriterCount < maxMappedWriters {
		q.mappedWriterCount++
		go q.runMappedWriter()
	}
	return result
}

func (q *writeQueue) runExclusiveWriter(first queuedWrite) {
	for next, exists := first, true; exists; next, exists = q.takeExclusiveWrite() {
		next.result <- q.writeExclusive(next.offset, next.data)
	}
}

func (q *writeQueue) runMappedWriter() {
	for next, exists := q.takeMappedWrite(); exists; next, exists = q.takeMappedWrite() {
		err := q.writeMapped(next.offset, next.data)
		if err != nil {
			err = q.writeExclusive(next.offset, next.data)
		}
		next.result <- err
	}
}

// takeExclusiveWrite ends the caller's role as the exclusive writer if the backlog is empty.
func (q *writeQueue) takeExclusiveWrite() (next queuedWrite, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.backlog) == 0 {
		q.hasExclusiveWriter = false
		return queuedWrite{}, false
	}
	next, q.backlog = q.backlog[0], q.backlog[1:]
	return next, true
}

// takeMappedWrite ends the caller's role as a mapped writer if the backlog is short.
func (q *writeQueue) takeMappedWrite() (next queuedWrite, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.backlog) < minBacklogForMapping {
		q.mappedWriterCount--
		return queuedWrite{}, false
	}
	next, q.backlog = q.backlog[0], q.backlog[1:]
	return next, true
}
