package diskqueue

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/units"
)

const (
	// windowTime is the time in which the disk completes the outstanding steps. A small read or a sync may wait that long.
	windowTime = 30 * time.Millisecond
	// maxWindow saturates any disk, and bounds the effect of a rate that is overestimated.
	minWindow, maxWindow = 384 << 10, 256 << 20
	// stepsPerWindow keeps the disk busy while the end of a step is noticed.
	stepsPerWindow = 3
	// initialRate is that of a hard disk, and minFastRate is above that of any. Both are in cost per second.
	initialRate, minFastRate = 200e6, 350e6
	// averagingTime is the busy time after which a sample has lost 63% of its weight.
	averagingTime = time.Second
	// stallTimeout is how long a disk may complete no step before a wait for it stops counting as progress.
	stallTimeout = 10 * time.Second
)

// meter measures a disk's rate while at least one step runs. The zero value is ready to use, and is safe for concurrent use.
type meter struct {
	mutex        sync.Mutex
	runningCount int
	// sampleStartedAt is when the last step ended, or the disk became busy.
	sampleStartedAt time.Time
	// newestEndedStart is the latest start of a step that the disk has completed.
	newestEndedStart time.Time
	cost, bytes      decayingRate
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

func (m *meter) recordEnd(startedAt time.Time, byteCount, cost int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningCount--; cost == 0 {
		return
	}
	if startedAt.After(m.newestEndedStart) {
		m.newestEndedStart = startedAt
	}
	duration := time.Since(m.sampleStartedAt)
	m.sampleStartedAt = time.Now()
	m.bytes.addSample(byteCount, duration)
	m.cost.addSample(cost, min(duration, averagingTime)) // short steps would not shorten a pause of the disk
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

// getWindow returns the limit on the sum of the outstanding steps' costs.
func (m *meter) getWindow() int64 {
	return int64(min(max(m.getCostRate()*windowTime.Seconds(), minWindow), maxWindow))
}

func (m *meter) getStepBytes() int64 {
	return units.RoundDownToPowerOfTwo(m.getWindow() / stepsPerWindow)
}

func (m *meter) isAdvancing() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.runningCount == 0 || time.Since(m.sampleStartedAt) < stallTimeout
}

func (m *meter) getNewestEndedStart() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.newestEndedStart
}

// isOvertaken reports whether the running steps had been without progress for stallTimeout when a step that has
// since ended started, at endedStart. A disk that is only slow completes its steps roughly in order.
func (m *meter) isOvertaken(endedStart time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.runningCount > 0 && endedStart.Sub(m.sampleStartedAt) > stallTimeout
}
