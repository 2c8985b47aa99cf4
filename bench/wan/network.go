//go:build linux

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxQueueDelay is the depth of a link's drop-tail queue.
	maxQueueDelay = 50 * time.Millisecond
	// Offsets in an IPv4 header of the last byte of each address.
	sourceSiteOffset, destinationSiteOffset = 15, 19
)

type linkConfig struct {
	roundTrip          time.Duration
	lossRate, megabits float64
}

// link is one direction of one site's connection.
type link struct {
	idleAt    time.Time
	byteCount atomic.Int64
}

func (l *link) getQueueDelay(now time.Time) time.Duration { return max(0, l.idleAt.Sub(now)) }

type packet struct {
	data      []byte
	deliverAt time.Time
}

type network struct {
	linkConfig
	device             io.ReadWriter
	uplinks, downlinks [256]link
	// paths has a queue for each pair of sites, in which delivery times never decrease.
	paths map[[2]byte]chan packet
}

func startNetwork(config linkConfig, device io.ReadWriter) *network {
	n := &network{linkConfig: config, device: device, paths: map[[2]byte]chan packet{}}
	go func() {
		buffer := make([]byte, 1<<16)
		for length, err := device.Read(buffer); err == nil; length, err = device.Read(buffer) {
			if isIPv4 := buffer[0]>>4 == 4; isIPv4 && rand.Float64() >= n.lossRate {
				n.sendPacket(buffer[:length], time.Now())
			}
		}
	}()
	return n
}

func (n *network) sendPacket(data []byte, now time.Time) {
	sites := [2]byte{data[sourceSiteOffset], data[destinationSiteOffset]}
	uplink, downlink := &n.uplinks[sites[0]], &n.downlinks[sites[1]]
	queueDelay := max(uplink.getQueueDelay(now), downlink.getQueueDelay(now))
	if queueDelay > maxQueueDelay {
		return
	}
	transmitTime := time.Duration(float64(8*len(data)) / n.megabits * float64(time.Microsecond))
	for _, link := range []*link{uplink, downlink} {
		link.idleAt = now.Add(link.getQueueDelay(now) + transmitTime)
		link.byteCount.Add(int64(len(data)))
	}
	if n.paths[sites] == nil {
		n.paths[sites] = make(chan packet, 1<<14)
		go n.deliverPackets(n.paths[sites])
	}
	n.paths[sites] <- packet{data: slices.Clone(data), deliverAt: now.Add(queueDelay + transmitTime + n.roundTrip/2)}
}

func (n *network) deliverPackets(path <-chan packet) {
	for packet := range path {
		time.Sleep(time.Until(packet.deliverAt))
		_, _ = n.device.Write(packet.data) // a failure is one more lost packet
	}
}

func (n *network) printTraffic(output io.Writer) {
	for site := range n.uplinks {
		if sent, received := n.uplinks[site].byteCount.Load(), n.downlinks[site].byteCount.Load(); sent+received > 0 {
			fmt.Fprintf(output, "wan: 192.0.2.%d sent %.1f MB and received %.1f MB\n", site, float64(sent)/1e6, float64(received)/1e6)
		}
	}
}
