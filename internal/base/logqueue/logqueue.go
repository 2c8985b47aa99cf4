// Package logqueue keeps a blocked log destination, such as a pipe that nobody reads, from blocking a node.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	writeTimeout   = 250 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer passes JSON lines to Destination, in order. Write waits for its line, so that none is lost at an exit. After
// writeTimeout, lines are only queued until the destination has caught up, and those beyond maxQueuedBytes are dropped and counted.
type Writer struct {
	Destination io.Writer

	mutex        sync.Mutex
	queued       bytes.Buffer
	droppedCount int
	// drained is nil unless drainQueue runs, and deadline is writeTimeout after its start.
	drained  chan struct{}
	deadline time.Time
}

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if w.queued.Len() < maxQueuedBytes {
		w.queued.Write(line)
	} else {
		w.droppedCount++
	}
	if w.drained == nil {
		w.drained, w.deadline = make(chan struct{}), time.Now().Add(writeTimeout)
		go w.drainQueue()
	}
	drained, deadline := w.drained, w.deadline
	w.mutex.Unlock()
	select {
	case <-drained:
	case <-time.After(time.Until(deadline)):
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
		_, _ = w.Destination.Write(lines) // there is nowhere to report a failure
	}
}

// takeLines ends the drain if it returns nothing.
func (w *Writer) takeLines() (lines []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.droppedCount > 0 {
		slog.New(slog.NewJSONHandler(&w.queued, nil)).Warn("log lines were dropped because the log was blocked", "line_count", w.droppedCount)
	}
	lines = w.queued.Bytes()
	w.queued, w.droppedCount = bytes.Buffer{}, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines
}
