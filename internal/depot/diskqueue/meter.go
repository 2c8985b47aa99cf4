package diskqueue

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/units"
)

const (
	// targetLatency is the time in which the disk completes the running turns. A small read or a sync may wait that long.
	targetLatency = 250 * time.Millisecond
	// maxCapacity saturates any disk, and bounds the effect of a rate that is overestimated.
	maxCapacity = 256 << 20
	// A turn has the bytes of targetLatency, within these limits. A hard disk spends a ninth of the longest one on its seek.
	minTurnBytes, maxTurnBytes = 1 << 20, 16 << 20
	// initialRate is that of a hard disk, and minFastRate is above that of any. Both are in cost per second.
	initialRate, minFastRate = 200e6, 500e6
	// averagingTime is the busy time after which a sample has lost 63% of its weight.
	averagingTime = time.Second
	// stallTimeout is how long a disk may complete no turn before a wait for it stops counting as progress.
	stallTimeout = 10 * time.Second
)

// meter measures a disk's rate while at least one turn runs. The zero value is ready to use, and is safe for concurrent use.
type meter struct {
	mutex        sync.Mutex
	runningCount int
	// sampleStartedAt is when the last turn ended, or the disk became busy.
	sampleStartedAt time.Time
	cost, bytes     decayingRate
}

// decayingRate is the quotient of two sums whose terms decay exponentially.
type decayingRate struct{ amount, seconds float64 }

func (r *decayingRate) addSample(amount int64, duration time.Duration) {
	decay := math.Exp(-duration.Seconds() / averagingTime.Seconds())
	r.amount, r.seconds = r.amount*decay+float64(amount), r.seconds*decay+duration.Seconds()
}

func (r *decayingRate) getRate() float64 {
	return r.amount / max(r.seconds, time.Microsecond.Seconds())
}

func (m *meter) recordStart() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningCount++; m.runningCount == 1 {
		m.sampleStartedAt = time.Now()
	}
}

func (m *meter) recordEnd(completed turn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningCount--; len(completed) == 0 {
		return
	}
	duration := time.Since(m.sampleStartedAt)
	m.sampleStartedAt = time.Now()
	m.bytes.addSample(completed.countBytes(), duration)
	m.cost.addSample(completed.computeCost(), min(duration, averagingTime)) // short turns would not shorten a pause of the disk
}

func (m *meter) getCostRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.cost.getRate(), initialRate)
}

func (m *meter) getByteRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.bytes.getRate()
}

// getCapacity returns the limit on the sum of the running turns' costs.
func (m *meter) getCapacity() int64 {
	return int64(min(m.getCostRate()*targetLatency.Seconds(), maxCapacity))
}

func (m *meter) getTurnBytes() int64 {
	return units.RoundDownToPowerOfTwo(min(max(m.getCapacity(), minTurnBytes), maxTurnBytes))
}

func (m *meter) isAdvancing() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.runningCount == 0 || time.Since(m.sampleStartedAt) < stallTimeout
}
