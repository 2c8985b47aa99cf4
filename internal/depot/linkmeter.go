package depot

import (
	"math"
	"sync"
	"time"
)

const (
	// A store shows the rate of the site's link if its path and its body have these sizes. A smaller body takes mostly round trips.
	minMeteredRoundTrip = time.Millisecond
	minMeteredBodySize  = 256 << 10
	// linkRateWindow is the time with stores in progress over which a rate is averaged.
	linkRateWindow = 2 * time.Second
	// linkRateTimeConstant is the time with stores in progress over which a peak is forgotten.
	linkRateTimeConstant = time.Hour
)

// linkMeter finds the highest rate at which stores have arrived from a distance, which is a lower
// bound on the rate of the site's link. The zero value is ready to use, and it is safe for concurrent use.
type linkMeter struct {
	mutex       sync.Mutex
	storeCount  int
	updatedAt   time.Time
	windowTime  time.Duration
	windowBytes int
	peakRate    float64
}

// record adds received bytes, and stores that have started or, if negative, ended.
func (m *linkMeter) record(byteCount, storeCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.storeCount > 0 {
		m.windowTime += now.Sub(m.updatedAt)
	}
	m.updatedAt, m.storeCount, m.windowBytes = now, m.storeCount+storeCount, m.windowBytes+byteCount
	if seconds := m.windowTime.Seconds(); m.windowTime >= linkRateWindow {
		m.peakRate = max(float64(m.windowBytes)/seconds, m.peakRate*math.Exp(-seconds/linkRateTimeConstant.Seconds()))
		m.windowTime, m.windowBytes = 0, 0
	}
}

// getPeakRate returns bytes per second, or zero before the first window has ended.
func (m *linkMeter) getPeakRate() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(m.peakRate)
}
