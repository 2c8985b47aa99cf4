package destination

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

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

const (
	// mappingWindowSize makes mmap rare, since it waits for every mapped write in progress and blocks the next ones.
	mappingWindowSize = 1 << 30
	// mappedChunkSize keeps the pages that the kernel has just cleared in a core's cache until they are overwritten.
	mappedChunkSize = 256 << 10
)

// fileMapping writes to a file through shared mappings, without taking the inode lock.
// It is safe for concurrent use, except for unmap.
type fileMapping struct {
	file *os.File

	mutex   sync.Mutex
	windows map[int64][]byte // by offset in the file
}

func newFileMapping(file *os.File) *fileMapping {
	return &fileMapping{file: file, windows: make(map[int64][]byte)}
}

// write stores data at offset. The range must lie within the file's size.
func (m *fileMapping) write(offset int64, data []byte) error {
	for len(data) > 0 {
		start := int(offset % mappingWindowSize)
		length := min(len(data), mappingWindowSize-start)
		window, err := m.getWindow(offset - int64(start))
		if err != nil {
			return err
		}
		if err := copyToWindow(window, start, data[:length]); err != nil {
			return err
		}
		offset, data = offset+int64(length), data[length:]
	}
	return nil
}

func (m *fileMapping) getWindow(offset int64) (window []byte, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if window = m.windows[offset]; window != nil {
		return window, nil
	}
	if window, err = unix.Mmap(int(m.file.Fd()), offset, mappingWindowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	m.windows[offset] = window
	return window, nil
}

func copyToWindow(window []byte, offset int, data []byte) error {
	firstPage, end := offset-offset%os.Getpagesize(), offset+len(data)
	for chunkStart := firstPage; chunkStart < end; chunkStart += mappedChunkSize {
		chunkEnd := min(chunkStart+mappedChunkSize, end)
		if err := populatePages(window[chunkStart:chunkEnd]); err != nil {
			return err
		}
		data = data[copy(window[max(chunkStart, offset):chunkEnd], data):]
	}
	// The pages stay in the file, and leave this process's resident set.
	return unix.Madvise(window[firstPage:end], unix.MADV_DONTNEED)
}

func (m *fileMapping) unmap() {
	for _, window := range m.windows {
		_ = unix.Munmap(window) // it fails only for an invalid address
	}
	clear(m.windows)
}
