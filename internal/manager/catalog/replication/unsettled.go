package replication

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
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
func (r *Reader) ScanUnsettled(after core.ExtentID) core.Scan[core.ExtentID] {
	keys := rowstore.WithPrefix(core.NewKey(core.TableUnsettled)).StartAfter(core.NewKey(core.TableUnsettled).WithExtent(after))
	return rowstore.ScanRange(&r.Rows, keys, func(suffix, _ []byte) (core.ExtentID, error) { return core.DecodeExtentID(suffix), nil })
}

// GetLastUnsettledRevision returns a revision after which no extent has been added to the unsettled set, or changed in it.
func (r *Reader) GetLastUnsettledRevision() core.Revision { return r.lastUnsettled }

// UpdateUnsettled adds an extent to the unsettled set or removes it, as IsSettled decides.
func (t *Transaction) UpdateUnsettled(content *Content, extent Extent) {
	if IsSettled(extent, content.Policy, t.depots) {
		t.DeleteRow(core.NewKey(core.TableUnsettled).WithExtent(extent.ExtentID))
	} else {
		t.markUnsettled(extent.ExtentID)
	}
}

func (t *Transaction) markUnsettled(id core.ExtentID) {
	t.lastUnsettled = t.Revision()
	t.SetRow(core.NewKey(core.TableUnsettled).WithExtent(id), nil)
}

func (t *Transaction) markDepotUnsettled(depot core.DepotNumber) error {
	for row, err := range t.ScanDepotIndex(depot, IndexRow{}) {
		if err != nil {
			return err
		}
		t.markUnsettled(row.ExtentID)
	}
	return nil
}

// SetReassessOffset records that the extents from next on have not been compared with their new policy.
func (t *Transaction) SetReassessOffset(next core.ExtentID) {
	t.SetRow(core.NewKey(core.TableReassess).WithContent(next.Content), core.AppendInt64(nil, next.Offset))
}

func (r *Reader) scanReassessOffsets() core.Scan[core.ExtentID] {
	return rowstore.ScanRange(&r.Rows, rowstore.WithPrefix(core.NewKey(core.TableReassess)), func(suffix, value []byte) (core.ExtentID, error) {
		return core.ExtentID{Content: core.DecodeContentID(suffix), Offset: core.DecodeInt64(value)}, nil
	})
}

// NeedsReassessment reports whether the unsettled set lags behind a policy
// change. Each ReassessExtentsCommand advances it by one batch.
func (r *Reader) NeedsReassessment() (bool, error) {
	_, found, err := core.Collect(r.scanReassessOffsets(), 0)
	return found, err
}

// ReassessExtents executes the command that updates the unsettled set for the named extents, and for one batch of the queued ones.
func (t *Transaction) ReassessExtents(command *pb.ReassessExtentsCommand) error {
	for _, reference := range command.GetExtents() {
		id := core.DecodeExtentReference(reference)
		content, extent, found, err := t.GetLiveExtent(id)
		switch {
		case err != nil:
			return err
		case found && !content.IsPending():
			t.UpdateUnsettled(&content, extent)
		default:
			t.DeleteRow(core.NewKey(core.TableUnsettled).WithExtent(id))
		}
	}
	return t.reassessBatch(t.ShrinkBatch(PolicyBatchSize))
}

// reassessChanged queues saved contents for reassessment, and runs one batch. The
// contents that the batch would complete anyway are reassessed without being queued.
func (t *Transaction) reassessChanged(contents []Content) error {
	isQueued, err := t.NeedsReassessment()
	if err != nil {
		return err
	}
	extents := t.NewExtentReader()
	defer extents.Close()
	slices.SortFunc(contents, func(a, b Content) int { return cmp.Compare(a.ID, b.ID) })
	budget := t.ShrinkBatch(PolicyBatchSize)
	for _, content := range contents {
		if len(content.RulePins) > 0 && len(content.Policy.ExcludedSites) > 0 && content.Path != "" {
			t.RecheckedPaths = append(t.RecheckedPaths, content.Path)
		}
		if isQueued = isQueued || content.ExtentCount >= int64(budget); isQueued {
			t.SetReassessOffset(core.ExtentID{Content: content.ID})
			continue
		}
		budget -= 1 + int(content.ExtentCount)
		for extent, err := range extents.ScanSavedExtents(content, 0) {
			if err != nil {
				return err
			}
			t.UpdateUnsettled(&content, extent)
		}
	}
	return t.reassessBatch(budget)
}

// reassessBatch reads up to budget queued contents and extents.
func (t *Transaction) reassessBatch(budget int) error {
	for next, err := range t.scanReassessOffsets() {
		if err != nil || budget <= 0 {
			return err
		}
		extentCount, err := t.reassessContent(next, budget)
		if err != nil {
			return err
		}
		budget -= 1 + extentCount
	}
	return nil
}

// reassessContent updates the unsettled set for up to limit extents, starting at next.
func (t *Transaction) reassessContent(next core.ExtentID, limit int) (extentCount int, err error) {
	t.DeleteRow(core.NewKey(core.TableReassess).WithContent(next.Content))
	content, found, err := t.GetContent(next.Content)
	if !found {
		return 0, err
	}
	extents, more, err := core.Collect(t.ScanExtents(next.Content, next.Offset), limit)
	for _, extent := range extents {
		t.UpdateUnsettled(&content, extent)
		next.Offset = extent.End()
	}
	if more {
		t.SetReassessOffset(next)
	}
	return len(extents), err
}

// PolicyBatchSize bounds the files and extents that one command reads.
const PolicyBatchSize = 4096

// WritePolicies stores contents whose policy has changed.
func (t *Transaction) WritePolicies(contents []Content) error {
	for _, content := range contents {
		content.Version, content.PolicyVersion = t.Revision(), t.Revision()
		t.WriteContent(&content)
	}
	return t.reassessChanged(contents)
}
