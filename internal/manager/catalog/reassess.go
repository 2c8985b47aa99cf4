package catalog

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// setReassessOffset records that the extents from next on have not been compared with their new policy.
func (t *transaction) setReassessOffset(next ExtentID) {
	t.setRow(newKey(tableReassess).withContent(next.Content), appendInt64(nil, next.Offset))
}

func (r *reader) scanReassessOffsets() Scan[ExtentID] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableReassess)), func(suffix, value []byte) (ExtentID, error) {
		return ExtentID{Content: decodeContentID(suffix), Offset: decodeInt64(value)}, nil
	})
}

// NeedsReassessment reports whether the unsettled set lags behind a policy
// change. Each ReassessExtentsCommand advances it by one batch.
func (r *reader) NeedsReassessment() (bool, error) {
	_, found, err := Collect(r.scanReassessOffsets(), 0)
	return found, err
}

func (t *transaction) reassessExtents(command *pb.ReassessExtentsCommand) error {
	for _, reference := range command.GetExtents() {
		id := decodeExtentReference(reference)
		content, extent, found, err := t.GetLiveExtent(id)
		switch {
		case err != nil:
			return err
		case found && !content.IsPending():
			t.updateUnsettled(&content, extent)
		default:
			t.deleteRow(newKey(tableUnsettled).withExtent(id))
		}
	}
	return t.reassessBatch(t.shrinkBatch(policyBatchSize))
}

// reassessChanged queues saved contents for reassessment, and runs one batch. The
// contents that the batch would complete anyway are reassessed without being queued.
func (t *transaction) reassessChanged(contents []Content) error {
	isQueued, err := t.NeedsReassessment()
	if err != nil {
		return err
	}
	extents := t.NewExtentReader()
	defer extents.Close()
	slices.SortFunc(contents, func(a, b Content) int { return cmp.Compare(a.ID, b.ID) })
	budget := t.shrinkBatch(policyBatchSize)
	for _, content := range contents {
		if len(content.rulePins) > 0 && len(content.Policy.ExcludedSites) > 0 && content.Path != "" {
			t.recheckedPaths = append(t.recheckedPaths, content.Path)
		}
		if isQueued = isQueued || content.ExtentCount >= int64(budget); isQueued {
			t.setReassessOffset(ExtentID{Content: content.ID})
			continue
		}
		budget -= 1 + int(content.ExtentCount)
		for extent, err := range extents.ScanSavedExtents(content, 0) {
			if err != nil {
				return err
			}
			t.updateUnsettled(&content, extent)
		}
	}
	return t.reassessBatch(budget)
}

// reassessBatch reads up to budget queued contents and extents.
func (t *transaction) reassessBatch(budget int) error {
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
func (t *transaction) reassessContent(next ExtentID, limit int) (extentCount int, err error) {
	t.deleteRow(newKey(tableReassess).withContent(next.Content))
	content, found, err := t.GetContent(next.Content)
	if !found {
		return 0, err
	}
	extents, more, err := Collect(t.ScanExtents(next.Content, next.Offset), limit)
	for _, extent := range extents {
		t.updateUnsettled(&content, extent)
		next.Offset = extent.End()
	}
	if more {
		t.setReassessOffset(next)
	}
	return len(extents), err
}
