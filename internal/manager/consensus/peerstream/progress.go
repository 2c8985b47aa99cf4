package peerstream

import (
	"io"
	"strconv"
	"sync/atomic"
)

// A path that drops only large packets passes keepalives but no data. The counts of sent
// and received bytes tell that from a slow path, and from a receiver that is too busy to read.

// unreportedCount stands for the count of a receiver that is not waiting for data.
const unreportedCount int64 = -1

// monitoredReader is the receiver's end of a stream.
type monitoredReader struct {
	io.Reader
	receivedBytes atomic.Int64
	isWaiting     atomic.Bool
}

func (r *monitoredReader) Read(buffer []byte) (int, error) {
	r.isWaiting.Store(true)
	defer r.isWaiting.Store(false)
	count, err := r.Reader.Read(buffer)
	r.receivedBytes.Add(int64(count))
	return count, err
}

func (r *monitoredReader) encodeKeepalive() (keepalive []byte) {
	if r.isWaiting.Load() {
		keepalive = strconv.AppendInt(keepalive, r.receivedBytes.Load(), 10)
	}
	return append(keepalive, keepaliveByte)
}

// monitoredWriter is the sender's end of a stream.
type monitoredWriter struct {
	io.Writer
	sentBytes     atomic.Int64
	receivedBytes int64 // in the last keepalive
}

func (w *monitoredWriter) Write(data []byte) (int, error) {
	w.sentBytes.Add(int64(len(data)))
	return w.Writer.Write(data)
}

func (w *monitoredWriter) recordKeepalive(receivedBytes int64) (isStalled bool) {
	isStalled = receivedBytes != unreportedCount && receivedBytes == w.receivedBytes && receivedBytes < w.sentBytes.Load()
	w.receivedBytes = receivedBytes
	return isStalled
}
