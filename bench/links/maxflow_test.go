//go:build linux

package main

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/suvela/depotfs/exnode"
)

func TestBoundCountsAnExtentOncePerSite(t *testing.T) {
	load := newLinkLoad([]float64{1000, 1000, 100})
	extents := []placedExtent{{digest: exnode.Digest{1}, length: 500, sites: 0b011}, {digest: exnode.Digest{2}, length: 900, sites: 0b101}}
	load.addRead(2, extents)
	load.addRead(2, extents)
	if bound := load.computeBound(); bound != 5*time.Second {
		t.Errorf("bound is %v, expected 5s for 500 bytes on a downlink of 100 bytes/s", bound)
	}
}

// By the max-flow min-cut theorem, the bound is that of the set of uplinks with the most bytes that only it can send.
func TestBoundEqualsMinimumCut(t *testing.T) {
	const siteCount = 6
	for seed := range uint64(50) {
		random, load := rand.New(rand.NewPCG(seed, 0)), newLinkLoad(make([]float64, siteCount))
		for index := range load.rates {
			load.rates[index] = 1e6 * float64(1+random.IntN(100))
		}
		for range 12 {
			load.sentBytes[siteSet(1+random.IntN(1<<siteCount-1))] += random.Int64N(1e9)
		}
		var expected float64
		for cut := siteSet(1); cut < 1<<siteCount; cut++ {
			var byteCount, rate float64
			for set, sentBytes := range load.sentBytes {
				if set&^cut == 0 {
					byteCount += float64(sentBytes)
				}
			}
			for index := range siteCount {
				if cut.contains(index) {
					rate += load.rates[index]
				}
			}
			expected = max(expected, byteCount/rate)
		}
		if bound := load.computeBound().Seconds(); bound < expected || bound > expected+0.011 {
			t.Errorf("seed %d: bound is %.3f s, expected %.3f s", seed, bound, expected)
		}
	}
}
