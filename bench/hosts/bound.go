//go:build linux

package main

import (
	"cmp"
	"math"
	"time"

	"github.com/suvela/depotfs/bench/internal/maxflow"
)

const replicaCount = 3

func (s site) getLinkRate() float64 { return s.megabits * payloadPerMegabit }

func (s site) getClientRate() float64 { return s.clientMegabits * payloadPerMegabit }

// sumDepotRates returns the bytes per second that the site's depots can store or serve.
func (s site) sumDepotRates() (rate float64) {
	for _, d := range s.depots {
		rate += min(d.megabits*payloadPerMegabit, cmp.Or(d.diskRate, math.Inf(1)))
	}
	return rate
}

// computeWriteRate returns the bytes per second that hostCount hosts of one site can save, while as many hosts at each of
// followerSites receive them. That is the maximum flow in which each byte goes to three distinct sites. It assumes that
// forwarding and following cost no disk time, and that a replica at a follower's site also serves that follower.
func (n network) computeWriteRate(writerSite, hostCount int, followerSites ...int) float64 {
	limit := min(float64(hostCount)*n[writerSite].getClientRate(), n[writerSite].getLinkRate())
	for _, index := range followerSites {
		limit = min(limit, float64(hostCount)*n[index].getClientRate(), n[index].getLinkRate())
	}
	const referenceSeconds = 100
	byteCount := referenceSeconds * limit
	return byteCount / maxflow.SearchDuration(func(seconds float64) bool {
		var storedBytes float64
		for _, s := range n {
			storedBytes += min(byteCount, seconds*s.getLinkRate(), seconds*s.sumDepotRates())
		}
		return seconds >= referenceSeconds && storedBytes >= replicaCount*byteCount*(1-1e-9)
	}).Seconds()
}

// computeReadBound returns the least time in which hostCount hosts of one site read extents from the disks of the sites that have them.
func (n network) computeReadBound(extents maxflow.Demands, readerSite, hostCount int) time.Duration {
	rates := make([]float64, len(n))
	for index, s := range n {
		rates[index] = min(s.getLinkRate(), s.sumDepotRates())
	}
	reader := n[readerSite]
	rates[readerSite] = reader.sumDepotRates()
	var totalBytes, localBytes float64
	for sites, byteCount := range extents {
		if totalBytes += float64(byteCount); sites.Contains(readerSite) {
			localBytes += float64(byteCount)
		}
	}
	return max(extents.ComputeBound(rates), maxflow.SearchDuration(func(seconds float64) bool {
		arrivedBytes := min(localBytes, seconds*rates[readerSite]) + seconds*reader.getLinkRate()
		return min(arrivedBytes, seconds*float64(hostCount)*reader.getClientRate()) >= totalBytes
	}))
}

func computeTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}
