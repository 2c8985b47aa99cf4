package upload

import (
	"cmp"
	"context"
	"crypto/md5"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// S3 clients compare files by MD5, which cannot be computed in parallel. An upload records it if that takes no time. Otherwise
// the gateway has to read the file once more, if an S3 client ever asks (journal/md5-on-demand.md).

const (
	// maxMD5WaitBytes is the most that an upload waits to have hashed, so a file of that size always gets an MD5.
	maxMD5WaitBytes = 8 << 20
	// maxMD5LagBytes is how far an MD5 may trail its upload. Beyond it, the page cache may no longer have the bytes.
	maxMD5LagBytes = 256 << 20
	// The MD5s of larger files are given up while those are uploaded faster than maxMD5Rate, which is a little less than
	// one core hashes. They would double the CPU time of such an upload, and few would be finished.
	maxMD5Rate, maxMD5BurstBytes = 500e6, 128 << 20
	md5PauseTime                 = time.Second
	maxLargeMD5Cores             = 2
)

// md5Budget limits the CPU time of the MD5s of large files. It is safe for concurrent use.
type md5Budget struct {
	uploadRate  *rate.Limiter
	pausedUntil atomic.Pointer[time.Time]
	cores       chan struct{}
}

func newMD5Budget() *md5Budget {
	return &md5Budget{uploadRate: rate.NewLimiter(maxMD5Rate, maxMD5BurstBytes), cores: make(chan struct{}, maxLargeMD5Cores)}
}

// recordUpload counts bytes that have reached their depots.
func (b *md5Budget) recordUpload(byteCount int64) {
	if now := time.Now(); !b.uploadRate.AllowN(now, int(byteCount)) {
		b.pausedUntil.Store(new(now.Add(md5PauseTime)))
	}
}

func (b *md5Budget) isPaused() bool {
	pausedUntil := b.pausedUntil.Load()
	return pausedUntil != nil && time.Now().Before(*pausedUntil)
}

// md5Segment supplies the bytes from the end of the previous segment up to end.
type md5Segment struct {
	data io.ReaderAt
	end  int64
}

// backgroundMD5 hashes a file or stream beside its upload, and gives up rather than delay it. It is safe for concurrent use.
type backgroundMD5 struct {
	budget    *md5Budget
	isGivenUp atomic.Bool
	// hashedBytes changes only under hashMutex.
	hashedBytes atomic.Int64

	mutex     sync.Mutex // guards the two fields below
	segments  []md5Segment
	isRunning bool

	hashMutex sync.Mutex // held while a chunk is read and hashed
	sum       hash.Hash
}

func newBackgroundMD5(budget *md5Budget) *backgroundMD5 {
	return &backgroundMD5{budget: budget, sum: md5.New()}
}

// extendInput lets the hash read data up to end. It does not block.
func (m *backgroundMD5) extendInput(data io.ReaderAt, end int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isGivenUp.Load() {
		return
	} else if last := len(m.segments) - 1; last >= 0 && m.segments[last].data == data {
		m.segments[last].end = max(m.segments[last].end, end)
	} else {
		m.segments = append(m.segments, md5Segment{data, end})
	}
	if !m.isRunning {
		m.isRunning = true
		go m.hashSegments()
	}
}

// getSegment returns the segment with the next byte to hash. If there is none and endsRun is set, the next input starts a goroutine.
func (m *backgroundMD5) getSegment(endsRun bool) (_ md5Segment, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ; len(m.segments) > 0; m.segments = m.segments[1:] {
		if m.segments[0].end > m.hashedBytes.Load() && !m.isGivenUp.Load() {
			return m.segments[0], true
		}
	}
	m.isRunning = m.isRunning && !endsRun
	return md5Segment{}, false
}

func (m *backgroundMD5) hashSegments() {
	for {
		segment, isFound := m.getSegment(true)
		switch {
		case !isFound:
			return
		case segment.end <= maxMD5WaitBytes:
			m.hashChunk()
		case m.budget.isPaused():
			m.giveUp()
		default:
			m.budget.cores <- struct{}{}
			m.hashChunk()
			<-m.budget.cores
		}
	}
}

// hashChunk reports false if there was nothing to hash. It gives up at a failed read, which the upload meets too.
func (m *backgroundMD5) hashChunk() bool {
	m.hashMutex.Lock()
	defer m.hashMutex.Unlock()
	segment, isFound := m.getSegment(false)
	if !isFound {
		return false
	}
	buffer, _ := hashBuffers.Get().(*hashBuffer)
	defer hashBuffers.Put(buffer)
	offset := m.hashedBytes.Load()
	chunk := buffer[:min(segment.end-offset, int64(len(buffer)))]
	if byteCount, _ := segment.data.ReadAt(chunk, offset); byteCount < len(chunk) {
		m.isGivenUp.Store(true)
		return false
	}
	m.sum.Write(chunk)
	m.hashedBytes.Add(int64(len(chunk)))
	return true
}

// giveUp returns once the input is no longer read.
func (m *backgroundMD5) giveUp() {
	m.hashMutex.Lock()
	defer m.hashMutex.Unlock()
	m.isGivenUp.Store(true)
}

// limitLag gives up if more than maxLagBytes before end have not been hashed.
func (m *backgroundMD5) limitLag(end, maxLagBytes int64) {
	if end-m.hashedBytes.Load() > maxLagBytes {
		m.giveUp()
	}
}

// releaseInput returns once the input before end is no longer read, because it is hashed or that would take too long.
func (m *backgroundMD5) releaseInput(end int64) {
	m.limitLag(end, maxMD5WaitBytes)
	for m.hashedBytes.Load() < end && m.hashChunk() { //nolint:revive // the condition does the work
	}
}

// finishChecksums returns nil if the MD5 of the input, which has size bytes, was given up.
func (m *backgroundMD5) finishChecksums(size int64) *pb.Checksums {
	if m.releaseInput(size); m.hashedBytes.Load() < size {
		return nil
	}
	m.hashMutex.Lock()
	defer m.hashMutex.Unlock()
	return &pb.Checksums{Md5: m.sum.Sum(nil)}
}

// computeSmallMD5 reads data at once. It returns nil if size exceeds maxMD5WaitBytes.
func computeSmallMD5(data io.ReaderAt, size int64) (*pb.Checksums, error) {
	if size > maxMD5WaitBytes {
		return nil, nil
	}
	return (&inlineMD5{data: data, sum: md5.New()}).finishChecksums(size)
}

// inlineMD5 hashes a small file as the upload reads it, which spares a second read. data must fail once it has changed.
type inlineMD5 struct {
	data io.ReaderAt

	mutex       sync.Mutex
	sum         hash.Hash
	hashedBytes int64
}

func (m *inlineMD5) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := m.data.ReadAt(buffer, offset)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if offset == m.hashedBytes {
		m.sum.Write(buffer[:byteCount])
		m.hashedBytes += int64(byteCount)
	}
	return byteCount, err
}

// finishChecksums reads the bytes up to size that the upload has skipped, or has read out of order.
func (m *inlineMD5) finishChecksums(size int64) (*pb.Checksums, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hashedBytes < size {
		_ = getHashSlots().Acquire(context.Background(), 1) // that context never ends
		defer getHashSlots().Release(1)
		buffer, _ := hashBuffers.Get().(*hashBuffer)
		defer hashBuffers.Put(buffer)
		byteCount, err := io.CopyBuffer(m.sum, io.NewSectionReader(m.data, m.hashedBytes, size-m.hashedBytes), buffer[:])
		if m.hashedBytes += byteCount; m.hashedBytes < size {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return &pb.Checksums{Md5: m.sum.Sum(nil)}, nil
}
