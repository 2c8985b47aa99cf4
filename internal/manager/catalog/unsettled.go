package catalog

import (
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
)

// IsSettled reports whether an extent's committed replicas are exactly what a
// policy asks for: the target count, all verified, at distinct sites, at every
// pinned site and at no excluded one. It ignores reachability and draining.
func IsSettled(extent Extent, policy exnode.Policy, depots *DepotTable) bool {
	if len(extent.Replicas) != policy.TargetReplicas {
		return false
	}
	sites := make([]exnode.Site, 0, 8)
	for _, replica := range extent.Replicas {
		depot, _ := depots.Get(replica.Depot)
		if replica.State != exnode.StateVerified || slices.Contains(sites, depot.Site) || slices.Contains(policy.ExcludedSites, depot.Site) {
			return false
		}
		sites = append(sites, depot.Site)
	}
	return !slices.ContainsFunc(policy.PinnedSites, func(site exnode.Site) bool { return !slices.Contains(sites, site) })
}

// ScanUnsettled iterates over the extents that are not known to satisfy
// IsSettled, starting after the given one. The zero ID starts at the first.
// An extent of a removed content stays in the set until it is collected.
func (r *reader) ScanUnsettled(after ExtentID) Scan[ExtentID] {
	keys := rowstore.WithPrefix(newKey(tableUnsettled)).StartAfter(newKey(tableUnsettled).withExtent(after))
	return rowstore.ScanRange(&r.rows, keys, func(suffix, _ []byte) (ExtentID, error) { return decodeExtentID(suffix), nil })
}

// GetLastUnsettledRevision returns a revision after which no extent has been added to the unsettled set, or changed in it.
func (s *state) GetLastUnsettledRevision() Revision { return s.lastUnsettled }

// updateUnsettled adds an extent to the unsettled set or removes it, as IsSettled decides.
func (t *transaction) updateUnsettled(content *Content, extent Extent) {
	if IsSettled(extent, content.Policy, t.depots) {
		t.deleteRow(newKey(tableUnsettled).withExtent(extent.ExtentID))
	} else {
		t.markUnsettled(extent.ExtentID)
	}
}

func (t *transaction) markUnsettled(id ExtentID) {
	t.lastUnsettled = t.revision
	t.setRow(newKey(tableUnsettled).withExtent(id), nil)
}

func (t *transaction) markDepotUnsettled(depot DepotNumber) error {
	for row, err := range t.ScanDepotIndex(depot, IndexRow{}) {
		if err != nil {
			return err
		}
		t.markUnsettled(row.ExtentID)
	}
	return nil
}
