package store

import (
	"os"

	"github.com/suvela/depotfs/internal/depot/platform"
)

// writebackSize is how many bytes accumulate before the kernel is told to write them out.
const writebackSize = 4 << 20

// fileWriter writes one large allocation. It keeps its first error for sync.
type fileWriter struct {
	file           *os.File
	size           int64
	writebackStart int64
	err            error
}

func newFileWriter(path string) *fileWriter {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return &fileWriter{file: file, err: err}
}

func (w *fileWriter) append(data []byte) {
	if w.err != nil {
		return
	}
	_, w.err = w.file.Write(data)
	if w.size += int64(len(data)); w.size-w.writebackStart >= writebackSize {
		platform.StartWriteback(w.file, w.writebackStart, writebackSize)
		w.writebackStart += writebackSize
	}
}

func (w *fileWriter) sync() error {
	if w.err != nil {
		return w.err
	}
	return platform.SyncData(w.file)
}

// close also deletes the file unless the index refers to it.
func (w *fileWriter) close(isListed bool) {
	if w.file == nil {
		return
	}
	_ = w.file.Close()
	if !isListed {
		_ = os.Remove(w.file.Name()) // otherwise the next Open deletes it
	}
}
