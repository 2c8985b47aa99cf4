//go:build linux

package main

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/suvela/depotfs/bench/internal/wan"
)

const (
	// payloadPerMegabit is what TCP carries in 1,500-byte packets, in bytes per second.
	payloadPerMegabit = 1e6 / 8 * 1448 / 1500
	// A real disk seeks in the time that it needs for a 32nd of an extent of 64 MiB. A slower one does so for an extent of 4 MiB.
	minSeekTime, bytesPerSeek = 10 * time.Millisecond, 128 << 10
	defaultCapacity           = 50 << 30
	// Depots without a disk share one file system, which must hold the capacities of a site, or that counts as full.
	memoryCapacity = 8 << 30
	// The last byte of an address is 1 for a site's manager. Its clients follow, and then its depots.
	firstClientNumber, firstDepotNumber = 2, 20
)

// network is a list of sites.
type network []site

type site struct {
	megabits       float64
	roundTrip      time.Duration
	hasManager     bool
	clientCount    int
	clientMegabits float64
	depots         []depot
}

type depot struct {
	megabits float64
	diskRate float64 // in bytes per second; zero keeps the data in the scratch directory
	capacity int64
}

// newSite applies -scale and -depot-factor. With a depotCount of zero, the site has only clients.
func newSite(megabits float64, depotCount int, depotMegabits, diskRate float64) site {
	d := depot{megabits: *rateScale * depotMegabits, diskRate: *rateScale * diskRate, capacity: defaultCapacity}
	if diskRate == 0 {
		d.capacity = memoryCapacity / int64(*depotScale)
	}
	return site{megabits: scaleSiteRate(megabits), roundTrip: 80 * time.Millisecond, depots: slices.Repeat([]depot{d}, *depotScale*depotCount)}
}

func scaleSiteRate(megabits float64) float64 { return *rateScale * float64(*depotScale) * megabits }

// withClients gives the site count transfer hosts.
func (s site) withClients(count int, megabits float64) site {
	s.clientCount, s.clientMegabits = count, scaleSiteRate(megabits)
	return s
}

// withManagers puts five managers at the sites from firstIndex on.
func (n network) withManagers(firstIndex int) network {
	for index := range 5 {
		n[firstIndex+index].hasManager = true
	}
	return n
}

// withVariation applies -seed: round trips of 20 to 250 ms, and depots with 0.5 to 1.5 times their link and their disk.
func (n network) withVariation() network {
	if *networkSeed == 0 {
		return n
	}
	random := rand.New(rand.NewPCG(*networkSeed, 0))
	for siteIndex := range n {
		s := &n[siteIndex]
		s.roundTrip, s.depots = time.Duration(20+random.IntN(231))*time.Millisecond, slices.Clone(s.depots)
		for index := range s.depots {
			s.depots[index].megabits *= 0.5 + random.Float64()
			s.depots[index].diskRate *= 0.5 + random.Float64()
		}
	}
	return n
}

func getAddress(siteIndex, hostNumber int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(siteIndex + 1), byte(hostNumber)})
}

func getDepotAddress(siteIndex, depotIndex int) netip.Addr {
	return getAddress(siteIndex, firstDepotNumber+depotIndex)
}

// host is one of a site's transfer hosts.
type host struct{ siteIndex, index int }

func (h host) getAddress() netip.Addr { return getAddress(h.siteIndex, firstClientNumber+h.index) }

func (n network) buildLayout() (layout wan.Layout) {
	for siteIndex, s := range n {
		hosts := []wan.Host{{Address: getAddress(siteIndex, 1)}}
		for index := range s.clientCount {
			hosts = append(hosts, wan.Host{Address: host{siteIndex, index}.getAddress(), Megabits: s.clientMegabits})
		}
		for index, d := range s.depots {
			h := wan.Host{Address: getDepotAddress(siteIndex, index), Megabits: d.megabits}
			if d.diskRate > 0 {
				seekTime := max(minSeekTime, time.Duration(bytesPerSeek/d.diskRate*float64(time.Second)))
				h.Disk = wan.Disk{Size: (d.capacity>>30 + 4) << 30, BytesPerSecond: d.diskRate, SeekTime: seekTime}
			}
			hosts = append(hosts, h)
		}
		layout.Sites = append(layout.Sites, wan.Site{Megabits: s.megabits, RoundTrip: s.roundTrip, Hosts: hosts})
	}
	return layout
}
