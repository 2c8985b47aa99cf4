package reconcile

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
)

// shortage is copies that need space at any of the same sites.
type shortage struct {
	sites        []exnode.Site
	isEssential  bool
	length       int64 // of the longest extent
	byteCount    int64
	missingBytes int64 // of byteCount, for which no space is free
}

// isRepairShort reports whether an essential copy lacks space.
func isRepairShort(shortages []shortage) bool {
	return slices.ContainsFunc(shortages, func(next shortage) bool { return next.isEssential && next.missingBytes > 0 })
}

type shortageKey struct {
	sites       string
	isEssential bool
	lengthClass int
}

func newShortageKey(sites []exnode.Site, isEssential bool, length int64) shortageKey {
	var names strings.Builder
	for _, site := range sites {
		names.WriteString(string(site) + "/")
	}
	return shortageKey{names.String(), isEssential, bits.Len64(uint64(length))}
}

// shortageSet groups the copies that a scan finds, so that its size does not grow with their number.
type shortageSet map[shortageKey]shortage

// addCopies records the copies that take an extent to k, or else one, unless every target site has a penalty.
func (s shortageSet) addCopies(space *spaceMap, work plan, extent *extentState) {
	sites := exnode.SubtractSites(work.targetSites, space.penalizedSites)
	if len(sites) == 0 {
		return
	}
	length, copyCount := extent.Length, min(max(extent.content.Policy.MinReplicas-len(work.lastingSites), 1), len(sites))
	key := newShortageKey(sites, work.isEssential, length)
	s[key] = shortage{sites: sites, isEssential: work.isEssential, length: max(length, s[key].length), byteCount: int64(copyCount)*length + s[key].byteCount}
}

// listShortages returns nothing if all the copies fit into the free space. Otherwise it returns all
// groups, because they compete for that space. So room is made while the copies that fit are running.
func (s shortageSet) listShortages(space *spaceMap) []shortage {
	shortages, isShort := slices.SortedFunc(maps.Values(s), compareShortages), false
	var depots []*depotSpace
	for _, depot := range space.listDepots(space.sites) {
		depots = append(depots, new(*depot))
	}
	space = newSpaceMap(depots)
	for index, next := range shortages {
		shortages[index].missingBytes = max(0, startSearch(space, next).remainingBytes)
		isShort = isShort || shortages[index].missingBytes > 0
	}
	if !isShort {
		return nil
	}
	return shortages
}

// compareShortages puts the essential shortages first, and of those the shortest extents.
func compareShortages(a, b shortage) int {
	if a.isEssential != b.isEssential {
		if a.isEssential {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.length, b.length), slices.Compare(a.sites, b.sites))
}

// shortageTable passes the latest findings of each scanner to the displacer.
type shortageTable struct {
	mutex   sync.Mutex
	results [scannerCount]scanResult
	version int

	isRepairShort atomic.Bool
}

func (t *shortageTable) publishResult(scanner int, result scanResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(result.shortages)+len(t.results[scanner].shortages) > 0 {
		t.version++
	}
	t.results[scanner] = result
	t.isRepairShort.Store(slices.ContainsFunc(t.results[:], func(result scanResult) bool { return isRepairShort(result.shortages) }))
}

func (t *shortageTable) listOverloadedSites() (sites []exnode.Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range t.results {
		sites = append(sites, result.overloadedSites...)
	}
	return sites
}

// readResults omits the shortages of a scan that preceded the return of one of sites. The replicas
// there may have ended them, and its free space would attract needless moves. Another scan follows.
func (t *shortageTable) readResults(sites []exnode.Site) (results []scanResult, hasEssentialWork bool, version int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range t.results {
		hasEssentialWork = hasEssentialWork || result.hasEssentialWork
		if len(result.shortages) > 0 && len(exnode.SubtractSites(sites, result.space.sites)) == 0 {
			results = append(results, result)
		}
	}
	return results, hasEssentialWork, t.version
}
