package store

import (
	"cmp"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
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
	store.mutex.Lock()
	number, size := store.segments.acquire()
	store.mutex.Unlock()
	file := newFileWriter(store.directory.getSegmentPath(number), size, reserve)
	return &segmentWriter{store: store, number: number, file: file, buffer: chunk.NewWriter(file), size: size, startSize: size}
}

// getNextLocation returns where the next appended byte will be.
func (w *segmentWriter) getNextLocation() location {
	return location{kind: inSegment, number: w.number, offset: uint32(w.size)}
}

func (w *segmentWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.buffer.Write(data)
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
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if w.store.segments.release(w.number, w.size, w.isSynced) {
		wait.Notify(w.store.wakeMaintenance)
	}
}
