//go:build linux

package main

import (
	"time"

	"github.com/suvela/depotfs/bench/internal/maxflow"
	"github.com/suvela/depotfs/exnode"
)

type placedExtent struct {
	digest exnode.Digest
	length int64
	sites  maxflow.SiteSet
}

// linkLoad is the least traffic that a set of transfers needs.
type linkLoad struct {
	rates []float64 // bytes per second, of each site's uplink and of its downlink
	// sentBytes can leave through the uplink of any site of their key.
	sentBytes     maxflow.Demands
	receivedBytes maxflow.Demands
	receivers     map[exnode.Digest]maxflow.SiteSet
}

func newLinkLoad(rates []float64) *linkLoad {
	return &linkLoad{rates: rates, sentBytes: maxflow.Demands{}, receivedBytes: maxflow.Demands{}, receivers: map[exnode.Digest]maxflow.SiteSet{}}
}

// addRead counts an extent once for all readers at a site, and not at all if the site has a replica.
func (l *linkLoad) addRead(siteIndex int, extents []placedExtent) {
	for _, extent := range extents {
		if !(extent.sites | l.receivers[extent.digest]).Contains(siteIndex) {
			l.receivers[extent.digest] |= 1 << siteIndex
			l.sentBytes[extent.sites] += extent.length
			l.receivedBytes[1<<siteIndex] += extent.length
		}
	}
}

// addWrite assumes the best placement: one replica stays at the writer's site, and any site may forward the third.
func (l *linkLoad) addWrite(siteIndex int, byteCount int64) {
	l.sentBytes[1<<siteIndex] += byteCount
	l.sentBytes[maxflow.AllSites] += byteCount
}

// computeBound returns the least time in which the links can carry the load.
func (l *linkLoad) computeBound() time.Duration {
	return max(l.sentBytes.ComputeBound(l.rates), l.receivedBytes.ComputeBound(l.rates))
}
