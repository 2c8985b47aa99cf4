package link

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// reportLifetime is how long a depot's report of a wait stands. It covers two reporting intervals.
const reportLifetime = 250 * time.Millisecond

// Profile says where the time of a flow went. Except for MaxRate and CoreCount, all its numbers are sums.
type Profile struct {
	MaxRate, CoreCount       float64
	Seconds                  float64
	ChargedBytes, CPUSeconds float64
	// The time in which most work waited for local files, in which only a manager was awaited, and in which a stream ran.
	LocalDiskSeconds, ManagerSeconds, ActiveSeconds float64
	// StreamSeconds is summed over all streams. The two maps have the parts of it in which a depot reported a wait.
	StreamSeconds                      float64
	DepotDiskSeconds, ThrottledSeconds map[exnode.Depot]float64
	// Remote has the streams that cross any link.
	Remote SiteProfile
	Sites  map[exnode.Site]SiteProfile
}

// SiteProfile is the part of a [Profile] that concerns one site.
type SiteProfile struct {
	// DepotBytes went to or came from the site's depots.
	DepotBytes float64
	// StreamSeconds and StreamBytes are those of the streams that crossed its link.
	StreamSeconds, StreamBytes float64
	// QueuedCount of ProbeCount probes met a queue, and spent QueueSeconds in it.
	ProbeCount, QueuedCount, QueueSeconds float64
}

// Subtract returns the profile of the time since an earlier one of the same flow.
func (p Profile) Subtract(earlier Profile) Profile {
	subtractSeconds := func(a, b float64) float64 { return a - b }
	return Profile{
		MaxRate: p.MaxRate, CoreCount: p.CoreCount, Seconds: p.Seconds - earlier.Seconds,
		ChargedBytes: p.ChargedBytes - earlier.ChargedBytes, CPUSeconds: p.CPUSeconds - earlier.CPUSeconds,
		LocalDiskSeconds: p.LocalDiskSeconds - earlier.LocalDiskSeconds, ManagerSeconds: p.ManagerSeconds - earlier.ManagerSeconds,
		ActiveSeconds: p.ActiveSeconds - earlier.ActiveSeconds, StreamSeconds: p.StreamSeconds - earlier.StreamSeconds,
		DepotDiskSeconds: subtractValues(p.DepotDiskSeconds, earlier.DepotDiskSeconds, subtractSeconds),
		ThrottledSeconds: subtractValues(p.ThrottledSeconds, earlier.ThrottledSeconds, subtractSeconds),
		Remote:           p.Remote.subtract(earlier.Remote), Sites: subtractValues(p.Sites, earlier.Sites, SiteProfile.subtract),
	}
}

func (p SiteProfile) subtract(earlier SiteProfile) SiteProfile {
	return SiteProfile{
		DepotBytes:    p.DepotBytes - earlier.DepotBytes,
		StreamSeconds: p.StreamSeconds - earlier.StreamSeconds, StreamBytes: p.StreamBytes - earlier.StreamBytes,
		ProbeCount: p.ProbeCount - earlier.ProbeCount, QueuedCount: p.QueuedCount - earlier.QueuedCount, QueueSeconds: p.QueueSeconds - earlier.QueueSeconds,
	}
}

func subtractValues[K comparable, V any](later, earlier map[K]V, subtract func(V, V) V) map[K]V {
	differences := make(map[K]V, len(later))
	for key, value := range later {
		differences[key] = subtract(value, earlier[key])
	}
	return differences
}

// profiler has the measurements of a flow that only its profiles need. The flow's mutex guards sites.
type profiler struct {
	sites map[exnode.Site]*SiteProfile
	// The calls in progress that use a local file, inside a stream and outside one.
	readCount, diskWaitCount atomic.Int64
}

func (p *profiler) getSite(site exnode.Site) *SiteProfile {
	if p.sites == nil {
		p.sites = map[exnode.Site]*SiteProfile{}
	}
	if p.sites[site] == nil {
		p.sites[site] = &SiteProfile{}
	}
	return p.sites[site]
}

func (p *profiler) recordProbe(site exnode.Site, queueDelay time.Duration) {
	measured := p.getSite(site)
	measured.ProbeCount++
	if queueDelay > queueThreshold {
		measured.QueuedCount++
		measured.QueueSeconds += queueDelay.Seconds()
	}
}

// StartStreamRead records that a stream waits for its source, until the matching FinishStreamRead.
func (f *Flow) StartStreamRead() { f.profiler.readCount.Add(1) }

// FinishStreamRead ends a StartStreamRead.
func (f *Flow) FinishStreamRead() { f.profiler.readCount.Add(-1) }

// StartDiskWait records that work outside a stream waits for a local file, until the matching FinishDiskWait.
func (f *Flow) StartDiskWait() { f.profiler.diskWaitCount.Add(1) }

// FinishDiskWait ends a StartDiskWait.
func (f *Flow) FinishDiskWait() { f.profiler.diskWaitCount.Add(-1) }

// depotWait is the last wait that a depot of a stream has reported.
type depotWait struct {
	isThrottled bool // otherwise it waits for its disk
	reportedAt  time.Time
}

// RecordDepotWait takes one hop's report that it waits for its rate limit, for its disk, or for neither.
func (s *Stream) RecordDepotWait(hop int, isThrottled, isOnDisk bool) {
	s.flow.mutex.Lock()
	defer s.flow.mutex.Unlock()
	s.waits[hop] = (depotWait{})
	if isThrottled || isOnDisk {
		s.waits[hop] = depotWait{isThrottled: isThrottled, reportedAt: time.Now()}
	}
}

// findWaitingHop returns the last hop that reports a wait, because it holds up those before it. It requires the flow's mutex.
func (s *Stream) findWaitingHop() (hop int, isWaiting bool) {
	for hop, reported := range slices.Backward(s.waits) {
		if time.Since(reported.reportedAt) <= reportLifetime {
			return hop, true
		}
	}
	return 0, false
}

// countDiskWaits returns the number of streams that wait for the disk of a depot. It requires f.mutex.
func (f *Flow) countDiskWaits() (streamCount int) {
	for _, stream := range f.streams {
		if hop, isWaiting := stream.findWaitingHop(); isWaiting && !stream.waits[hop].isThrottled {
			streamCount++
		}
	}
	return streamCount
}

// Sampler builds profiles of a flow from periodic samples. It is not safe for concurrent use.
type Sampler struct {
	flow    *Flow
	sampled Profile
}

// NewSampler returns a sampler. Only the differences between its profiles have a meaning.
func (f *Flow) NewSampler() *Sampler {
	return &Sampler{flow: f, sampled: Profile{DepotDiskSeconds: map[exnode.Depot]float64{}, ThrottledSeconds: map[exnode.Depot]float64{}}}
}

// AddSample attributes the elapsed time to what the flow is doing now.
func (s *Sampler) AddSample(elapsed time.Duration, isCallingManager bool) {
	f, p, seconds := s.flow, &s.sampled, elapsed.Seconds()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	streamCount, readCount, diskWaitCount := int64(len(f.streams)), f.profiler.readCount.Load(), f.profiler.diskWaitCount.Load()
	p.Seconds += seconds
	switch {
	case readCount+diskWaitCount > streamCount-readCount:
		p.LocalDiskSeconds += seconds
	case streamCount > 0:
		p.ActiveSeconds += seconds
	case isCallingManager:
		p.ManagerSeconds += seconds
	}
	for _, stream := range f.streams {
		switch hop, isWaiting := stream.findWaitingHop(); {
		case !isWaiting:
		case stream.waits[hop].isThrottled:
			p.ThrottledSeconds[stream.hops[hop]] += seconds
		default:
			p.DepotDiskSeconds[stream.hops[hop]] += seconds
		}
	}
	p.StreamSeconds += seconds * float64(streamCount)
}

// GetProfile takes the process's CPU time so far, and the number of cores that it may use.
func (s *Sampler) GetProfile(cpuTime time.Duration, coreCount int) Profile {
	f, p := s.flow, s.sampled
	f.mutex.Lock()
	defer f.mutex.Unlock()
	p.MaxRate, p.ChargedBytes = float64(f.pacer.maxRate), f.pacer.countDueBytes(time.Now())
	p.CPUSeconds, p.CoreCount = cpuTime.Seconds(), float64(coreCount)
	p.DepotDiskSeconds, p.ThrottledSeconds = maps.Clone(p.DepotDiskSeconds), maps.Clone(p.ThrottledSeconds)
	p.Remote, p.Sites = addStreams(SiteProfile{}, &f.remote.meter), map[exnode.Site]SiteProfile{}
	for site, measured := range f.profiler.sites {
		p.Sites[site] = *measured
	}
	for site, measured := range f.sites {
		if site != f.config.Site {
			p.Sites[site] = addStreams(p.Sites[site], measured)
		}
	}
	return p
}

func addStreams(profile SiteProfile, measured *meter) SiteProfile {
	measured.advanceTime(time.Now())
	profile.StreamSeconds, profile.StreamBytes = measured.totalStreamSeconds, float64(measured.totalBytes)
	return profile
}
