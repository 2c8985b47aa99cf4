package upload

import (
	"context"
	"io"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/units"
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

// minScarceBufferSize is the shortest buffer, and so the shortest extent, that a lack of memory causes.
const minScarceBufferSize = 1 << 20

// Streams may buffer their goodput for uploadTimeFactor times the fastest upload of a buffer, up to maxBufferedTime. A typical
// upload would be no measure, because it waits behind the other buffers.
const uploadTimeFactor, maxBufferedTime = 6, 8 * time.Second

// bufferQuota is one stream's share of the process's memory. A stream may always
// have one buffer, so streams with stalled inputs cannot block the others.
type bufferQuota struct {
	memory *budget.Memory
	// released has a value if a buffer has been released since the last wait.
	released     chan struct{}
	mutex        sync.Mutex
	chargedBytes int64
	// minUploadTime is the least time that a full buffer has taken to be stored and registered.
	minUploadTime time.Duration
}

func newBufferQuota(memory *budget.Memory) *bufferQuota {
	return &bufferQuota{memory: memory, released: make(chan struct{}, 1), minUploadTime: maxBufferedTime}
}

// getMaxBufferSize returns a power of two that the stream's share has room for, unless memory is very scarce.
func (q *bufferQuota) getMaxBufferSize() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return units.RoundDownToPowerOfTwo(max(q.chargedBytes+q.memory.GetAllowance(q.chargedBytes), minScarceBufferSize))
}

// acquire waits until the stream may fill a buffer of size bytes.
func (q *bufferQuota) acquire(ctx context.Context, size int64) (release func(), err error) {
	for !q.tryAcquire(size) {
		select {
		case <-q.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return func() { q.release(size) }, nil
}

func (q *bufferQuota) tryAcquire(size int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.chargedBytes > 0 && q.memory.GetAllowance(q.chargedBytes) < size {
		return false
	}
	q.chargedBytes += size
	q.memory.Charge(size)
	return true
}

func (q *bufferQuota) release(size int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size = min(size, q.chargedBytes)
	q.chargedBytes -= size
	q.memory.Release(size)
	wait.Notify(q.released)
}

// estimateDemand returns the memory that streams need for goodput bytes per second, now that one more buffer was uploaded in uploadTime.
func (q *bufferQuota) estimateDemand(uploadTime time.Duration, goodput float64) int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.minUploadTime = min(q.minUploadTime, uploadTime)
	return int64(goodput * min(uploadTimeFactor*q.minUploadTime, maxBufferedTime).Seconds())
}

// close returns the quota of the buffers that were not released.
func (q *bufferQuota) close() { q.release(math.MaxInt64) }
