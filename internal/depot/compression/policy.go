package compression

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/internal/base/platform"

	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// minRoundTrip separates wide-area paths from those within a machine or a site.
	minRoundTrip = time.Millisecond
	// compressorRate is about what one core compresses, in bytes per second.
	compressorRate = 120e6
	// minBodySize is the size up to which a body fits in TCP's initial window.
	minBodySize = 12 << 10
	// After a frame has shrunk, bodies are encoded for gainMemory even if their first bytes look random.
	gainMemory = 10 * time.Second

	loadInterval = 100 * time.Millisecond
	// The CPU is the limit if the process uses more than maxProcessLoad of its cores, or spends more than
	// maxCodecLoad of their elapsed time on frames. The latter shows that other processes take the cores.
	maxProcessLoad, maxCodecLoad = 0.85, 0.6
	// The skipped share of the work falls by shareStep in each interval in which the CPU is not the limit.
	shareStep = 0.05
)

// Policy decides what to compress. The zero value is ready to use, and it is safe for concurrent use.
type Policy struct {
	lastGain  atomic.Pointer[time.Time]
	codecTime atomic.Int64 // a time.Duration, since measuredAt

	mutex        sync.Mutex
	measuredAt   time.Time
	processTime  time.Duration // at measuredAt
	skippedShare float64
}

// MayEncode reports whether a body could gain from the coding, before any of its bytes are known.
func MayEncode(path transport.Path, bodySize int64) bool {
	return bodySize > minBodySize && (path.RoundTrip == 0 || path.RoundTrip >= minRoundTrip)
}

func isSlowerThanCompressor(path transport.Path) bool { return path.WindowRate < compressorRate }

// ShouldEncode reports whether to use the coding for a body that starts with firstBytes. Transfers
// of data that never shrinks thus keep the plain body, and do not even pay for copying it into frames.
func (p *Policy) ShouldEncode(firstBytes []byte) bool {
	lastGain := p.lastGain.Load()
	return lastGain != nil && time.Since(*lastGain) < gainMemory || isLikelyCompressible(firstBytes)
}

// HasSpareCPU reports whether to compress one frame, or to ask for one compressed response.
// It admits the share of such work at which the process stays just below the limit of its CPU.
func (p *Policy) HasSpareCPU() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := time.Since(p.measuredAt); elapsed >= loadInterval {
		processTime, capacity := platform.GetProcessTime(), elapsed.Seconds()*float64(runtime.GOMAXPROCS(0))
		processLoad, codecLoad := (processTime-p.processTime).Seconds()/capacity, time.Duration(p.codecTime.Swap(0)).Seconds()/capacity
		p.skippedShare = adjustSkippedShare(p.skippedShare, elapsed, processLoad, codecLoad)
		p.measuredAt, p.processTime = time.Now(), processTime
	}
	return rand.Float64() >= p.skippedShare
}

// adjustSkippedShare decreases the admitted share multiplicatively, and increases it additively.
func adjustSkippedShare(skippedShare float64, elapsed time.Duration, processLoad, codecLoad float64) float64 {
	if processLoad > maxProcessLoad || codecLoad > maxCodecLoad {
		return 1 - (1-skippedShare)*2/3
	}
	return max(0, skippedShare-shareStep*float64(elapsed/loadInterval))
}

func (p *Policy) recordGain() { p.lastGain.Store(new(time.Now())) }

func (p *Policy) recordWorkSince(startedAt time.Time) { p.codecTime.Add(int64(time.Since(startedAt))) }
