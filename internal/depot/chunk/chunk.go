// Package chunk pools the buffers through which allocations are streamed.
package chunk

import (
	"bufio"
	"io"
	"sync"

	"github.com/suvela/depotfs/exnode"
)

// Size is the most data that is read, hashed and written in one step: large
// enough to amortise system calls, and small enough to stay in a core's cache.
const Size = 4 * exnode.BlockSize

// bufferSize leaves room for the framing around Size bytes of data.
const bufferSize = Size + 4<<10

var (
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, bufferSize) }}
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferSize) }}
)

// Reader is a pooled buffered reader whose data can be used without a copy.
type Reader struct{ *bufio.Reader }

// NewReader returns a Reader, which the caller must release.
func NewReader(source io.Reader) Reader {
	reader := readers.Get().(*bufio.Reader)
	reader.Reset(source)
	return Reader{reader}
}

// ReadBlocks consumes either all of the next remaining bytes or a whole number
// of blocks of them. The result is valid until the next read.
func (r Reader) ReadBlocks(remaining int64) ([]byte, error) {
	if _, err := r.Peek(int(min(remaining, exnode.BlockSize))); err != nil {
		return nil, err
	}
	data, _ := r.Peek(fitBlocks(remaining, r.Buffered()))
	_, err := r.Discard(len(data))
	return data, err
}

// Release returns the buffer to the pool.
func (r Reader) Release() {
	r.Reset(nil)
	readers.Put(r.Reader)
}

// Writer is a pooled buffered writer whose buffer can be filled without a copy.
type Writer struct{ *bufio.Writer }

// NewWriter returns a Writer, which the caller must release.
func NewWriter(destination io.Writer) Writer {
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(destination)
	return Writer{writer}
}

// ReserveBlocks returns buffer space for either all of the next remaining bytes
// or a whole number of blocks of them. The caller fills it and passes it to Write.
func (w Writer) ReserveBlocks(remaining int64) ([]byte, error) {
	if int64(w.Available()) < min(remaining, exnode.BlockSize) {
		if err := w.Flush(); err != nil {
			return nil, err
		}
	}
	return w.AvailableBuffer()[:fitBlocks(remaining, w.Available())], nil
}

// Release returns the buffer to the pool without flushing it.
func (w Writer) Release() {
	w.Reset(nil)
	writers.Put(w.Writer)
}

func fitBlocks(remaining int64, limit int) int {
	if remaining <= int64(limit) {
		return int(remaining)
	}
	return limit - limit%exnode.BlockSize
}
