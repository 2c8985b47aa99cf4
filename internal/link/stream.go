package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const (
	// A healthy stream is expected to show progress within minStartupTime and startupRoundTrips. Before any
	// has completed, it gets coldStartupFactor times that, since its connections are new.
	minStartupTime    = 125 * time.Millisecond
	startupRoundTrips = 4
	coldStartupFactor = 2
	maxStartupTime    = 2500 * time.Millisecond
	// These rates, in bytes per second, are assumed until a stream has completed. Replacing a resumable one by mistake costs little.
	initialRate, initialResumableRate = 512 << 10, 8 << 20
	// A stream's remaining time is extrapolated to at most this many times its age.
	maxExtrapolation = 4

	// A stream is late if a new one would be this many times faster. While streams are
	// idle, as at the end of a transfer, a new one delays nothing else.
	busyLateFactor, idleLateFactor = 8, 2
)

// baseline describes the recent streams of one kind. A stream is judged against it, so a slow link
// or a busy machine, which slows all streams alike, makes none of them late.
type baseline struct {
	meter
	completedRate float64 // a moving average over the streams that succeeded
	// silence and silenceDeviation estimate a stream's longest wait for progress, as TCP estimates a round trip.
	silence, silenceDeviation time.Duration
}

func (s *Stream) addRateSample() {
	rate := statistics.ComputeRate(s.size, time.Since(s.startedAt))
	s.baseline.completedRate = statistics.UpdateMovingAverage(s.baseline.completedRate, rate)
	if s.size >= minUnitBytes && s.probed[0].Site != s.flow.config.Site {
		s.flow.unitRate = statistics.UpdateMovingAverage(s.flow.unitRate, rate)
	}
}

func (b *baseline) addSilenceSample(sample, roundTrip time.Duration) {
	sample = max(1, min(sample, 4*b.getStartupTime(roundTrip))) // one long pause must not blind the next detection
	b.silenceDeviation = statistics.UpdateMovingAverage(b.silenceDeviation, (sample - cmp.Or(b.silence, sample/2)).Abs())
	b.silence = statistics.UpdateMovingAverage(b.silence, sample)
}

func (b *baseline) getStartupTime(roundTrip time.Duration) time.Duration {
	least := minStartupTime + startupRoundTrips*roundTrip
	if b.silence == 0 {
		return coldStartupFactor * least
	}
	return max(least, min(b.silence+2*b.silenceDeviation, maxStartupTime))
}

// Stream is one request in flight. The flow's mutex guards it.
type Stream struct {
	flow     *Flow
	depots   []exnode.Depot // without those at the local site, unless there are no others
	probed   []exnode.Depot
	hops     []exnode.Depot // all of them
	waits    []depotWait    // by hop
	baseline *baseline
	size     int64

	startedAt, progressedAt time.Time
	longestSilence          time.Duration
	// hopBytes have reached each depot of a chain. The least of them are delivered, and their mean
	// counts as goodput, which shows a change sooner and more smoothly.
	hopBytes                     []int64
	deliveredBytes, countedBytes int64
}

// StartStream records a request that moves size bytes through all of depots. The caller must call Finish once.
func (f *Flow) StartStream(depots []exnode.Depot, size int64) *Stream {
	return f.startStream(depots, nil, size)
}

// StartRelayedStream is StartStream for a request to a local depot that reads from others, such as origin.
// Each causes a stream across the site's link, so the path to origin decides their number and size.
func (f *Flow) StartRelayedStream(relay, origin exnode.Depot, size int64) *Stream {
	return f.startStream([]exnode.Depot{relay}, []exnode.Depot{origin}, size)
}

func (f *Flow) startStream(depots, origins []exnode.Depot, size int64) *Stream {
	now := time.Now()
	s := &Stream{flow: f, probed: origins, baseline: &f.remote, size: size, startedAt: now, progressedAt: now, hopBytes: make([]int64, len(depots))}
	s.hops, s.waits = depots, make([]depotWait, len(depots))
	if s.depots = slices.DeleteFunc(slices.Clone(depots), func(depot exnode.Depot) bool { return depot.Site == f.config.Site }); len(s.depots) == 0 {
		s.depots, s.baseline = depots, &f.local
	}
	if origins == nil {
		s.probed = s.depots
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		f.startProbes(s)
		f.streams = append(f.streams, s)
		s.updateMeters(now, 0, 1)
	})
	return s
}

func (s *Stream) updateMeters(now time.Time, byteCount int64, streamCount int) {
	s.flow.all.record(now, byteCount, streamCount)
	s.baseline.record(now, byteCount, streamCount)
	for _, depot := range s.depots {
		if s.flow.sites[depot.Site] == nil {
			s.flow.sites[depot.Site] = &meter{}
		}
		s.flow.sites[depot.Site].record(now, byteCount, streamCount)
	}
}

// Advance takes the number of bytes that have crossed one hop so far. A hop is an index in the stream's depots.
func (s *Stream) Advance(hop int, byteCount int64) {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	if byteCount = min(byteCount, s.size); byteCount > s.hopBytes[hop] {
		s.setHopBytes(hop, byteCount)
		s.flow.updateLimit(s.recordProgress)
	}
}

func (s *Stream) setHopBytes(hop int, byteCount int64) {
	s.flow.profiler.getSite(s.hops[hop].Site).DepotBytes += float64(byteCount - s.hopBytes[hop])
	s.hopBytes[hop] = byteCount
}

func (s *Stream) recordProgress() {
	var sum int64
	for _, byteCount := range s.hopBytes {
		sum += byteCount
	}
	now, mean := time.Now(), sum/int64(len(s.hopBytes))
	s.updateMeters(now, mean-s.countedBytes, 0)
	s.longestSilence, s.progressedAt = max(s.longestSilence, now.Sub(s.progressedAt)), now
	s.deliveredBytes, s.countedBytes = slices.Min(s.hopBytes), mean
}

// Finish ends the stream. hasSucceeded means that all its bytes were delivered.
func (s *Stream) Finish(hasSucceeded bool) {
	f := s.flow
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		if hasSucceeded {
			for hop := range s.hops {
				s.setHopBytes(hop, s.size)
			}
			s.recordProgress()
			s.addRateSample()
			s.baseline.addSilenceSample(s.longestSilence, s.getRoundTrip())
		}
		s.updateMeters(time.Now(), 0, -1)
		index := slices.Index(f.streams, s)
		f.streams = slices.Delete(f.streams, index, index+1)
	})
}

// IsPrompt reports whether the stream's size and age so far give at least half the usual rate.
func (s *Stream) IsPrompt() bool {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	return 2*statistics.ComputeRate(s.size, time.Since(s.startedAt)) >= s.baseline.completedRate
}

// getRoundTrip returns that of the stream's farthest site, with queues.
func (s *Stream) getRoundTrip() (longest time.Duration) {
	for _, depot := range s.depots {
		longest = max(longest, s.flow.paths.getRoundTrip(depot.Site))
	}
	return longest + s.flow.paths.getQueueDelay()
}

// Delay says how a stream compares with the others.
type Delay struct {
	// Lateness is at least 1 if the stream is worth replacing, and grows with the gain from that.
	Lateness float64
	// IsSilent means that it has made no progress for much longer than is usual.
	IsSilent bool
}

// AssessDelay compares the stream's remaining time with that of a new one. A new one
// continues from the delivered bytes if isResumable, and otherwise repeats them.
func (s *Stream) AssessDelay(isResumable bool) Delay {
	f := s.flow
	f.mutex.Lock()
	defer f.mutex.Unlock()
	peers := s.baseline
	if peers.completedRate == 0 {
		peers = &f.remote
	}
	age, silence, startupTime := time.Since(s.startedAt), time.Since(s.progressedAt), peers.getStartupTime(s.getRoundTrip())
	if age < 2*startupTime {
		return Delay{}
	}
	remainingBytes := float64(s.size - s.deliveredBytes)
	remainingSeconds := max(silence.Seconds(), age.Seconds()*min(remainingBytes/float64(s.deliveredBytes+1), maxExtrapolation))
	newBytes, assumedRate := float64(s.size), float64(initialRate)
	if isResumable {
		newBytes, assumedRate = remainingBytes, initialResumableRate
	}
	if f.paths.getQueueDelay() > queueThreshold {
		assumedRate = min(assumedRate, 1+peers.getStreamRate()) // on a full link, a new stream gets no more than the others
	}
	newSeconds := startupTime.Seconds() + newBytes/cmp.Or(peers.completedRate, assumedRate)
	factor := float64(busyLateFactor)
	if len(f.streams) <= (f.limit.Get()+1)/2 {
		factor = idleLateFactor
	}
	delay := Delay{Lateness: remainingSeconds / newSeconds / factor, IsSilent: silence >= 2*startupTime}
	if isResumable {
		delay.Lateness = max(delay.Lateness, silence.Seconds()/(2*startupTime.Seconds()))
	}
	return delay
}
