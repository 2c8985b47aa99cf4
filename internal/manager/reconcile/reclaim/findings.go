package reclaim

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

// Shortage is copies that need space at any of the same sites.
type Shortage struct {
	Sites         []exnode.Site
	IsEssential   bool
	Length        int64 // of the longest extent
	ByteCount     int64
	MissingBytes  int64 // of byteCount, for which no space is free
	isTrashRepair bool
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
	// foundSince has, for each kind of damage, the start of the period in which every scan has found some, or zero.
	foundSince [damageKindCount]time.Time
	// isDrainBlockedByTrash is true if [blocksDrain] is, or may become so, for an extent in the trash.
	isDrainBlockedByTrash bool
	undrainedSiteCount    int
	// groups has the copies so far. Its size does not grow with their number.
	groups map[shortageKey]Shortage
}

// damageKind is a state of an extent whose duration matters to a purge.
type damageKind int

const (
	damageBelowK      damageKind = iota // of a live extent with a source; it includes the wait for a depot
	damageLastReplica                   // likewise
	damageUnreadable                    // in the trash and on a draining depot, without a verified replica
	damageKindCount
)

type shortageKey struct {
	sites                      string
	isEssential, isTrashRepair bool
	lengthClass                int
}

// NewFindings starts the findings of a scan of current.
func NewFindings(current *plan.Snapshot) *Findings {
	return &Findings{
		Space: current.Space, groups: map[shortageKey]Shortage{}, undrainedSiteCount: len(current.View.Depots().CountUndrainedBySite()),
	}
}

// AddExtent records the copies that take extent to k, or else one, unless every target site has a penalty.
func (f *Findings) AddExtent(extent *plan.Extent, work plan.Work) {
	isEssential, minReplicas := work.IsEssential && extent.MayClaimSpace(), extent.File.Policy.MinReplicas
	f.HasEssentialWork = f.HasEssentialWork || isEssential && len(work.TargetSites) > 0
	if extent.IsRemoved && blocksDrain(extent, f.undrainedSiteCount, true) {
		if f.isDrainBlockedByTrash = true; len(work.Survivors) == 0 {
			f.foundSince[damageUnreadable] = f.Space.ReadAt
		}
	}
	if !extent.IsRemoved && len(work.Survivors) < minReplicas && (len(work.TargetSites) > 0 || !work.IsEssential) {
		if f.foundSince[damageBelowK] = f.Space.ReadAt; len(work.Survivors) == 1 {
			f.foundSince[damageLastReplica] = f.Space.ReadAt
		}
	}
	sites := work.TargetSites
	if f.Space.IsTrashPaused && work.IsEssential && work.IsBlocked { // the pause must not hide its cause
		sites = exnode.SubtractSites(f.Space.Sites, work.LastingSites)
	}
	f.addCopies(max(minReplicas-len(work.LastingSites), 1), Shortage{
		Sites: exnode.SubtractSites(sites, f.Space.PenalizedSites), Length: extent.Length, IsEssential: isEssential, isTrashRepair: work.IsEssential && !isEssential,
	})
}

// addCopies records up to copyCount copies of one extent, each at another one of next.Sites.
func (f *Findings) addCopies(copyCount int, next Shortage) {
	if len(next.Sites) > 0 {
		key := shortageKey{plan.FormatSiteKey(next.Sites), next.IsEssential, next.isTrashRepair, bits.Len64(uint64(next.Length))}
		next.ByteCount = f.groups[key].ByteCount + int64(min(copyCount, len(next.Sites)))*next.Length
		next.Length = max(next.Length, f.groups[key].Length)
		f.groups[key] = next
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
		space.IsTrashPaused != f.Space.IsTrashPaused ||
		slices.ContainsFunc(f.Shortages, func(next Shortage) bool {
			return space.HasSpace(next.Sites, next.Length) && !f.Space.HasSpace(next.Sites, next.Length)
		})
}
