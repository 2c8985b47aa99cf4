package link

import (
	"math"
	"time"
)

// A meter averages over meterTimeConstant.
const meterTimeConstant = 2 * time.Second

// meter measures a set of streams. Its sums decay only while a stream runs, so an idle site keeps its figures.
type meter struct {
	streamCount int
	updatedAt   time.Time
	// Exponentially decaying sums.
	byteCount, streamSeconds, activeSeconds float64
	// Sums since the meter was created.
	totalBytes                             int64
	totalStreamSeconds, totalActiveSeconds float64
}

func (m *meter) advanceTime(now time.Time) {
	if m.streamCount > 0 {
		seconds := now.Sub(m.updatedAt).Seconds()
		decay := math.Exp(-seconds / meterTimeConstant.Seconds())
		weight := (1 - decay) * meterTimeConstant.Seconds()
		m.byteCount, m.activeSeconds = m.byteCount*decay, m.activeSeconds*decay+weight
		m.streamSeconds = m.streamSeconds*decay + weight*float64(m.streamCount)
		m.totalStreamSeconds += seconds * float64(m.streamCount)
		m.totalActiveSeconds += seconds
		m.updatedAt = now
	}
}

// record adds delivered bytes, and streams that have started or, if negative, ended.
func (m *meter) record(now time.Time, byteCount int64, streamCount int) {
	m.advanceTime(now)
	m.byteCount += float64(byteCount)
	m.totalBytes += byteCount
	m.streamCount += streamCount
	m.updatedAt = now
}

// getStreamRate returns the mean bytes per second of one stream, its waits included.
func (m *meter) getStreamRate() float64 { return m.byteCount / max(m.streamSeconds, 1e-6) }

// getCurrentStreamRate is zero if no stream has run lately.
func (m *meter) getCurrentStreamRate() float64 {
	if time.Since(m.updatedAt) > meterTimeConstant {
		return 0
	}
	return m.getStreamRate()
}

// predictStreamRate returns what one more stream would get. If there are fewer than before, they may share the same goodput.
func (m *meter) predictStreamRate() float64 {
	return max(m.getStreamRate(), m.getGoodput()/float64(m.streamCount+1))
}

// getGoodput returns the bytes per second of all streams together, while any runs.
func (m *meter) getGoodput() float64 { return m.byteCount / max(m.activeSeconds, 1e-6) }
