package reconcile

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// extentState is an extent with everything that a decision about it depends on.
type extentState struct {
	catalog.Extent
	content    catalog.Content
	isRemoved  bool             // its file is in the trash
	resolved   []exnode.Replica // the effective state of each of Replicas
	conditions depotConditions
	// blockedIndexes are those of the unreachable replicas whose depots still send heartbeats.
	blockedIndexes []int
	// Displacements set these.
	displacedDepots []catalog.DepotNumber
	isUrgent        bool
	// survivorPenalties holds the depots whose re-read has just stalled or failed. Only a round sets it.
	survivorPenalties map[exnode.DepotID]time.Duration
}

// snapshot joins a catalog view to the conditions of the depots. It must be closed before the view.
type snapshot struct {
	*catalog.ExtentReader
	view       *catalog.View
	resolver   *renewal.Resolver
	conditions depotConditions
	space      *spaceMap
	// silentSites count as if a request to each of their depots had just failed. Only the leader sets them.
	silentSites []exnode.Site
	// unansweredSites are silentSites and those that a request has failed to reach, in the order in which to try them again.
	unansweredSites []exnode.Site
	// overloadedSites are those of the last scans; see [linkBudget]. Only the leader sets them.
	overloadedSites []exnode.Site
	// unpurgeableSites are set by the purger; see assessPurges.
	unpurgeableSites []exnode.Site
	// isLocatedRemoved is extentState.isRemoved of the files in the directory of locatedContent.
	locatedContent   catalog.Content
	isLocatedRemoved bool
}

func newSnapshot(view *catalog.View, resolver *renewal.Resolver) *snapshot {
	return &snapshot{
		ExtentReader: view.NewExtentReader(), view: view, resolver: resolver,
		conditions: readConditions(view, resolver), space: readSpace(view, resolver),
	}
}

// readExtent returns nil if the extent's file has been replaced or removed.
func (s *snapshot) readExtent(id catalog.ExtentID) (*extentState, error) {
	extent, err := s.readUnresolvedExtent(id)
	if extent != nil {
		s.ensureResolved(extent)
	}
	return extent, err
}

// readUnresolvedExtent is readExtent, except that it leaves resolved to ensureResolved.
func (s *snapshot) readUnresolvedExtent(id catalog.ExtentID) (*extentState, error) {
	content, extent, found, err := s.GetLiveExtent(id)
	if !found {
		return nil, err
	}
	if !s.locatedContent.HasSameDirectory(content) {
		_, isLive, _ := s.view.GetContentPath(content) // it only orders the work
		s.locatedContent, s.isLocatedRemoved = content, !isLive
	}
	content.Policy.MinReplicas = content.GetRepairThreshold(extent)
	return &extentState{Extent: extent, content: content, isRemoved: s.isLocatedRemoved, conditions: s.conditions}, nil
}

func (s *snapshot) ensureResolved(extent *extentState) {
	if extent.resolved != nil {
		return
	}
	extent.resolved = s.resolver.ResolveStates(s.view, extent.Extent)
	for index, replica := range extent.resolved {
		if replica.State == exnode.StateUnreachable && s.resolver.Directory.Get(replica.Depot.ID).HasBlocker() {
			extent.blockedIndexes = append(extent.blockedIndexes, index)
		}
	}
}

func (e *extentState) isDisplaced() bool { return len(e.displacedDepots) > 0 }

// findAffectedReplica returns the index of the first replica on a depot that is not usable, or -1.
func (e *extentState) findAffectedReplica() int {
	return slices.IndexFunc(e.Replicas, func(replica catalog.Replica) bool { return e.conditions[replica.Depot] != conditionUsable })
}

// selectReplicas returns the extent with only the replicas at the given indexes.
func (e *extentState) selectReplicas(indexes ...int) catalog.Extent {
	selection := e.Extent
	selection.Replicas = make([]catalog.Replica, len(indexes))
	for position, index := range indexes {
		selection.Replicas[position] = e.Replicas[index]
	}
	return selection
}

// scanUnsettled visits the extents whose committed replicas differ from their policy.
func (s *snapshot) scanUnsettled(visit func(*extentState) error) error {
	return s.visitExtents(s.view.ScanUnsettled(catalog.ExtentID{}), visit)
}

// scanAffected visits the extents with a replica on a depot that is not usable.
func (s *snapshot) scanAffected(visit func(*extentState) error) error {
	return s.visitExtents(mergeScans(s.listAffectedScans()), visit)
}

// listAffectedScans returns the index of each depot that is not usable.
func (s *snapshot) listAffectedScans() (scans []catalog.Scan[catalog.ExtentID]) {
	for depot := range s.conditions {
		scans = append(scans, func(yield func(catalog.ExtentID, error) bool) {
			for row, err := range s.view.ScanDepotIndex(depot, catalog.IndexRow{}) {
				if !yield(row.ExtentID, err) {
					return
				}
			}
		})
	}
	return scans
}

// mergeScans returns the union of ordered scans.
// In that order the catalog's tables are read in one pass, and a file's extents are adjacent.
func mergeScans(scans []catalog.Scan[catalog.ExtentID]) catalog.Scan[catalog.ExtentID] {
	return func(yield func(catalog.ExtentID, error) bool) {
		type head struct {
			id      catalog.ExtentID
			getNext func() (catalog.ExtentID, error, bool)
		}
		heads := make([]head, 0, len(scans)) // in descending order
		for _, scan := range scans {
			getNext, stop := iter.Pull2(scan)
			defer stop()
			heads = append(heads, head{getNext: getNext})
		}
		for last := (catalog.ExtentID{}); len(heads) > 0; {
			least := heads[len(heads)-1]
			if least.id != last && !yield(least.id, nil) {
				return
			}
			last, heads = least.id, heads[:len(heads)-1]
			if id, err, exists := least.getNext(); err != nil {
				yield(id, err)
				return
			} else if exists {
				index := sort.Search(len(heads), func(index int) bool { return compareExtentIDs(heads[index].id, id) <= 0 })
				heads = slices.Insert(heads, index, head{id, least.getNext})
			}
		}
	}
}

func (s *snapshot) visitExtents(ids catalog.Scan[catalog.ExtentID], visit func(*extentState) error) error {
	for id, err := range ids {
		if err == nil {
			err = s.visitExtent(id, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *snapshot) visitExtent(id catalog.ExtentID, visit func(*extentState) error) error {
	extent, err := s.readExtent(id)
	if extent == nil {
		return err
	}
	return visit(extent)
}
