package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// measurementWindow is the time over which a rate or a utilisation is averaged.
	measurementWindow = time.Second
	// MinMeasuredSize is the least size of a fill that takes more than round trips.
	MinMeasuredSize = 256 << 10
	// A rate needs minMeasuredBytes, of such fills.
	minMeasuredBytes = 1 << 20
	// linkRateTimeConstant is the time with transfers in progress over which a depot forgets its peak rate.
	linkRateTimeConstant = 10 * time.Minute
	// maxRateRetention bounds [RateMeter.getRetention].
	maxRateRetention     = time.Hour
	outboundTimeConstant = 20 * time.Second
	// The outbound queue may be this much longer than the inbound one, because it includes bytes that have yet to arrive.
	outboundQueueFactor = 1.5
	// A depot is saturated if it waits for its disk or its rate limit for this share of the time.
	saturatedUtilization = 0.9
	// A disk's rate is averaged over diskTimeConstant of its busy time.
	// It is forgotten after diskRateRetention of idle time, so that a slow disk is tried again.
	diskTimeConstant, diskRateRetention = 5 * time.Second, 30 * time.Second
	// A commit counts as at least minCommitBytes, which a disk writes in the time of a sync.
	minCommitBytes = 1 << 20
	// maxUnsealedCredit bounds the unsealed bytes that a disk is assumed to be working on.
	maxUnsealedCredit = 16 << 20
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
	measuredTime  time.Duration // the sum of the windows that have ended
}

// Record adds bytes that have moved, and transfers that have started or, if negative, ended.
func (m *RateMeter) Record(now time.Time, byteCount int64, transferCount int) {
	if m.transferCount > 0 {
		m.windowTime += now.Sub(m.updatedAt)
	}
	m.updatedAt, m.transferCount, m.windowBytes = now, m.transferCount+transferCount, m.windowBytes+byteCount
	if seconds := m.windowTime.Seconds(); m.windowTime >= measurementWindow && m.windowBytes >= minMeasuredBytes {
		m.peakRate = max(float64(m.windowBytes)/seconds, m.peakRate*math.Exp(-seconds/m.TimeConstant.Seconds()))
		m.measuredTime, m.windowTime, m.windowBytes = m.measuredTime+m.windowTime, 0, 0
	}
}

// getRetention returns how long the rate stands while no transfer runs: the square of the seconds for which it was measured.
// A rate is only a lower bound, and a site that seems slow gets no transfer that could show more. So one from a fill that
// waited a second for its source is soon forgotten, while each trial of a slow link postpones the next.
func (m *RateMeter) getRetention() time.Duration {
	seconds := max(m.measuredTime+m.windowTime, measurementWindow).Seconds()
	return min(convertSeconds(seconds*seconds), maxRateRetention)
}

func (m *RateMeter) forgetRateAfter(now time.Time, retention time.Duration) {
	if m.transferCount == 0 && now.Sub(m.updatedAt) > retention {
		m.measuredTime, m.windowTime, m.windowBytes, m.peakRate = m.measuredTime+m.windowTime, 0, 0, 0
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
	id    exnode.DepotID
	peers map[exnode.DepotID]*peerReport
	// received measures the fills from other sites, also those of the peers that report to this depot. intake measures all its own.
	received, intake                         RateMeter
	queuedBytes, missingBytes, unsealedBytes int64
	unsentBytes                              int64
	receivedBytes                            int64 // see DepotLoad.received_bytes
	// siteRate is the link rate in the coordinator's answer at siteRateAt.
	siteRate   int64
	siteRateAt time.Time
	// writerRate shows the link's rate sooner than received, if that is the same in both directions.
	writerRate                        int64
	outboundBytes                     float64
	outboundAt, localFillAt, readerAt time.Time

	waitCount             int
	waitsChangeAt, busyAt time.Time
	utilization           float64 // a moving average of whether waitCount is positive
	// The time for which waitCount was positive, and the bytes that were sealed. Both decay with that time.
	busySeconds, sealedBytes float64
}

// NewLoadMeter returns the meter of an idle depot.
func NewLoadMeter(id exnode.DepotID) *LoadMeter {
	meter := RateMeter{TimeConstant: linkRateTimeConstant}
	return &LoadMeter{id: id, peers: map[exnode.DepotID]*peerReport{}, received: meter, intake: meter}
}

// Fill describes a fill to a LoadMeter.
type Fill struct {
	Size                           int64
	IsLocal, IsRelay, IsBackground bool
	WriterRate                     int64
	// MaxQueuedBytes and MaxUnsealedBytes are those of the request, and may be nil.
	MaxQueuedBytes, MaxUnsealedBytes *int64
}

// RecordFill takes the changes in the bytes that fill expects, in those that it has received, and in the number of fills.
func (m *LoadMeter) RecordFill(now time.Time, fill Fill, missingBytes, receivedBytes int64, fillCount int) {
	if !fill.IsLocal && fill.Size >= MinMeasuredSize {
		m.received.Record(now, receivedBytes, fillCount)
		m.receivedBytes += receivedBytes
	}
	if fill.IsBackground { // it yields to the others
		return
	}
	wasReceiving := m.missingBytes > 0
	m.missingBytes, m.unsealedBytes = m.missingBytes+missingBytes, m.unsealedBytes+int64(fillCount)*fill.Size
	if isReceiving := m.missingBytes > 0; isReceiving != wasReceiving {
		m.intake.Record(now, receivedBytes, cmp.Compare(missingBytes, 0))
	} else {
		m.intake.Record(now, receivedBytes, 0)
	}
	if fill.IsRelay && fillCount != 0 {
		m.addOutboundBytes(now, missingBytes)
	}
	if fill.IsLocal {
		if m.localFillAt = now; fillCount > 0 {
			m.writerRate = fill.WriterRate
		}
	} else {
		m.queuedBytes += missingBytes
	}
}

// RecordReader takes a block that the depot's cache has loaded from another site.
func (m *LoadMeter) RecordReader(now time.Time) { m.readerAt = now }

// AddUnsentBytes takes a change in the bytes that the loads in progress have yet to send.
func (m *LoadMeter) AddUnsentBytes(byteCount int64) { m.unsentBytes += byteCount }

// RecordSent takes bytes that the depot has sent to a depot of another site.
func (m *LoadMeter) RecordSent(now time.Time, byteCount int64) { m.addOutboundBytes(now, -byteCount) }

// addOutboundBytes also lets the sum decay, because an announced pull may never come.
func (m *LoadMeter) addOutboundBytes(now time.Time, byteCount int64) {
	decay := math.Exp(-now.Sub(m.outboundAt).Seconds() / outboundTimeConstant.Seconds())
	m.outboundBytes, m.outboundAt = max(0, decay*m.outboundBytes+float64(byteCount)), now
}

// AddWaits takes waits for the depot's disk or rate limit that have started or, if negative, ended.
func (m *LoadMeter) AddWaits(now time.Time, waitCount int) {
	seconds := now.Sub(m.waitsChangeAt).Seconds()
	decay := math.Exp(-2 * seconds / measurementWindow.Seconds())
	m.utilization = decay*m.utilization + (1-decay)*float64(min(m.waitCount, 1))
	if m.waitCount > 0 {
		decay = math.Exp(-seconds / diskTimeConstant.Seconds())
		m.busySeconds, m.sealedBytes, m.busyAt = decay*m.busySeconds+(1-decay)*diskTimeConstant.Seconds(), decay*m.sealedBytes, now
	} else if now.Sub(m.busyAt) > diskRateRetention {
		m.busySeconds, m.sealedBytes = 0, 0
	}
	m.waitsChangeAt, m.waitCount = now, m.waitCount+waitCount
}

// RecordSealed takes the bytes of a commit that has ended.
func (m *LoadMeter) RecordSealed(byteCount int64) {
	m.sealedBytes += float64(max(byteCount, minCommitBytes))
}

// getDiskRate takes the fills that wait for the disk for half stored, so a disk that hangs has a falling rate before any is sealed.
func (m *LoadMeter) getDiskRate() int64 {
	if m.busySeconds == 0 || m.sealedBytes == 0 && m.busySeconds < measurementWindow.Seconds() {
		return 0
	}
	return 1 + int64((m.sealedBytes+float64(min(m.unsealedBytes-m.missingBytes, maxUnsealedCredit))/2)/m.busySeconds)
}

// GetLoad returns the depot's report, without its peers.
func (m *LoadMeter) GetLoad(now time.Time) *pb.DepotLoad {
	m.AddWaits(now, 0)
	m.addOutboundBytes(now, 0)
	m.received.forgetRateAfter(now, m.received.getRetention())
	m.intake.forgetRateAfter(now, maxRateRetention)
	load := &pb.DepotLoad{
		QueuedBytes: m.queuedBytes, OutboundBytes: int64(m.outboundBytes), LinkRate: int64(m.received.GetRate()),
		MissingBytes: m.missingBytes, UnsealedBytes: m.unsealedBytes, IntakeRate: int64(m.intake.GetRate()), DiskRate: m.getDiskRate(),
		UnsentBytes: m.unsentBytes, Saturated: m.utilization > saturatedUtilization,
		HasWriter: now.Sub(m.localFillAt) < reportRetention, HasReader: now.Sub(m.readerAt) < reportRetention,
	}
	if now.Sub(m.siteRateAt) < reportRetention {
		load.LinkRate = max(load.LinkRate, m.siteRate)
	}
	if load.HasWriter {
		load.LinkRate = max(load.LinkRate, m.writerRate)
	}
	return load
}
