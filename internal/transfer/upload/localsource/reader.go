package localsource

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/platform"
)

// keptFileSlots bounds the descriptors that readers keep between their reads.
var keptFileSlots = make(chan struct{}, max(1, min(4096, budget.Get().LocalFiles/4)))

// Reader reads a regular file through one descriptor, because on Lustre each open is a request to the metadata server and
// resets the read-ahead. While too many files are open, and after Close, each read opens the file. It is safe for concurrent use.
type Reader struct {
	entry *Entry

	mutex             sync.RWMutex // held for reading while file is in use
	file              *os.File
	hasRead, isClosed bool
	// watch, if set, began before the first read.
	watch        *writerWatch
	detectsWrite bool
}

// NewReader returns a reader of the entry's version, which the caller must close.
func (e *Entry) NewReader() *Reader { return &Reader{entry: e} }

// NewWatchingReader is NewReader for a caller that will call IsProvenUnchanged.
func (e *Entry) NewWatchingReader() *Reader { return &Reader{entry: e, detectsWrite: true} }

// ReadAt is as in [Entry.ReadAt].
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.file == nil {
		r.mutex.RUnlock()
		err := r.keepFile(len(buffer))
		if r.mutex.RLock(); err != nil {
			return 0, err
		}
	}
	if r.file == nil {
		return r.entry.ReadAt(buffer, offset)
	}
	return r.entry.readFile(r.file, buffer, offset)
}

// keepFile opens the file if a slot is free, and one read of readLength bytes does not cover it.
func (r *Reader) keepFile(readLength int) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isFirstRead := !r.hasRead
	if r.hasRead = true; r.file != nil || r.isClosed || int64(readLength) >= r.entry.Size() {
		return nil
	}
	select {
	case keptFileSlots <- struct{}{}:
	default:
		return nil
	}
	if r.file, err = r.entry.openForReads(); err != nil {
		<-keptFileSlots
	} else if isFirstRead && r.detectsWrite && r.entry.getFilesystem().isInMemory {
		r.watch = startWriterWatch(r.file)
	}
	return err
}

// IsProvenUnchanged reports whether nothing can have written the file between the first read and this call, whatever its times say.
func (r *Reader) IsProvenUnchanged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	watch := r.watch
	r.watch = nil
	return watch != nil && watch.stop(r.file)
}

// Close releases the descriptor.
func (r *Reader) Close() {
	r.IsProvenUnchanged() // ends the watch
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed = true; r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
		<-keptFileSlots
	}
}

// ReadAt implements io.ReaderAt for a regular file. It returns ErrChanged unless the file is still
// the entry's version after the read. Each call opens the file; see [Reader].
func (e *Entry) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := e.openForReads()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return e.readFile(file, buffer, offset)
}

func (e *Entry) openForReads() (*os.File, error) {
	if e.HasReliableTimes() {
		time.Sleep(time.Until(e.readableAt)) // before a descriptor is held
	}
	file, err := e.openFile()
	if err == nil {
		e.prepareRead(file)
	}
	return file, err
}

func (e *Entry) readFile(file *os.File, buffer []byte, offset int64) (int, error) {
	platform.TransferIO.AddOperations(1)
	defer platform.TransferIO.AddOperations(-1)
	byteCount, readErr := file.ReadAt(buffer, offset)
	excessCount := 0
	if offset+int64(byteCount) >= e.Size() {
		excessCount, _ = file.ReadAt(make([]byte, 1), e.Size())
	}
	if err := e.checkVersion(file.Stat()); err != nil {
		return 0, err
	}
	// The files of /proc and /sys, and those with a cached status, do not have their stated size.
	if excessCount > 0 || errors.Is(readErr, io.EOF) && offset+int64(byteCount) < e.Size() {
		return 0, fmt.Errorf("%s does not have its stated %d bytes: %w", e.Path, e.Size(), ErrChanged)
	}
	return byteCount, readErr
}
