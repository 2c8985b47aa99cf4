package depot

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Each depot keeps its own rates, and is asked only when somebody looks. So they cost the managers nothing (journal/limiting-resource.md).

const (
	sampleInterval, maxSampleCount = time.Second, 3600
	// A resource is saturated if work waits for it for this share of an interval.
	saturatedShare = 0.8
	// A fast disk serves many requests at once, so it is saturated only with a backlog of this time.
	minFastDiskBacklog = 100 * time.Millisecond
	// Below minProbedBytes in an interval, a depot without user transfers has no work that could wait for a link.
	minProbedBytes = exnode.BlockSize
	// The probe targets are replaced after intervals that grow from sampleInterval, because other depots may still be starting.
	targetIntervalFactor, maxTargetInterval = 3, time.Hour
)

// rateCounters has a depot's totals at one time, or their growth in an interval.
type rateCounters struct {
	receivedBytes, sentBytes, remoteReceivedBytes, remoteSentBytes, diskBytes int64
	inboundWait, outboundWait, diskWait                                       time.Duration
}

func (c rateCounters) subtract(earlier rateCounters) rateCounters {
	return rateCounters{
		c.receivedBytes - earlier.receivedBytes, c.sentBytes - earlier.sentBytes,
		c.remoteReceivedBytes - earlier.remoteReceivedBytes, c.remoteSentBytes - earlier.remoteSentBytes, c.diskBytes - earlier.diskBytes,
		c.inboundWait - earlier.inboundWait, c.outboundWait - earlier.outboundWait, c.diskWait - earlier.diskWait,
	}
}

type rateSample struct {
	rateCounters
	endedAt                          time.Time // on the wall clock, which also advances while the host is suspended
	duration                         time.Duration
	location                         link.QueueLocation
	isLinkSaturated, isDiskSaturated bool
	// busyDiskRate is measured at the disk, whereas diskBytes counts a write when it enters the page cache.
	busyDiskRate float64
}

// rateHistory has the last maxSampleCount samples in which the depot was not idle. It is safe for concurrent use.
type rateHistory struct {
	mutex   sync.Mutex
	samples []rateSample
}

func (h *rateHistory) addSample(sample rateSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(h.samples[max(0, len(h.samples)+1-maxSampleCount):], sample)
}

// sumSteps adds up the samples in each of the last stepCount steps.
func (h *rateHistory) sumSteps(step time.Duration, stepCount uint32) (sums []*pb.RateSample) {
	h.mutex.Lock()
	samples, now := slices.Clone(h.samples), clock.Wall()
	h.mutex.Unlock()
	for _, sample := range samples {
		age := now.Sub(sample.endedAt)
		index := int64(stepCount) - 1 - int64(age/step)
		if index < 0 || age < 0 { // the clock may have been set back
			continue
		} else if len(sums) == 0 || sums[len(sums)-1].Index != uint32(index) {
			sums = append(sums, &pb.RateSample{Index: uint32(index), Link: &pb.Saturation{}, Disk: &pb.Saturation{}})
		}
		sample.addTo(sums[len(sums)-1], age%step)
	}
	return sums
}

// addTo takes the time from the end of s to the end of the step of sum.
func (s rateSample) addTo(sum *pb.RateSample, age time.Duration) {
	sum.ReceivedBytes += s.receivedBytes
	sum.SentBytes += s.sentBytes
	sum.RemoteReceivedBytes += s.remoteReceivedBytes
	sum.RemoteSentBytes += s.remoteSentBytes
	sum.DiskBytes += s.diskBytes
	addSaturation := func(isSaturated bool, total *pb.Saturation, byteCount int64) {
		if isSaturated {
			total.Millis, total.Bytes = total.Millis+s.duration.Milliseconds(), total.Bytes+byteCount
		}
	}
	addSaturation(s.isLinkSaturated, sum.Link, max(s.receivedBytes, s.sentBytes))
	addSaturation(s.isDiskSaturated, sum.Disk, int64(s.busyDiskRate*s.duration.Seconds()))
	seconds := (uint64(1)<<(s.duration.Round(time.Second)/time.Second) - 1) << (age / time.Second)
	if s.location == link.QueueAtSite {
		sum.SiteLinkSaturatedSeconds |= seconds
		sum.SiteLinkSaturatedBytes += max(s.remoteReceivedBytes, s.remoteSentBytes)
	}
	if s.location == link.QueueAtSite || s.location == link.QueueNowhere {
		sum.SiteLinkProbedSeconds |= seconds
	}
}

// GetRateHistory is empty unless RecordRates runs.
func (s controlService) GetRateHistory(_ context.Context, request *pb.GetRateHistoryRequest) (*pb.GetRateHistoryResponse, error) {
	step := time.Duration(request.GetStepNanos())
	if step < sampleInterval || step > time.Minute {
		return nil, newInvalidArgumentError(fmt.Errorf("step_nanos is %v, expected %v to %v", step, sampleInterval, time.Minute))
	}
	return &pb.GetRateHistoryResponse{Samples: s.rates.sumSteps(step, request.GetStepCount())}, nil
}

func (s *Server) readCounters() rateCounters {
	inbound, outbound := s.traffic.inbound.usage, s.traffic.outbound.usage
	return rateCounters{
		inbound.byteCount.Load(), outbound.byteCount.Load(), s.load.inboundBytes.Load(), s.load.outboundBytes.Load(), platform.CountDiskBytes(),
		inbound.waits.GetTotal(), outbound.waits.GetTotal(), s.diskQueue.GetBusyTime(),
	}
}

// RecordRates samples the depot until ctx ends. listTargets returns the depots to probe, or none if it fails.
func (s *Server) RecordRates(ctx context.Context, listTargets func() []exnode.Depot) {
	newTargets := make(chan []exnode.Depot, 1)
	var refresher sync.WaitGroup
	defer refresher.Wait()
	refresher.Go(func() {
		for delay := sampleInterval; wait.Sleep(ctx, delay) == nil; delay = min(targetIntervalFactor*delay, maxTargetInterval) {
			if targets := listTargets(); len(targets) > 0 && len(newTargets) == 0 {
				newTargets <- targets
			}
		}
	})
	locator := link.QueueLocator{Site: s.getSite(), MeasureRoundTrip: s.config.Dialer.MeasureRoundTrip}
	var targets []exnode.Depot
	var location link.QueueLocation // as probed during the current interval
	for last, lastAt := s.readCounters(), time.Now(); wait.Sleep(ctx, sampleInterval-time.Since(lastAt)) == nil; {
		counters, now := s.readCounters(), time.Now()
		sample := rateSample{rateCounters: counters.subtract(last), endedAt: clock.Wall(), duration: now.Sub(lastAt), location: location}
		disk, minWait := s.diskQueue.GetLoad(), time.Duration(saturatedShare*float64(sample.duration))
		hasBacklog := disk.IsSlow || float64(disk.BacklogBytes) >= minFastDiskBacklog.Seconds()*disk.BytesPerSecond
		sample.isLinkSaturated = location == link.QueueAtHost || max(sample.inboundWait, sample.outboundWait) >= minWait
		sample.isDiskSaturated, sample.busyDiskRate = sample.diskWait >= minWait && hasBacklog, disk.BytesPerSecond
		if sample.rateCounters != (rateCounters{}) || location != link.QueueUnknown {
			s.rates.addSample(sample)
		}
		if location = link.QueueUnknown; len(newTargets) > 0 {
			targets = <-newTargets
			locator.LocateQueue(ctx, targets) // an idle depot learns the round trips without queues
		} else if s.traffic.getRecentUserCount() > 0 || sample.receivedBytes+sample.sentBytes >= minProbedBytes {
			location = locator.LocateQueue(ctx, targets)
		}
		last, lastAt = counters, now
	}
}
