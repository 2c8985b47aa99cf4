package placement

import (
	"math"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// measurementWindow is the time over which a rate or a utilisation is averaged.
	measurementWindow = time.Second
	// A rate needs minMeasuredBytes, of fills that are too large to take only round trips.
	minMeasuredBytes, minMeasuredFillSize = 1 << 20, 256 << 10
	// linkRateTimeConstant is the time with transfers in progress over which a depot forgets its peak rate.
	linkRateTimeConstant = 10 * time.Minute
	// linkRateRetention is how long an idle depot reports its rate, which nothing corrects if the link changes.
	linkRateRetention    = time.Hour
	outboundTimeConstant = 20 * time.Second
	// The outbound queue may be this much longer than the inbound one, because it includes bytes that have yet to arrive.
	outboundQueueFactor = 1.5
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
	switch {
	case m.windowBytes < minMeasuredBytes:
		return m.peakRate
	case m.peakRate == 0:
		return float64(m.windowBytes) / max(m.windowTime, measurementWindow/10).Seconds()
	default:
		return max(m.peakRate, float64(m.windowBytes)/measurementWindow.Seconds())
	}
}

// LoadMeter is a depot's account of its fills. It is not safe for concurrent use.
type LoadMeter struct {
	received    RateMeter
	queuedBytes int64
	// writerRate shows the link's rate sooner than received, if that is the same in both directions.
	writerRate              int64
	outboundBytes           float64
	outboundAt, localFillAt time.Time

	waitCount     int
	waitsChangeAt time.Time
	utilization   float64 // a moving average of whether waitCount is positive
}

// NewLoadMeter returns the meter of an idle depot.
func NewLoadMeter() *LoadMeter {
	return &LoadMeter{received: RateMeter{TimeConstant: linkRateTimeConstant}}
}

// Fill describes a fill to a LoadMeter.
type Fill struct {
	Size                           int64
	IsLocal, IsRelay, IsBackground bool
	WriterRate                     int64
}

// RecordFill takes the changes in the bytes that fill expects, in those that it has received, and in the number of fills.
func (m *LoadMeter) RecordFill(now time.Time, fill Fill, queuedBytes, receivedBytes int64, fillCount int) {
	if fill.IsRelay && fillCount != 0 {
		m.addOutboundBytes(now, queuedBytes)
	}
	if fill.IsLocal {
		if m.localFillAt = now; fillCount > 0 {
			m.writerRate = fill.WriterRate
		}
		return
	}
	if fill.Size >= minMeasuredFillSize {
		m.received.Record(now, receivedBytes, fillCount)
	}
	if !fill.IsBackground {
		m.queuedBytes += queuedBytes
	}
}

// RecordSent takes bytes that the depot has sent to another site.
func (m *LoadMeter) RecordSent(now time.Time, byteCount int64) { m.addOutboundBytes(now, -byteCount) }

// addOutboundBytes also lets the sum decay, because an announced pull may never come.
func (m *LoadMeter) addOutboundBytes(now time.Time, byteCount int64) {
	decay := math.Exp(-now.Sub(m.outboundAt).Seconds() / outboundTimeConstant.Seconds())
	m.outboundBytes, m.outboundAt = max(0, decay*m.outboundBytes+float64(byteCount)), now
}

// AddWaits takes waits for the depot's disk or rate limit that have started or, if negative, ended.
func (m *LoadMeter) AddWaits(now time.Time, waitCount int) {
	decay := math.Exp(-2 * now.Sub(m.waitsChangeAt).Seconds() / measurementWindow.Seconds())
	m.utilization = decay*m.utilization + (1-decay)*float64(min(m.waitCount, 1))
	m.waitsChangeAt, m.waitCount = now, m.waitCount+waitCount
}

// GetLoad returns the depot's report.
func (m *LoadMeter) GetLoad(now time.Time) *pb.DepotLoad {
	m.AddWaits(now, 0)
	m.addOutboundBytes(now, 0)
	if now.Sub(m.received.updatedAt) > linkRateRetention {
		m.received.peakRate = 0
	}
	load := &pb.DepotLoad{
		QueuedBytes: m.queuedBytes, OutboundBytes: int64(m.outboundBytes), LinkRate: int64(m.received.GetRate()),
		Saturated: m.utilization > saturatedUtilization, HasWriter: now.Sub(m.localFillAt) < reportRetention,
	}
	if load.HasWriter {
		load.LinkRate = max(load.LinkRate, m.writerRate)
	}
	return load
}

// Admits reports whether the depot takes a fill with the given max_queued_bytes, which may be nil.
func (m *LoadMeter) Admits(now time.Time, fill Fill, maxQueuedBytes *int64) bool {
	load := m.GetLoad(now)
	return maxQueuedBytes == nil || !load.GetSaturated() && countQueuedBytes(load, fill.IsRelay) <= *maxQueuedBytes
}

// countQueuedBytes returns the longest queue that a new fill would have to pass.
func countQueuedBytes(load *pb.DepotLoad, isRelay bool) int64 {
	if isRelay {
		return max(load.GetQueuedBytes(), int64(float64(load.GetOutboundBytes())/outboundQueueFactor))
	}
	return load.GetQueuedBytes()
}
