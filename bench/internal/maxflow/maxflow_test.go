package maxflow

import (
	"math/rand/v2"
	"testing"
)

// By the max-flow min-cut theorem, the bound is that of the set of uplinks with the most bytes that only it can send.
func TestBoundEqualsMinimumCut(t *testing.T) {
	const siteCount = 6
	for seed := range uint64(50) {
		random, demands, rates := rand.New(rand.NewPCG(seed, 0)), Demands{}, make([]float64, siteCount)
		for index := range rates {
			rates[index] = 1e6 * float64(1+random.IntN(100))
		}
		for range 12 {
			demands[SiteSet(1+random.IntN(1<<siteCount-1))] += random.Int64N(1e9)
		}
		var expected float64
		for cut := SiteSet(1); cut < 1<<siteCount; cut++ {
			var byteCount, rate float64
			for set, sentBytes := range demands {
				if set&^cut == 0 {
					byteCount += float64(sentBytes)
				}
			}
			for index := range siteCount {
				if cut.Contains(index) {
					rate += rates[index]
				}
			}
			expected = max(expected, byteCount/rate)
		}
		if bound := demands.ComputeBound(rates).Seconds(); bound < expected || bound > expected+0.011 {
			t.Errorf("seed %d: bound is %.3f s, expected %.3f s", seed, bound, expected)
		}
	}
}
