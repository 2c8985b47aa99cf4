package link

import (
	"math"
	"time"
)

// A meter averages over meterTimeConstant, and forgets its highest average over peakTimeConstant.
const meterTimeConstant, peakTimeConstant = 2 * time.Second, time.Minute

// meter measures a set of streams. Its sums decay only while a stream runs, so an idle site keeps its figures.
type meter struct {
	streamCount int
	updatedAt   time.Time
	// Exponentially decaying sums.
	byteCount, streamSeconds, activeSeconds float64
	peakGoodput                             float64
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
		m.peakGoodput *= math.Exp(-seconds / peakTimeConstant.Seconds())
		if m.activeSeconds > meterTimeConstant.Seconds()/2 { // a shorter average shows bursts
			m.peakGoodput = max(m.peakGoodput, m.getGoodput())
		}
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

// getGoodput returns the bytes per second of all streams together.
func (m *meter) getGoodput() float64 { return m.byteCount / max(m.activeSeconds, 1e-6) }

// getPeakGoodput returns the highest recent value of getGoodput.
func (m *meter) getPeakGoodput() float64 { return max(m.peakGoodput, m.getGoodput()) }
