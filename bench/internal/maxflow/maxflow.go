// Package maxflow computes the least time in which sites can do work that any one of several may do.
package maxflow

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// SiteSet has one bit for each site index.
type SiteSet uint64

// AllSites contains every index.
const AllSites = ^SiteSet(0)

// Contains reports whether the set has the site with a zero-based index.
func (s SiteSet) Contains(siteIndex int) bool { return s>>siteIndex&1 == 1 }

// Demands has the bytes that may be divided among the sites of each key.
type Demands map[SiteSet]int64

// ComputeBound returns the least time in which sites with the given bytes per second serve the demands.
func (d Demands) ComputeBound(rates []float64) time.Duration {
	return SearchDuration(func(seconds float64) bool { return d.isFeasible(rates, seconds) })
}

// SearchDuration returns the least feasible duration of up to an hour, rounded up to 10 ms.
func SearchDuration(isFeasible func(seconds float64) bool) time.Duration {
	const step = 10 * time.Millisecond
	return step * time.Duration(sort.Search(int(time.Hour/step), func(count int) bool { return isFeasible(float64(count) * step.Seconds()) }))
}

// isFeasible solves the maximum flow from the sets to their sites.
func (d Demands) isFeasible(rates []float64, seconds float64) bool {
	sets := slices.Collect(maps.Keys(d))
	source, sink := len(rates)+len(sets), len(rates)+len(sets)+1
	graph := make(flowGraph, sink+1)
	for node := range graph {
		graph[node] = map[int]int64{}
	}
	for siteIndex, rate := range rates {
		graph[siteIndex][sink] = int64(rate * seconds)
	}
	var unsentBytes int64
	for index, set := range sets {
		node := len(rates) + index
		graph[source][node] = d[set]
		unsentBytes += d[set]
		for siteIndex := range rates {
			if set.Contains(siteIndex) {
				graph[node][siteIndex] = d[set]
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
