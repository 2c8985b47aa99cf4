package link

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// queueThreshold is the added delay that shows a full link. It exceeds the jitter of an idle one.
	queueThreshold = 5 * time.Millisecond
	// The first two probes of a process are secondProbeDelay apart. The path is idle if they differ by less than idleThreshold.
	secondProbeDelay, idleThreshold = 15 * time.Millisecond, 3 * time.Millisecond
	pathProbeTimeout                = 3 * time.Second
	// probesPerInterval is enough for a percentile on a long path. minProbeInterval bounds the load on a short one.
	// After its start, a flow of few streams, as at most depots, sends only one for every two. A probe costs as much as a request.
	probesPerInterval, minProbesPerInterval = 8, 3
	minProbeInterval                        = 50 * time.Millisecond
)

// The paths are probed with TCP handshakes. A kernel answers those, so they show the queues of the
// network but not the load of a depot, in both directions, and with depots of any release.

func isOnLoopback(depot exnode.Depot) bool {
	address, err := netip.ParseAddrPort(depot.Address)
	return err == nil && address.Addr().IsLoopback()
}

// GetMaxStreamsPerExtent returns how many streams may fill one replica over the path to or from depot. On a LAN, a core limits
// each stream, and those of one file contend for its inode lock, so further streams should carry other extents (journal/depot-data-path.md).
func (f *Flow) GetMaxStreamsPerExtent(depot exnode.Depot) int {
	if isOnLoopback(depot) || f.paths.isOnLAN(depot.Site) {
		return 2 // one hides the other's wait between requests
	}
	return math.MaxInt
}

// MeasurePath starts to measure the path to a depot that may soon be used.
func (f *Flow) MeasurePath(depot exnode.Depot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		if !f.skipLocalPath(depot) && !f.hasMeasured {
			f.hasMeasured = true
			go f.probePath(depot)
			time.AfterFunc(secondProbeDelay, func() { f.probePath(depot) })
		}
	})
}

// skipLocalPath reports whether the path to depot crosses no link, and so needs no probes. It requires f.mutex.
func (f *Flow) skipLocalPath(depot exnode.Depot) bool {
	if f.config.MeasureRoundTrip == nil || isOnLoopback(depot) {
		f.isLocal = true
		f.limit.SkipStartup()
		return true
	}
	return false
}

// startProbes probes the site of a new stream if it has not been used before, which finds its
// round trip before the stream adds a queue, and makes sure that sampling runs. It requires f.mutex.
func (f *Flow) startProbes(depot exnode.Depot) {
	if f.skipLocalPath(depot) {
		return
	}
	if f.sites[depot.Site] == nil {
		f.addMeters(depot)
		go f.probePath(depot)
	}
	if !f.isProbing {
		f.isProbing = true
		go f.sampleStreams()
	}
}

// sampleStreams probes the path of one random stream after another, until there are none.
func (f *Flow) sampleStreams() {
	for interval := minProbeInterval; wait.Sleep(f.ctx, interval) == nil; {
		f.mutex.Lock()
		if f.isProbing = len(f.streams) > 0; !f.isProbing {
			f.mutex.Unlock()
			return
		}
		depot := f.chooseProbeTarget(f.streams[rand.IntN(len(f.streams))].farEnd)
		probeCount := probesPerInterval
		if !f.isStarting(f.all) {
			probeCount = min(probeCount, max(minProbesPerInterval, len(f.streams)/2))
		}
		interval = max(minProbeInterval, f.limit.GetInterval()/time.Duration(probeCount))
		f.mutex.Unlock()
		go f.probePath(depot)
	}
}

// probePath ignores a failure, which is no evidence of a queue.
func (f *Flow) probePath(depot exnode.Depot) {
	ctx, cancel := context.WithTimeout(f.ctx, pathProbeTimeout)
	defer cancel()
	roundTrip, err := f.config.MeasureRoundTrip(ctx, depot.Address)
	if err != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateLimit(func() {
		queueDelay, isKnown := f.paths.addSample(depot.Site, roundTrip)
		f.limit.SetRoundTrip(f.GetRoundTrip())
		if isKnown {
			f.queueDelays = append(f.queueDelays, queueDelay)
		}
		if isKnown && depot.Site != f.config.Site {
			f.remoteDelays = append(f.remoteDelays, queueDelay)
		}
		if isKnown && max(queueDelay, f.paths.getQueueDelay()) < idleThreshold || f.paths.isAsRemembered(depot.Site, roundTrip) {
			f.limit.RecordIdlePath()
		}
		f.all.advanceTime(time.Now())
	})
}
