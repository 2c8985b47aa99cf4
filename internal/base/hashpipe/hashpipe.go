// Package hashpipe computes serial hashes on other cores, so that a stream is as fast as its slowest hash.
package hashpipe

import (
	"hash"
	"sync"
)

// maxQueuedBuffers keeps a hash busy while the writer wakes up.
const maxQueuedBuffers = 8

type buffer [256 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// queuedBuffer is a full buffer. Each hash closes the channel at its index when it has read it.
type queuedBuffer struct {
	*buffer
	done []chan struct{}
}

// Writer writes to several hashes, each on a core of its own. It is not safe for concurrent use, and needs no closing.
type Writer struct {
	// Hashes may be used or changed only before the first Write, and after Flush.
	Hashes []hash.Hash

	filling *buffer
	length  int // of the bytes in filling
	queue   []queuedBuffer
}

// Write copies data, and never fails.
func (w *Writer) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if w.filling == nil {
			w.shortenQueue(maxQueuedBuffers - 1)
			w.filling, _ = buffers.Get().(*buffer)
		}
		byteCount := copy(w.filling[w.length:], remaining)
		if remaining, w.length = remaining[byteCount:], w.length+byteCount; w.length == len(w.filling) {
			w.queueBuffer()
		}
	}
	return len(data), nil
}

func (w *Writer) queueBuffer() {
	queued, earlier := queuedBuffer{w.filling, make([]chan struct{}, len(w.Hashes))}, w.queue
	for index, sum := range w.Hashes {
		queued.done[index] = make(chan struct{})
		go func() {
			if len(earlier) > 0 {
				<-earlier[len(earlier)-1].done[index]
			}
			sum.Write(queued.buffer[:])
			close(queued.done[index])
		}()
	}
	w.queue, w.filling, w.length = append(w.queue, queued), nil, 0
}

func (w *Writer) shortenQueue(maxLength int) {
	for ; len(w.queue) > maxLength; w.queue = w.queue[1:] {
		for _, done := range w.queue[0].done {
			<-done
		}
		buffers.Put(w.queue[0].buffer)
	}
}

// Flush returns once the hashes have all that was written.
func (w *Writer) Flush() {
	if w.shortenQueue(0); w.filling != nil {
		for _, sum := range w.Hashes {
			sum.Write(w.filling[:w.length])
		}
		buffers.Put(w.filling)
		w.filling, w.length = nil, 0
	}
}
