//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxBurstsInTransit bounds the memory of one link. It exceeds what 10 Gbit/s puts on a long one.
const maxBurstsInTransit = 1 << 16

// link is one direction of one site's connection: a drop-tail queue, a rate and a delay.
type link struct {
	megabits          float64
	queueDepth, delay time.Duration
	deliver           func(data burst, now time.Time)

	mutex     sync.Mutex
	idleAt    time.Time
	byteCount int64
	inTransit chan delayedBurst // created by the first burst
}

type delayedBurst struct {
	burst
	deliverAt time.Time
}

func (l *link) computeTransmitTime(byteCount int) time.Duration {
	return time.Duration(float64(8*byteCount) / l.megabits * float64(time.Microsecond))
}

// enqueueBurst drops the packets that do not fit in the queue.
func (l *link) enqueueBurst(data burst, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queueDelay, packetCount := max(0, l.idleAt.Sub(now)), data.countPackets()
	if queueDelay >= l.queueDepth {
		return
	}
	fittingCount := 1 + int((l.queueDepth-queueDelay)/max(1, l.computeTransmitTime(data.countWireBytes()/packetCount)))
	data = data.slicePackets(0, min(fittingCount, packetCount))
	if l.inTransit == nil {
		l.inTransit = make(chan delayedBurst, maxBurstsInTransit)
		go l.deliverBursts()
	}
	l.idleAt = now.Add(queueDelay + l.computeTransmitTime(data.countWireBytes()))
	l.byteCount += int64(data.countWireBytes())
	l.inTransit <- delayedBurst{data, l.idleAt.Add(l.delay)}
}

func (l *link) deliverBursts() {
	for delayed := range l.inTransit {
		time.Sleep(time.Until(delayed.deliverAt))
		l.deliver(delayed.burst, delayed.deliverAt)
	}
}

func (l *link) getByteCount() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byteCount
}

// network joins every site's uplink to every site's downlink.
type network struct {
	lossRate           float64
	uplinks, downlinks [256]*link
}

func startNetwork(o options, queues []int) *network {
	n := &network{lossRate: o.lossRate}
	for site := range n.uplinks {
		newLink := func(deliver func(burst, time.Time)) *link {
			return &link{
				megabits: cmp.Or(o.overrides[site].megabits, o.defaults.megabits), queueDepth: o.queueDepth,
				delay: cmp.Or(o.overrides[site].roundTrip, o.defaults.roundTrip) / 4, deliver: deliver,
			}
		}
		n.uplinks[site] = newLink(n.forwardBurst)
		n.downlinks[site] = newLink(func(data burst, _ time.Time) {
			_, _ = unix.Write(queues[site%len(queues)], data) // a failure is one more loss
		})
	}
	for _, queue := range queues {
		go n.readQueue(queue)
	}
	return n
}

func (n *network) readQueue(queue int) {
	buffer := make(burst, ipOffset+1<<16)
	for {
		if length, err := unix.Read(queue, buffer); err == nil && buffer.isIPv4() {
			n.uplinks[buffer[sourceSiteOffset]].enqueueBurst(slices.Clone(buffer[:length]), time.Now())
		}
	}
}

// forwardBurst loses each packet of a burst independently, and passes the others to their downlink.
func (n *network) forwardBurst(data burst, now time.Time) {
	first, packetCount := 0, data.countPackets()
	for index := range packetCount + 1 {
		if index < packetCount && rand.Float64() >= n.lossRate {
			continue
		}
		if index > first {
			n.downlinks[data[destinationSiteOffset]].enqueueBurst(data.slicePackets(first, index), now)
		}
		first = index + 1
	}
}

func (n *network) printTraffic(output io.Writer) {
	for site := range n.uplinks {
		if sent, received := n.uplinks[site].getByteCount(), n.downlinks[site].getByteCount(); sent+received > 0 {
			fmt.Fprintf(output, "wan: 192.0.2.%d sent %.1f MB and received %.1f MB\n", site, float64(sent)/1e6, float64(received)/1e6)
		}
	}
}
