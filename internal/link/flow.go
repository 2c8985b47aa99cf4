package link

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/units"
)

const (
	// The range of the smallest unit that [Flow.ChooseUnit] returns.
	minUnitBytes, maxMinUnitBytes = 256 << 10, 4 << 20
	// A unit lasts at least this many round trips, so that waiting for its reply does not dominate it.
	unitRoundTrips = 16
	// slowStartBytes is the smallest unit until a stream has completed. A new connection moves it in seven round trips.
	slowStartBytes = 1 << 20
	// The streams in use move endingBytesPerStream each before a new one has left slow start.
	endingBytesPerStream = 2 * slowStartBytes
	// Below minWideAreaRoundTrip one stream is fast, and small units gain nothing.
	minWideAreaRoundTrip = 2 * time.Millisecond
	// coldIntervals are ignored if no stream completes in them.
	coldIntervals = 4
	// minRemoteProbes are enough for a percentile.
	minRemoteProbes = 4
)

// Flow measures the streams of one direction, and decides their number and size. It is safe for concurrent use.
type Flow struct {
	pacer
	ctx         context.Context
	config      Config
	paths       *pathTable
	isReceiving bool

	mutex   sync.Mutex
	limit   *Limit
	raised  chan struct{}
	streams []*Stream
	all     meter
	// Local streams would make every remote one look late, so each kind has its own baseline.
	local, remote baseline
	sites         map[exnode.Site]*siteMeter
	siteBytes     map[exnode.Site]int64
	// unitRate is a moving average over the wide-area streams of at least minUnitBytes. Smaller ones take mostly round trips.
	unitRate float64
	// queueTime is a moving average of the waits of such streams, if a depot has reported one.
	queueTime time.Duration
	queuedAt  time.Time // of the last such report
	// hasClearPaths means that the probes of the last interval met no queue.
	hasClearPaths bool
	// hasRemoteRoom means that most of the last probes of other sites have met none.
	hasRemoteRoom bool

	intervalStart  meter // f.all at the start of the interval
	queueDelays    []time.Duration
	remoteDelays   []time.Duration // of the probes of other sites, since hasRemoteRoom was set
	unstartedBytes int64           // as of the last unit
	hasMeasured    bool            // MeasurePath has sent its probes
	isProbing      bool
	isLocal        bool // a path has needed no probes, so a round trip of zero is true
}

func newFlow(ctx context.Context, config Config, paths *pathTable, isReceiving bool) *Flow {
	baseStreams := baseSendStreams
	if isReceiving {
		baseStreams = baseReceiveStreams
	}
	return &Flow{
		ctx: ctx, config: config, paths: paths, isReceiving: isReceiving, limit: NewLimit(baseStreams, config.MaxStreams),
		pacer: newPacer(config.MaxRate), raised: make(chan struct{}),
		sites: map[exnode.Site]*siteMeter{}, siteBytes: map[exnode.Site]int64{},
	}
}

// GetLimit returns how many streams one transfer should run at present, which is at least 1.
func (f *Flow) GetLimit() int {
	value, _ := f.WatchLimit()
	return value
}

// WatchLimit is GetLimit with a channel that is closed when the limit next rises.
// The limit starts low, so a caller that it blocks should wait for the channel too.
func (f *Flow) WatchLimit() (value int, raised <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.limit.Get(), f.raised
}

// GetMaxRate returns Config.MaxRate.
func (f *Flow) GetMaxRate() int64 { return f.config.MaxRate }

// GetMaxStreams returns the bound that the limit never exceeds.
func (f *Flow) GetMaxStreams() int { return int(f.limit.maxStreams) }

// CountStreams returns the number of streams in flight.
func (f *Flow) CountStreams() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.streams)
}

// GetGoodput returns the recent bytes per second of all streams together.
func (f *Flow) GetGoodput() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.all.byteCount / max(f.all.activeSeconds, meterTimeConstant.Seconds()/2) // the first blocks are no measurement
}

// GetRoundTrip returns the typical round-trip time of the paths in use. It is zero before the first probe, and on loopback.
func (f *Flow) GetRoundTrip() time.Duration { return f.paths.getTypicalRoundTrip() }

// HasClearPaths reports whether the last probes have met no queue.
func (f *Flow) HasClearPaths() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasClearPaths
}

// HasRoomOnFullPaths reports whether one more stream would leave each enough packets in flight to recover from a loss without a timeout.
func (f *Flow) HasRoomOnFullPaths() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isMeasured(f.all) || float64(len(f.streams)) < f.limit.countStreams(f.all.getGoodput(), minClearWindow)
}

// ChooseUnit returns the size of the next request, a power of two, when unstartedBytes should be spread over all streams.
func (f *Flow) ChooseUnit(unstartedBytes int64) int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unstartedBytes = unstartedBytes
	// A unit can outlast a low limit, and then has a smaller share of the link.
	streamCount := int64(max(f.limit.value, f.limit.baseStreams, f.limit.getInitialStreams()))
	smallest, roundTrip := int64(maxMinUnitBytes), f.GetRoundTrip()
	if roundTrip == 0 && !f.isLocal {
		return f.limitUnit(slowStartBytes) // the path is unknown
	} else if roundTrip >= minWideAreaRoundTrip {
		rate := f.unitRate
		if f.isReceiving { // unitRate lags while streams are added, and units of that size would make a long tail
			rate = min(rate, f.all.getGoodput()/float64(f.all.streamCount+1))
		}
		streamBytes := int64(rate * unitRoundTrips * roundTrip.Seconds())
		smallest = min(max(cmp.Or(streamBytes, slowStartBytes), minUnitBytes), smallest)
	}
	return units.RoundDownToPowerOfTwo(f.limitUnit(max(unstartedBytes/streamCount, smallest)))
}

// updateLimit calls change, ends the interval if it is over, and announces a limit that has risen. It requires f.mutex.
func (f *Flow) updateLimit(change func()) {
	before := f.limit.Get()
	change()
	if seconds := f.all.totalActiveSeconds - f.intervalStart.totalActiveSeconds; seconds >= f.limit.GetInterval().Seconds() {
		measured := Interval{
			Goodput:     float64(f.all.totalBytes-f.intervalStart.totalBytes) / seconds,
			MeanStreams: (f.all.totalStreamSeconds - f.intervalStart.totalStreamSeconds) / seconds,
			IsEnding:    f.unstartedBytes < int64(f.limit.Get())*endingBytesPerStream,
		}
		if len(f.queueDelays) > 0 {
			// A low percentile ignores jitter, and the full links of single sites.
			measured.QueueDelay = statistics.Percentile(f.queueDelays, 25)
		}
		f.hasClearPaths = len(f.queueDelays) > 0 && statistics.Percentile(f.queueDelays, 75) <= queueThreshold
		if len(f.remoteDelays) >= minRemoteProbes {
			f.hasRemoteRoom, f.remoteDelays = statistics.Percentile(f.remoteDelays, 60) <= queueThreshold, f.remoteDelays[:0]
		}
		// At first, goodput shows mostly handshakes.
		if f.remote.completedRate+f.local.completedRate > 0 || f.all.totalActiveSeconds > coldIntervals*seconds {
			f.limit.Update(measured)
		}
		f.intervalStart, f.queueDelays = f.all, f.queueDelays[:0]
	}
	if f.limit.Get() > before {
		close(f.raised)
		f.raised = make(chan struct{})
	}
}
