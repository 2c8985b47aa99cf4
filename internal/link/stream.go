package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const (
	// A healthy stream is expected to show progress within minStartupTime and startupRoundTrips.
	minStartupTime    = 125 * time.Millisecond
	startupRoundTrips = 4
	maxStartupTime    = 2500 * time.Millisecond
	// initialRate, in bytes per second, is assumed until a stream has completed. Replacing one by mistake costs little.
	initialRate = 8 << 20
	// A stream's remaining time is extrapolated to at most this many times its age.
	maxExtrapolation = 4

	// A stream is late if a new one would be this many times faster. While streams are
	// idle, as at the end of a transfer, a new one delays nothing else.
	busyLateFactor, idleLateFactor = 8, 2
	// The waits in the queues of equally busy disks differ by up to queueLateFactor.
	queueLateFactor = 3
	// A depot in whose queue a stream was late is avoided for queueAvoidanceFactor times that wait.
	queueAvoidanceFactor = 4
)

// baseline describes the recent streams of one kind. A stream is judged against it, so a slow link
// or a busy machine, which slows all streams alike, makes none of them late.
type baseline struct {
	meter
	completedRate float64 // a moving average over the streams that succeeded
	// silence and silenceDeviation estimate a stream's longest wait for progress, as TCP estimates a round trip.
	silence, silenceDeviation time.Duration
}

func (b *baseline) addSilenceSample(sample, roundTrip time.Duration) {
	sample = max(1, min(sample, 4*b.getStartupTime(roundTrip))) // one long pause must not blind the next detection
	b.silenceDeviation = statistics.UpdateMovingAverage(b.silenceDeviation, (sample - cmp.Or(b.silence, sample/2)).Abs())
	b.silence = statistics.UpdateMovingAverage(b.silence, sample)
}

func (b *baseline) getStartupTime(roundTrip time.Duration) time.Duration {
	least := minStartupTime + startupRoundTrips*roundTrip
	if b.silence == 0 {
		return 2 * least // no stream has completed, so the connections are new
	}
	return max(least, min(b.silence+2*b.silenceDeviation, maxStartupTime))
}

// Stream is one request in flight. The flow's mutex guards it.
type Stream struct {
	flow *Flow
	site exnode.Site
	// farEnd is the depot whose path is probed.
	farEnd               exnode.Depot
	baseline             *baseline
	siteMeter            *siteMeter
	depotMeter           *meter
	size, deliveredBytes int64

	startedAt, progressedAt time.Time
	queueTime, readTime     time.Duration
	longestSilence          time.Duration
}

// StartStream records a request that moves size bytes to or from depot. The caller must call Finish once.
func (f *Flow) StartStream(depot exnode.Depot, size int64) *Stream {
	return f.StartRelayedStream(depot, depot, size)
}

// StartRelayedStream is StartStream for a request to a local depot that reads from others, such as origin.
// Each causes a stream across the site's link, so the path to origin decides their number and size.
func (f *Flow) StartRelayedStream(relay, origin exnode.Depot, size int64) *Stream {
	now := time.Now()
	s := &Stream{flow: f, site: relay.Site, farEnd: origin, baseline: &f.remote, size: size, startedAt: now, progressedAt: now}
	if s.site == f.config.Site {
		s.baseline = &f.local
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		f.startProbes(origin)
		s.siteMeter, s.depotMeter = f.addMeters(relay)
		f.streams = append(f.streams, s)
		s.updateMeters(now, 0, 1)
	})
	return s
}

func (s *Stream) updateMeters(now time.Time, byteCount int64, streamCount int) {
	f := s.flow
	for _, updated := range []*meter{&f.all, &s.baseline.meter, &s.siteMeter.meter, s.depotMeter} {
		updated.record(now, byteCount, streamCount)
	}
	f.siteBytes[s.site] += byteCount
}

// Advance takes the number of bytes that have been delivered so far.
func (s *Stream) Advance(byteCount int64) {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	if byteCount = min(byteCount, s.size); byteCount > s.deliveredBytes {
		s.flow.updateLimit(func() { s.recordProgress(byteCount) })
	}
}

func (s *Stream) recordProgress(deliveredBytes int64) {
	now := time.Now()
	s.updateMeters(now, deliveredBytes-s.deliveredBytes, 0)
	s.longestSilence, s.progressedAt, s.deliveredBytes = max(s.longestSilence, now.Sub(s.progressedAt)), now, deliveredBytes
}

// RecordQueued excludes the time so far, in which the request has waited in a queue, from the stream's rate and silence.
func (s *Stream) RecordQueued() {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	if s.queueTime += time.Since(s.startedAt); s.size >= minUnitBytes {
		s.flow.queuedAt = time.Now()
	}
	s.startedAt, s.progressedAt = time.Now(), time.Now()
}

// RecordReadTime takes the depot's estimate of the time that its disk needs, which is the least that the stream waits.
func (s *Stream) RecordReadTime(readTime time.Duration) {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	s.readTime = readTime
}

// GetAvoidanceTime returns how long other depots are preferable after the stream was late in a queue.
func (s *Stream) GetAvoidanceTime() time.Duration {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	return max(queueAvoidanceFactor*s.queueTime, min(s.readTime, maxAvoidance))
}

// AssessQueueTime compares the wait of a stream that is in a depot's queue with that of the others.
func (s *Stream) AssessQueueTime() Delay {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	return Delay{Lateness: max(s.queueTime, s.readTime).Seconds() / s.flow.getMaxQueueTime().Seconds()}
}

// getMaxQueueTime requires f.mutex.
func (f *Flow) getMaxQueueTime() time.Duration {
	return queueLateFactor * cmp.Or(f.queueTime, BaseStallTimeout)
}

// Finish ends the stream. hasSucceeded means that all its bytes were delivered.
func (s *Stream) Finish(hasSucceeded bool) {
	f := s.flow
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		if hasSucceeded {
			s.recordProgress(s.size)
			rate := statistics.ComputeRate(s.size, time.Since(s.startedAt))
			s.baseline.completedRate = statistics.UpdateMovingAverage(s.baseline.completedRate, rate)
			s.baseline.addSilenceSample(s.longestSilence, s.getRoundTrip())
			if s.size >= minUnitBytes && s.queueTime > 0 {
				f.queueTime = statistics.UpdateMovingAverage(f.queueTime, s.queueTime)
			}
			// What a cache sends within a round trip has crossed no link.
			if s.size >= minUnitBytes && s.farEnd.Site != f.config.Site && time.Since(s.startedAt) >= f.paths.getRoundTrip(s.farEnd.Site) {
				f.unitRate = statistics.UpdateMovingAverage(f.unitRate, rate)
			}
		}
		s.updateMeters(time.Now(), 0, -1)
		index := slices.Index(f.streams, s)
		f.streams = slices.Delete(f.streams, index, index+1)
	})
}

// IsOnTime reports whether the stream's size and age so far give at least half the usual rate.
func (s *Stream) IsOnTime() bool {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	return idleLateFactor*statistics.ComputeRate(s.size, time.Since(s.startedAt)) >= s.baseline.completedRate
}

// getRoundTrip includes the queues.
func (s *Stream) getRoundTrip() time.Duration {
	return s.flow.paths.getRoundTrip(s.site) + s.flow.paths.getQueueDelay() + s.flow.paths.scheduling.getDelay()
}

// estimateReplacementSeconds returns how long a new stream needs for the remaining bytes at rate, if each block waits for a core.
func (s *Stream) estimateReplacementSeconds(startupTime time.Duration, rate float64) float64 {
	secondsPerByte := max(1/rate, s.flow.paths.scheduling.getDelay().Seconds()/exnode.BlockSize)
	return startupTime.Seconds() + float64(s.size-s.deliveredBytes)*secondsPerByte
}

// Delay says how a stream compares with the others.
type Delay struct {
	// Lateness is at least 1 if the stream is worth replacing, and grows with the gain from that.
	Lateness float64
	// IsSilent means that it has made no progress for much longer than is usual.
	IsSilent bool
}

// AssessDelay compares the stream's remaining time with that of a new one for its remaining bytes.
func (s *Stream) AssessDelay() Delay {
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
	remainingBytes, newRate := float64(s.size-s.deliveredBytes), cmp.Or(peers.completedRate, initialRate)
	remainingSeconds := max(silence.Seconds(), age.Seconds()*min(remainingBytes/float64(s.deliveredBytes+1), maxExtrapolation))
	if f.paths.getQueueDelay() > queueThreshold {
		newRate = min(newRate, 1+peers.getStreamRate()) // on a full link, a new stream gets no more than the others
	}
	newSeconds := s.estimateReplacementSeconds(startupTime, newRate)
	factor := float64(busyLateFactor)
	if len(f.streams) <= (f.limit.Get()+1)/2 {
		factor = idleLateFactor
	}
	return Delay{Lateness: max(remainingSeconds/newSeconds/factor, silence.Seconds()/(2*startupTime.Seconds())), IsSilent: silence >= 2*startupTime}
}

// IsRelaySlow reports whether another path would deliver the rest of a relayed stream much sooner: a direct
// stream or, if none has run lately, the site's other relays. The relay's other streams must be as slow.
func (s *Stream) IsRelaySlow() bool {
	f := s.flow
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	s.depotMeter.advanceTime(now)
	f.local.advanceTime(now)
	rate, factor := f.remote.getCurrentStreamRate(), float64(idleLateFactor)
	if rate == 0 && f.hasClearPaths {
		rate, factor = min(f.unitRate, f.local.getStreamRate()), busyLateFactor
	}
	remainingBytes, startupTime := float64(s.size-s.deliveredBytes), f.remote.getStartupTime(f.GetRoundTrip()+f.paths.scheduling.getDelay())
	return now.Sub(s.startedAt) > startupTime && !f.isStarting(*s.depotMeter) &&
		remainingBytes/s.depotMeter.predictStreamRate() > factor*s.estimateReplacementSeconds(startupTime, rate)
}
