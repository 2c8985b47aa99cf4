package store

import (
	"cmp"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// segmentWriter appends small allocations to one segment, many to a write.
// Its first error fails all of them, and is reported by sync.
type segmentWriter struct {
	store     *Store
	number    uint32
	file      *fileWriter
	buffer    chunk.Writer
	size      int64 // of the segment, including buffered bytes
	startSize int64
	isSynced  bool
}

func newSegmentWriter(store *Store, reserve *diskReserve) *segmentWriter {
	number, size := store.acquireSegment()
	file := newFileWriter(store.directory, store.directory.getSegmentPath(number), size, reserve)
	return &segmentWriter{store: store, number: number, file: file, buffer: chunk.NewWriter(file), size: size, startSize: size}
}

// acquireSegment skips a segment that was deleted or truncated. An append would fail, or hide the damage behind a hole.
func (s *Store) acquireSegment() (number uint32, size int64) {
	for {
		s.mutex.Lock()
		number, size = s.segments.acquire()
		s.mutex.Unlock()
		if size == 0 {
			return number, 0
		}
		if info, err := s.directory.Stat(s.directory.getSegmentPath(number)); err == nil && info.Size == size {
			return number, size
		}
		s.releaseSegment(number, size, false)
		s.requestFileScan()
	}
}

func (s *Store) releaseSegment(number uint32, size int64, isSynced bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.segments.release(number, size, isSynced) {
		wait.Notify(s.wakeMaintenance)
	}
}

// getNextLocation returns where the next appended byte will be.
func (w *segmentWriter) getNextLocation() location {
	return location{kind: inSegment, number: w.number, offset: uint32(w.size)}
}

func (w *segmentWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.buffer.Write(data)
}

// writeBack must precede sync, which reports its error.
func (w *segmentWriter) writeBack(requester diskqueue.Requester) {
	if w.buffer.Flush() == nil {
		w.file.writeBack(requester, w.startSize, w.size)
	}
}

func (w *segmentWriter) sync() error {
	err := cmp.Or(w.buffer.Flush(), w.file.sync())
	if err == nil && w.startSize == 0 {
		err = w.store.directory.syncSubdirectory(segmentsName)
	}
	w.isSynced = err == nil
	return err
}

// close lets the store reclaim whatever the index does not refer to by now.
func (w *segmentWriter) close() {
	w.buffer.Release()
	if !w.isSynced && w.file.truncate(w.startSize) == nil { // none of this writer's allocations is listed
		w.size = w.startSize
	}
	w.file.close()
	w.store.releaseSegment(w.number, w.size, w.isSynced)
}
