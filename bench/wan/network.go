//go:build linux

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/bench/internal/wan"
)

// network joins the hosts of each site, and every site's uplink to every site's downlink.
type network struct {
	lossRate float64
	hosts    map[[4]byte]*host
}

type site struct{ uplink, downlink *link }

type host struct {
	site          *site
	send, receive deliveryFunc
}

// startNetwork adds the links of layout to resources.
func startNetwork(o options, layout wan.Layout, queues []int, resources Resources) {
	n := &network{lossRate: o.lossRate, hosts: map[[4]byte]*host{}}
	for siteIndex, siteConfig := range layout.Sites {
		addSiteLink := func(kind string, deliver deliveryFunc) *link {
			l := &link{
				megabits: siteConfig.Megabits, factor: 1, queueDepth: o.queueDepth, delay: siteConfig.RoundTrip / 4,
				maxBurstCount: maxBurstsInTransit, deliver: deliver,
			}
			resources[wan.FormatSiteResource(siteIndex, kind)] = l
			return l
		}
		s := &site{addSiteLink(wan.Uplink, n.forwardBurst), addSiteLink(wan.Downlink, n.deliverToHost)}
		for _, hostConfig := range siteConfig.Hosts {
			addHostLink := func(kind string, deliver deliveryFunc) deliveryFunc {
				if hostConfig.Megabits == 0 {
					return deliver
				}
				l := &link{megabits: hostConfig.Megabits, factor: 1, queueDepth: o.queueDepth, maxBurstCount: maxBurstsAtHost, deliver: deliver}
				resources[wan.FormatHostResource(hostConfig.Address, kind)] = l
				return l.enqueueBurst
			}
			queue := queues[len(n.hosts)%len(queues)]
			n.hosts[hostConfig.Address.As4()] = &host{
				site: s, send: addHostLink(wan.Uplink, n.routeBurst),
				receive: addHostLink(wan.Downlink, func(data burst, _ time.Time) {
					_, _ = unix.Write(queue, data) // a failure is one more loss
				}),
			}
		}
	}
	for _, queue := range queues {
		go n.readQueue(queue)
	}
}

func (n *network) getSender(data burst) *host { return n.hosts[data.getAddress(sourceOffset)] }

func (n *network) getReceiver(data burst) *host { return n.hosts[data.getAddress(destinationOffset)] }

func (n *network) readQueue(queue int) {
	buffer := make(burst, ipOffset+1<<16)
	for {
		length, err := unix.Read(queue, buffer)
		if err == nil && buffer.isIPv4() && n.getSender(buffer) != nil && n.getReceiver(buffer) != nil {
			n.getSender(buffer).send(slices.Clone(buffer[:length]), time.Now())
		}
	}
}

// routeBurst takes a burst that has left its host.
func (n *network) routeBurst(data burst, now time.Time) {
	if origin := n.getSender(data).site; origin != n.getReceiver(data).site {
		origin.uplink.enqueueBurst(data, now)
	} else {
		n.deliverToHost(data, now)
	}
}

func (n *network) deliverToHost(data burst, now time.Time) { n.getReceiver(data).receive(data, now) }

// forwardBurst loses each packet of a burst independently, and passes the others to their downlink.
func (n *network) forwardBurst(data burst, now time.Time) {
	first, packetCount := 0, data.countPackets()
	for index := range packetCount + 1 {
		if index < packetCount && rand.Float64() >= n.lossRate {
			continue
		}
		if index > first {
			n.getReceiver(data).site.downlink.enqueueBurst(data.slicePackets(first, index), now)
		}
		first = index + 1
	}
}

func printTraffic(output io.Writer, layout wan.Layout, resources Resources) {
	for index, site := range layout.Sites {
		sent := resources[wan.FormatSiteResource(index, wan.Uplink)].GetUsage().Bytes
		received := resources[wan.FormatSiteResource(index, wan.Downlink)].GetUsage().Bytes
		if sent+received > 0 {
			fmt.Fprintf(output, "wan: %s sent %.1f MB and received %.1f MB\n", site.Hosts[0].Address, float64(sent)/1e6, float64(received)/1e6)
		}
	}
}
