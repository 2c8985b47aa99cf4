package reclaim

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// Shortage is copies that need space at any of the same sites.
type Shortage struct {
	Sites        []exnode.Site
	IsEssential  bool
	Length       int64 // of the longest extent
	ByteCount    int64
	MissingBytes int64 // of byteCount, for which no space is free
	// hasPenalizedSpace means that a target site that has just failed to answer has room, and that the extents have more than one replica.
	hasPenalizedSpace bool
}

func (s Shortage) isUnmetRepair() bool { return s.IsEssential && s.MissingBytes > 0 }

// isRepairShort reports whether an essential copy lacks space.
func isRepairShort(shortages []Shortage) bool {
	return slices.ContainsFunc(shortages, Shortage.isUnmetRepair)
}

// compareShortages puts the essential shortages first, and of those the shortest extents.
func compareShortages(a, b Shortage) int {
	if a.IsEssential != b.IsEssential {
		if a.IsEssential {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.Length, b.Length), slices.Compare(a.Sites, b.Sites))
}

// Findings is what one scan has found out about space.
type Findings struct {
	Space *plan.SpaceMap // on which the scan was based
	// Shortages is empty if all the copies fit into the free space. Otherwise it has all of them, because they compete
	// for that space. So room is made while the copies that fit are running.
	Shortages        []Shortage
	HasEssentialWork bool // that can start, or that waits for space

	isRepairShort bool
	// hasSavedExtentBelowK leaves out pending files, whose uploads replace missing replicas themselves.
	hasSavedExtentBelowK bool
	// These say which kinds of file have an extent that blocks a drain.
	isDrainBlockedByTrash, isDrainBlockedBySavedFile bool
	undrainedSiteCount                               int
	// awaitedSpace is missing from Space, although its depots may be back by now.
	awaitedSpace    []directory.Entry
	unansweredSites []exnode.Site
	// groups has the copies so far. Its size does not grow with their number.
	groups map[shortageKey]Shortage
}

type shortageKey struct {
	sites                          string
	isEssential, hasPenalizedSpace bool
	lengthClass                    int
}

// NewFindings starts the findings of a scan of current.
func NewFindings(current *plan.Snapshot) *Findings {
	return &Findings{
		Space: current.Space, awaitedSpace: listAwaitedSpace(current), groups: map[shortageKey]Shortage{},
		undrainedSiteCount: len(current.View.Depots().CountUndrainedBySite()), unansweredSites: current.UnansweredSites,
	}
}

// AddExtent records the copies that take extent to k, or else one, unless every target site has a penalty.
func (f *Findings) AddExtent(extent *plan.Extent, work plan.Work) {
	f.HasEssentialWork = f.HasEssentialWork || work.IsEssential && len(work.TargetSites) > 0
	f.hasSavedExtentBelowK = f.hasSavedExtentBelowK || work.IsBelowK() && !extent.File.IsPending()
	if blocksDrain(extent, f.undrainedSiteCount) {
		f.isDrainBlockedByTrash = f.isDrainBlockedByTrash || extent.IsRemoved
		f.isDrainBlockedBySavedFile = f.isDrainBlockedBySavedFile || !extent.IsRemoved
	}
	sites := exnode.SubtractSites(work.TargetSites, f.Space.PenalizedSites)
	if len(sites) == 0 {
		return
	}
	copyCount := min(max(extent.File.Policy.MinReplicas-len(work.LastingSites), 1), len(sites))
	hasPenalizedSpace := len(work.LastingSites) > 1 && slices.ContainsFunc(f.unansweredSites, func(site exnode.Site) bool {
		return slices.Contains(work.TargetSites, site) && f.Space.HasSpace([]exnode.Site{site}, extent.Length)
	})
	key := shortageKey{plan.FormatSiteKey(sites), work.IsEssential, hasPenalizedSpace, bits.Len64(uint64(extent.Length))}
	f.groups[key] = Shortage{
		Sites: sites, IsEssential: work.IsEssential, hasPenalizedSpace: hasPenalizedSpace,
		Length: max(extent.Length, f.groups[key].Length), ByteCount: f.groups[key].ByteCount + int64(copyCount)*extent.Length,
	}
}

// ComputeShortages sets f.Shortages, after the last extent.
func (f *Findings) ComputeShortages() {
	var depots []*plan.DepotSpace
	for _, depot := range f.Space.ListDepots(f.Space.Sites) {
		depots = append(depots, new(*depot))
	}
	shortages, space := slices.SortedFunc(maps.Values(f.groups), compareShortages), plan.NewSpaceMap(depots)
	for index, next := range shortages {
		if shortages[index].MissingBytes = max(0, startSearch(space, next).remainingBytes); shortages[index].MissingBytes > 0 {
			f.Shortages = shortages
		}
	}
	f.isRepairShort, f.groups = isRepairShort(f.Shortages), nil
}

// IsOutdatedBy reports whether space has other sites or reservations than the scan had, or has gained room for one of its shortages.
func (f *Findings) IsOutdatedBy(space *plan.SpaceMap) bool {
	return !slices.Equal(space.Sites, f.Space.Sites) || !slices.Equal(space.ReservedSites, f.Space.ReservedSites) ||
		slices.ContainsFunc(f.Shortages, func(next Shortage) bool {
			return space.HasSpace(next.Sites, next.Length) && !f.Space.HasSpace(next.Sites, next.Length)
		})
}
