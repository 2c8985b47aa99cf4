package store

import (
	"os"

	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// writebackSize is the unit in which the kernel is told to write a file out while it is still growing.
const writebackSize = 4 << 20

// fileWriter writes sequentially to a data file. It keeps its first error, even one from opening, for sync.
type fileWriter struct {
	fileSystem disk.FileSystem
	path       string
	file       disk.File // nil if it could not be opened
	reserve    *diskReserve
	offset     int64
	err        error
	// writtenBackBytes is the end of the last range of writeBack.
	writtenBackBytes int64
}

// newFileWriter creates the file if offset is zero.
func newFileWriter(fileSystem disk.FileSystem, path string, offset int64, reserve *diskReserve) *fileWriter {
	flags := os.O_WRONLY
	if offset == 0 {
		flags |= os.O_CREATE | os.O_EXCL
	}
	defer reserve.directory.watchWrite()()
	file, err := fileSystem.OpenFile(path, flags)
	return &fileWriter{fileSystem: fileSystem, path: path, file: file, reserve: reserve, offset: offset, err: err}
}

func (w *fileWriter) writeAt(data []byte, offset int64) error {
	return w.reserve.runWrite(int64(len(data)), func() error {
		_, err := w.file.WriteAt(data, offset)
		return err
	})
}

func (w *fileWriter) Write(data []byte) (int, error) {
	if w.err == nil {
		w.err = w.writeAt(data, w.offset)
	}
	if w.err != nil {
		return 0, w.err
	}
	unitStart := w.offset - w.offset%writebackSize
	w.offset += int64(len(data))
	if w.offset >= unitStart+writebackSize {
		w.startWriteback(unitStart)
	}
	return len(data), nil
}

// startWriteback leaves a slow disk alone, because it would seek between the units of concurrent files.
func (w *fileWriter) startWriteback(unitStart int64) {
	if !w.reserve.directory.queue.IsSlow() {
		w.file.StartWriteback(unitStart, writebackSize)
	}
}

// preallocate keeps a range in one piece on a slow disk. Each step of its writeback would otherwise be allocated by itself.
func (w *fileWriter) preallocate(offset, end int64) {
	if directory := w.reserve.directory; directory.queue.IsSlow() {
		defer directory.watchWrite()()
		w.file.Preallocate(offset, end-offset)
	}
}

// writeBack waits until the disk has the bytes from offset to end.
func (w *fileWriter) writeBack(requester diskqueue.Requester, offset, end int64) {
	if w.err != nil {
		return
	}
	directory := w.reserve.directory
	w.preallocate(offset, end)
	requester.OnStep = directory.watchWrite
	w.err, w.writtenBackBytes = directory.queue.WriteBack(requester, w.file, offset, end-offset), end
}

func (w *fileWriter) sync() error {
	if w.err != nil {
		return w.err
	}
	defer w.reserve.directory.watchWrite()()
	return w.file.SyncData()
}

func (w *fileWriter) truncate(size int64) error {
	if w.file == nil {
		return w.err
	}
	return w.file.Truncate(size)
}

func (w *fileWriter) close() {
	if w.file != nil {
		_ = w.file.Close()
	}
}

// remove deletes the file. If that fails, the next Open does.
func (w *fileWriter) remove() {
	if w.file != nil {
		_ = w.fileSystem.Remove(w.path)
	}
}
