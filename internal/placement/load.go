package placement

import (
	"math"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// measurementWindow is the time over which a rate or a utilisation is averaged.
	measurementWindow = 500 * time.Millisecond
	// minMeasuredBytes keeps transfers that take mostly round trips from counting as a rate.
	minMeasuredBytes = 1 << 20
	// linkRateTimeConstant is the time with transfers in progress over which a depot forgets its peak rate.
	linkRateTimeConstant = 10 * time.Minute
	// A depot is saturated if it waits for its disk or its rate limit for this share of the time.
	saturatedUtilization = 0.9
	// reportRetention is how long a sign of a writer or of saturation stands.
	reportRetention = 3 * time.Second
)

// RateMeter finds the recent peak rate of a set of transfers. Time counts only while there is one.
// It is not safe for concurrent use.
type RateMeter struct {
	// TimeConstant is the time over which a peak is forgotten.
	TimeConstant time.Duration

	transferCount int
	updatedAt     time.Time
	windowTime    time.Duration
	windowBytes   int64
	peakRate      float64
}

// Record adds bytes that have moved, and transfers that have started or, if negative, ended.
func (m *RateMeter) Record(now time.Time, byteCount int64, transferCount int) {
	if m.transferCount > 0 {
		m.windowTime += now.Sub(m.updatedAt)
	}
	m.updatedAt, m.transferCount, m.windowBytes = now, m.transferCount+transferCount, m.windowBytes+byteCount
	if seconds := m.windowTime.Seconds(); m.windowTime >= measurementWindow && m.windowBytes >= minMeasuredBytes {
		m.peakRate = max(float64(m.windowBytes)/seconds, m.peakRate*math.Exp(-seconds/m.TimeConstant.Seconds()))
		m.windowTime, m.windowBytes = 0, 0
	}
}

// GetRate returns bytes per second, or zero if too few bytes have moved.
func (m *RateMeter) GetRate() float64 {
	if m.peakRate == 0 && m.windowBytes >= minMeasuredBytes {
		return float64(m.windowBytes) / max(m.windowTime, time.Millisecond).Seconds()
	}
	return m.peakRate
}

// LoadMeter is a depot's account of its fills. It is not safe for concurrent use.
type LoadMeter struct {
	link        RateMeter
	queuedBytes int64
	localFillAt time.Time

	waitCount     int
	waitsChangeAt time.Time
	utilization   float64 // a moving average of whether waitCount is positive
}

// NewLoadMeter returns the meter of an idle depot.
func NewLoadMeter() *LoadMeter {
	return &LoadMeter{link: RateMeter{TimeConstant: linkRateTimeConstant}}
}

// AddQueuedBytes takes bytes that are expected from other sites or, if negative, no longer are.
func (m *LoadMeter) AddQueuedBytes(byteCount int64) { m.queuedBytes += byteCount }

// RecordTransfer is [RateMeter.Record] for a transfer of transferSize bytes from another site.
func (m *LoadMeter) RecordTransfer(now time.Time, transferSize, byteCount int64, transferCount int) {
	if transferSize >= minMeasuredBytes {
		m.link.Record(now, byteCount, transferCount)
	}
}

// RecordLocalFill notes that a client at the depot's site is uploading.
func (m *LoadMeter) RecordLocalFill(now time.Time) { m.localFillAt = now }

// AddWaits takes waits for the depot's disk or rate limit that have started or, if negative, ended.
func (m *LoadMeter) AddWaits(now time.Time, waitCount int) {
	decay := math.Exp(-now.Sub(m.waitsChangeAt).Seconds() / measurementWindow.Seconds())
	m.utilization = decay*m.utilization + (1-decay)*float64(min(m.waitCount, 1))
	m.waitsChangeAt, m.waitCount = now, m.waitCount+waitCount
}

// GetLoad returns the depot's report.
func (m *LoadMeter) GetLoad(now time.Time) *pb.DepotLoad {
	m.AddWaits(now, 0)
	return &pb.DepotLoad{
		QueuedBytes: m.queuedBytes, LinkRate: int64(m.link.GetRate()),
		Saturated: m.utilization > saturatedUtilization, HasWriter: now.Sub(m.localFillAt) < reportRetention,
	}
}

// Admits reports whether the depot takes a fill with the given max_queued_bytes, which may be nil.
func (m *LoadMeter) Admits(now time.Time, maxQueuedBytes *int64) bool {
	return maxQueuedBytes == nil || m.queuedBytes <= *maxQueuedBytes && !m.GetLoad(now).GetSaturated()
}
