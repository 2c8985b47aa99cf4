package store

import (
	"os"

	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/platform"
)

// segmentWriter appends small allocations to segments, many to a write. Space is
// reserved when the buffer is flushed, so concurrent writers interleave without
// waiting for each other. The first error fails every allocation of the writer.
type segmentWriter struct {
	store    *Store
	buffer   chunk.Writer
	buffered []*entry // whose offsets are still relative to the buffer
	// Each writer has its own descriptors, because the kernel reports a
	// write-back error once per descriptor.
	files         map[uint32]*os.File
	pinned        []uint32
	hasNewSegment bool
}

func newSegmentWriter(store *Store) *segmentWriter {
	writer := &segmentWriter{store: store, files: make(map[uint32]*os.File)}
	writer.buffer = chunk.NewWriter(writer)
	return writer
}

// begin starts an allocation. Its location is final after sync.
func (w *segmentWriter) begin(value *entry) {
	if int64(w.buffer.Available()) < value.getStoredSize() {
		_ = w.buffer.Flush() // sync reports the error
	}
	value.location = location{kind: inSegment, offset: uint32(w.buffer.Buffered())}
	w.buffered = append(w.buffered, value)
}

// append adds the next bytes of the current allocation.
func (w *segmentWriter) append(data []byte) { _, _ = w.buffer.Write(data) }

// Write receives the buffer's content.
func (w *segmentWriter) Write(data []byte) (int, error) {
	w.store.mutex.Lock()
	start, isNew := w.store.segments.reserve(int64(len(data)))
	w.store.mutex.Unlock()
	w.pinned, w.hasNewSegment = append(w.pinned, start.number), w.hasNewSegment || isNew
	for _, value := range w.buffered {
		value.number, value.offset = start.number, start.offset+value.offset
	}
	w.buffered = w.buffered[:0]

	if w.files[start.number] == nil {
		file, err := os.OpenFile(w.store.directory.getSegmentPath(start.number), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return 0, err
		}
		w.files[start.number] = file
	}
	return w.files[start.number].WriteAt(data, int64(start.offset))
}

func (w *segmentWriter) sync() error {
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	for _, file := range w.files {
		if err := platform.SyncData(file); err != nil {
			return err
		}
	}
	if w.hasNewSegment {
		return w.store.directory.syncSubdirectory(segmentsName)
	}
	return nil
}

// close lets the store reclaim whatever the index does not refer to by now.
func (w *segmentWriter) close() {
	w.buffer.Release()
	for _, file := range w.files {
		_ = file.Close()
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	for _, number := range w.pinned {
		if w.store.segments.unpin(number) {
			notify(w.store.wakeMaintenance)
		}
	}
}
