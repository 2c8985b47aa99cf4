//go:build linux

package main

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// siteSet has one bit for each site index.
type siteSet uint64

const allSites = ^siteSet(0)

func (s siteSet) contains(siteIndex int) bool { return s>>siteIndex&1 == 1 }

type placedExtent struct {
	digest exnode.Digest
	length int64
	sites  siteSet
}

// linkLoad is the least traffic that a set of transfers needs.
type linkLoad struct {
	rates []float64 // bytes per second, of each site's uplink and of its downlink
	// sentBytes can leave through the uplink of any site of their key.
	sentBytes     map[siteSet]int64
	receivedBytes []int64
	receivers     map[exnode.Digest]siteSet
}

func newLinkLoad(rates []float64) *linkLoad {
	return &linkLoad{rates: rates, sentBytes: map[siteSet]int64{}, receivedBytes: make([]int64, len(rates)), receivers: map[exnode.Digest]siteSet{}}
}

// addRead counts an extent once for all readers at a site, and not at all if the site has a replica.
func (l *linkLoad) addRead(siteIndex int, extents []placedExtent) {
	for _, extent := range extents {
		if !(extent.sites | l.receivers[extent.digest]).contains(siteIndex) {
			l.receivers[extent.digest] |= 1 << siteIndex
			l.sentBytes[extent.sites] += extent.length
			l.receivedBytes[siteIndex] += extent.length
		}
	}
}

// addWrite assumes the best placement: one replica stays at the writer's site, and any site may forward the third.
func (l *linkLoad) addWrite(siteIndex int, byteCount int64) {
	l.sentBytes[1<<siteIndex] += byteCount
	l.sentBytes[allSites] += byteCount
}

// computeBound returns the least time in which the links can carry the load, rounded up to 10 ms.
func (l *linkLoad) computeBound() time.Duration {
	const step = 10 * time.Millisecond
	low, high := time.Duration(0), time.Hour/step
	for low < high {
		if middle := (low + high) / 2; l.isFeasible((middle * step).Seconds()) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return high * step
}

// isFeasible solves the maximum flow from the sets of senders to their uplinks.
func (l *linkLoad) isFeasible(seconds float64) bool {
	sets := slices.Collect(maps.Keys(l.sentBytes))
	source, sink := len(l.rates)+len(sets), len(l.rates)+len(sets)+1
	graph := make(flowGraph, sink+1)
	for node := range graph {
		graph[node] = map[int]int64{}
	}
	for siteIndex, rate := range l.rates {
		if graph[siteIndex][sink] = int64(rate * seconds); l.receivedBytes[siteIndex] > graph[siteIndex][sink] {
			return false
		}
	}
	var unsentBytes int64
	for index, set := range sets {
		node := len(l.rates) + index
		graph[source][node] = l.sentBytes[set]
		unsentBytes += l.sentBytes[set]
		for siteIndex := range l.rates {
			if set.contains(siteIndex) {
				graph[node][siteIndex] = l.sentBytes[set]
			}
		}
	}
	for pushed := int64(1); pushed > 0; unsentBytes -= pushed {
		pushed = graph.pushFlow(source, sink)
	}
	return unsentBytes == 0
}

// flowGraph has the residual capacity from each node to others.
type flowGraph []map[int]int64

// pushFlow saturates a shortest augmenting path, as in the Edmonds-Karp algorithm, and returns the flow that it has added.
func (g flowGraph) pushFlow(source, sink int) int64 {
	previous, flows := make([]int, len(g)), make([]int64, len(g))
	flows[source] = math.MaxInt64
	for queue := []int{source}; len(queue) > 0 && flows[sink] == 0; queue = queue[1:] {
		for next, capacity := range g[queue[0]] {
			if capacity > 0 && flows[next] == 0 {
				previous[next], flows[next], queue = queue[0], min(flows[queue[0]], capacity), append(queue, next)
			}
		}
	}
	for node := sink; flows[sink] > 0 && node != source; node = previous[node] {
		g[previous[node]][node] -= flows[sink]
		g[node][previous[node]] += flows[sink]
	}
	return flows[sink]
}
