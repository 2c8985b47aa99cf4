package plan

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// Snapshot joins a catalog view to the conditions of the depots. It must be closed before the view.
type Snapshot struct {
	*catalog.ExtentReader
	View       *catalog.View
	Resolver   *renewal.Resolver
	Conditions Conditions
	Space      *SpaceMap
	// SilentSites count as if a request to each of their depots had just failed. Only the leader sets them.
	SilentSites []exnode.Site
	// UnansweredSites are SilentSites and those that a request has failed to reach, in the order in which to try them again.
	UnansweredSites []exnode.Site
	// OverloadedSites cannot receive in time the repairs that could go there. Only the leader sets them.
	OverloadedSites []exnode.Site
	// isLocatedRemoved and isLocatedPurged are Extent.IsRemoved and IsPurged of the files in the directory of locatedContent.
	locatedContent                    catalog.Content
	isLocatedRemoved, isLocatedPurged bool
}

// NewSnapshot reads the conditions and the space of the depots.
func NewSnapshot(view *catalog.View, resolver *renewal.Resolver) *Snapshot {
	return &Snapshot{
		ExtentReader: view.NewExtentReader(), View: view, Resolver: resolver,
		Conditions: ReadConditions(view, resolver), Space: ReadSpace(view, resolver),
	}
}

// ReadExtent returns nil if the extent's file has been replaced or removed.
func (s *Snapshot) ReadExtent(id catalog.ExtentID) (*Extent, error) {
	extent, err := s.ReadUnresolvedExtent(id)
	if extent != nil {
		s.EnsureResolved(extent)
	}
	return extent, err
}

// ReadUnresolvedExtent is ReadExtent, except that it leaves Resolved to EnsureResolved.
func (s *Snapshot) ReadUnresolvedExtent(id catalog.ExtentID) (*Extent, error) {
	content, extent, found, err := s.GetLiveExtent(id)
	if !found {
		return nil, err
	}
	if !s.locatedContent.HasSameDirectory(content) {
		// A file whose directory cannot be read counts as live, so that its repair goes on.
		_, isLive, err := s.View.GetContentPath(content)
		s.locatedContent, s.isLocatedRemoved, s.isLocatedPurged = content, !isLive && err == nil, false
		if s.isLocatedRemoved {
			s.isLocatedPurged, _ = s.View.IsAwaitingCollection(content.ID) // it has just read the same rows
		}
	}
	if content.Raise.TaskID != 0 {
		content.Policy.MinReplicas = content.GetRepairThreshold(len(s.ListSites(extent, ConditionUsable)))
	}
	return &Extent{Extent: extent, File: content, IsRemoved: s.isLocatedRemoved, IsPurged: s.isLocatedPurged, Conditions: s.Conditions}, nil
}

// ListSites returns the sites at which the catalog lists a verified replica of extent on a depot in one of conditions.
func (s *Snapshot) ListSites(extent catalog.Extent, conditions ...Condition) (sites []exnode.Site) {
	for _, replica := range extent.Replicas {
		depot, _ := s.View.Depots().Get(replica.Depot)
		if replica.State == exnode.StateVerified && slices.Contains(conditions, s.Conditions[replica.Depot]) && !slices.Contains(sites, depot.Site) {
			sites = append(sites, depot.Site)
		}
	}
	return sites
}

// EnsureResolved sets extent.Resolved, unless that is set.
func (s *Snapshot) EnsureResolved(extent *Extent) {
	if extent.Resolved != nil {
		return
	}
	extent.Resolved = s.Resolver.ResolveStates(s.View, extent.Extent)
	for index, replica := range extent.Resolved {
		if replica.State == exnode.StateUnreachable && s.Resolver.Directory.Get(replica.Depot.ID).HasBlocker() {
			extent.blockedIndexes = append(extent.blockedIndexes, index)
		}
	}
}

// Scope is a set of extents that may need work.
type Scope int

// The scopes.
const (
	ScopeUnsettled Scope = iota // the extents whose committed replicas differ from their policy
	ScopeAffected               // the extents with a replica on a depot that is not usable
	ScopeCount
)

// VisitExtents calls visit with each extent in selected, until that fails.
func (s *Snapshot) VisitExtents(selected Scope, visit func(*Extent) error) error {
	ids := s.View.ScanUnsettled(catalog.ExtentID{})
	if selected == ScopeAffected {
		ids = mergeScans(s.listAffectedScans())
	}
	for id, err := range ids {
		var extent *Extent
		if err == nil {
			extent, err = s.ReadExtent(id)
		}
		if extent != nil {
			err = visit(extent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listAffectedScans returns the index of each depot that is not usable.
func (s *Snapshot) listAffectedScans() (scans []catalog.Scan[catalog.ExtentID]) {
	for depot := range s.Conditions {
		scans = append(scans, func(yield func(catalog.ExtentID, error) bool) {
			for row, err := range s.View.ScanDepotIndex(depot, catalog.IndexRow{}) {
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
				index := sort.Search(len(heads), func(index int) bool { return CompareExtentIDs(heads[index].id, id) <= 0 })
				heads = slices.Insert(heads, index, head{id, least.getNext})
			}
		}
	}
}

// CompareExtentIDs is the order of the catalog.
func CompareExtentIDs(a, b catalog.ExtentID) int {
	return cmp.Or(cmp.Compare(a.Content, b.Content), cmp.Compare(a.Offset, b.Offset))
}
