//go:build linux

package main

import (
	"sync"
	"time"

	"github.com/suvela/depotfs/bench/internal/wan"
)

const (
	// maxBurstsInTransit bounds the memory of a site's link. It exceeds what 10 Gbit/s puts on a long one.
	maxBurstsInTransit = 1 << 16
	// maxBurstsAtHost does that for a host's link, which has no delay.
	maxBurstsAtHost = 1 << 13
	// minSleep is half the resolution of timers. A burst that is due sooner is delivered at once.
	minSleep = 500 * time.Microsecond
)

// deliveryFunc takes a burst that arrives at the time now.
type deliveryFunc func(data burst, now time.Time)

// link is one direction of a site's or a host's connection: a drop-tail queue, a rate and a delay.
type link struct {
	megabits          float64
	queueDepth, delay time.Duration
	maxBurstCount     int
	deliver           deliveryFunc

	mutex     sync.Mutex
	factor    float64
	idleAt    time.Time
	usage     wan.Usage
	inTransit chan delayedBurst // created by the first burst
}

type delayedBurst struct {
	burst
	deliverAt time.Time
}

func (l *link) computeTransmitTime(byteCount int) time.Duration {
	return time.Duration(float64(8*byteCount) / (l.megabits * l.factor) * float64(time.Microsecond))
}

// enqueueBurst drops the packets that do not fit in the queue.
func (l *link) enqueueBurst(data burst, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queueDelay, packetCount := max(0, l.idleAt.Sub(now)), data.countPackets()
	if queueDelay >= l.queueDepth || l.factor == 0 {
		return
	}
	fittingCount := 1 + int((l.queueDepth-queueDelay)/max(1, l.computeTransmitTime(data.countWireBytes()/packetCount)))
	data = data.slicePackets(0, min(fittingCount, packetCount))
	if l.inTransit == nil {
		l.inTransit = make(chan delayedBurst, l.maxBurstCount)
		go l.deliverBursts()
	}
	transmitTime := l.computeTransmitTime(data.countWireBytes())
	l.idleAt = now.Add(queueDelay + transmitTime)
	l.usage.Bytes += int64(data.countWireBytes())
	l.usage.BusyTime += transmitTime
	l.inTransit <- delayedBurst{data, l.idleAt.Add(l.delay)}
}

func (l *link) deliverBursts() {
	for delayed := range l.inTransit {
		if remaining := time.Until(delayed.deliverAt); remaining >= minSleep {
			time.Sleep(remaining)
		}
		l.deliver(delayed.burst, delayed.deliverAt)
	}
}

func (l *link) Scale(factor float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.factor = factor
}

func (l *link) GetUsage() wan.Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.usage
}
