package upload

import (
	"context"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const pageSize = exnode.BlockSize

var pagePool = sync.Pool{New: func() any { return new([pageSize]byte) }}

// streamBuffer holds one range of a stream. It grows by pooled pages, so a short stream takes little memory.
type streamBuffer struct {
	byteRange
	pages []*[pageSize]byte
}

// readBuffer reads up to limit bytes of input, whose next byte is at offset start of the stream.
// Only io.EOF ends a stream: io.ErrUnexpectedEOF, as from a truncated HTTP body, is an error.
func readBuffer(input io.Reader, start, limit int64) (buffer *streamBuffer, isLast bool, err error) {
	buffer = &streamBuffer{byteRange: byteRange{start, start}}
	for length := int64(0); length < limit; length = buffer.end - start {
		if length == int64(len(buffer.pages))*pageSize {
			buffer.pages = append(buffer.pages, pagePool.Get().(*[pageSize]byte))
		}
		space := buffer.pages[length/pageSize][length%pageSize:]
		byteCount, err := input.Read(space[:min(int64(len(space)), limit-length)])
		buffer.end += int64(byteCount)
		if err == io.EOF {
			return buffer, true, nil
		} else if err != nil {
			return nil, false, err
		}
	}
	return buffer, false, nil
}

// ReadAt takes an offset in the stream, which must not precede the buffer.
func (b *streamBuffer) ReadAt(destination []byte, offset int64) (byteCount int, err error) {
	if available := max(0, b.end-offset); int64(len(destination)) > available {
		destination, err = destination[:available], io.EOF
	}
	for byteCount < len(destination) {
		position := offset - b.start + int64(byteCount)
		byteCount += copy(destination[byteCount:], b.pages[position/pageSize][position%pageSize:])
	}
	return byteCount, err
}

// release recycles the pages. After a failure a transfer may still read them, so they are left to the garbage collector.
func (b *streamBuffer) release() {
	for _, page := range b.pages {
		pagePool.Put(page)
	}
	b.pages = nil
}

// sharedBufferBytes is the memory that all streams of a client share, beyond one buffer each.
const sharedBufferBytes = 192 << 20

// bufferQuota limits the memory of one stream. Its first buffer is outside the shared budget, so
// streams with stalled inputs cannot block the others.
type bufferQuota struct {
	shared *semaphore.Weighted
	// released has a value if a buffer has been released since the last wait.
	released chan struct{}

	mutex        sync.Mutex
	sharedBytes  int64
	hasOwnBuffer bool
}

func newBufferQuota(shared *semaphore.Weighted) *bufferQuota {
	return &bufferQuota{shared: shared, released: make(chan struct{}, 1)}
}

// acquire waits until the stream may fill a buffer of size bytes.
func (q *bufferQuota) acquire(ctx context.Context, size int64) (release func(), err error) {
	for {
		if sharedBytes, ok := q.tryAcquire(size); ok {
			return func() { q.release(sharedBytes) }, nil
		}
		select {
		case <-q.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (q *bufferQuota) tryAcquire(size int64) (sharedBytes int64, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case !q.hasOwnBuffer:
		q.hasOwnBuffer = true
		return 0, true
	case q.shared.TryAcquire(size):
		q.sharedBytes += size
		return size, true
	default:
		return 0, false
	}
}

func (q *bufferQuota) release(sharedBytes int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.shared.Release(sharedBytes)
	q.sharedBytes -= sharedBytes
	q.hasOwnBuffer = q.hasOwnBuffer && sharedBytes > 0
	wait.Notify(q.released)
}

// close returns the quota of the buffers that were not released. No release may follow.
func (q *bufferQuota) close() { q.shared.Release(q.sharedBytes) }
