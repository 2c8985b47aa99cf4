package fetch

import (
	"slices"
	"sync"
	"unique"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/suvela/depotfs/exnode"
)

const (
	// A Tracker remembers maxTrackedCaches for each of the maxTrackedAllocations that were announced last.
	maxTrackedAllocations, maxTrackedCaches = 1 << 14, 64
	// peerCount is how many caches an announcement returns. They are the latest ones, so that each
	// cache is named to equally many others, and the first does not have to serve them all.
	peerCount = 6
)

// Tracker remembers the caches that have loaded this depot's allocations. It is safe for concurrent use.
type Tracker struct {
	mutex  sync.Mutex
	caches *simplelru.LRU[exnode.AllocationID, []unique.Handle[exnode.Depot]]
}

// NewTracker returns an empty Tracker.
func NewTracker() *Tracker {
	caches, _ := simplelru.NewLRU[exnode.AllocationID, []unique.Handle[exnode.Depot]](maxTrackedAllocations, nil) // fails only for a size below 1
	return &Tracker{caches: caches}
}

// Announce records cache, and returns only caches that announced id before it first did. So no two caches wait for each other.
func (t *Tracker) Announce(id exnode.AllocationID, cache exnode.Depot) (peers []exnode.Depot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlier, _ := t.caches.Get(id)
	if index := slices.Index(earlier, unique.Make(cache)); index >= 0 {
		earlier = earlier[:index]
	} else {
		t.caches.Add(id, append(earlier[max(0, len(earlier)+1-maxTrackedCaches):], unique.Make(cache)))
	}
	for _, peer := range earlier[max(0, len(earlier)-peerCount):] {
		peers = append(peers, peer.Value())
	}
	return peers
}
