package catalog

import (
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A file that has grown is saved again without its old bytes: the commit moves the first extents of the
// replaced content to the new one. The allocations stay listed throughout, so nothing is copied or freed.

// scanPrefix iterates over the extents that a commit takes over.
func (r *reader) scanPrefix(commit *pb.FileCommit) Scan[Extent] {
	return func(yield func(Extent, error) bool) {
		for extent, err := range r.ScanExtents(exnode.ContentID(commit.GetPrefixContentId()), 0) {
			if err == nil && extent.Offset >= commit.GetPrefixLength() || !yield(extent, err) {
				return
			}
		}
	}
}

// checkPrefix returns the extents that a commit takes over from replaced, if any. They must pass health as new ones do.
func (t *transaction) checkPrefix(commit *pb.FileCommit, existing *Entry, replaced Content, retention time.Duration, health *healthCheck) ([]Extent, error) {
	if commit.GetPrefixLength() == 0 {
		return nil, nil
	}
	// Someone who may write a file but not read it must not get its bytes this way.
	if replaced.ID == 0 || replaced.ID != exnode.ContentID(commit.GetPrefixContentId()) || !t.mayModify(existing.Owner) {
		return nil, reject(connect.CodeFailedPrecondition, "the prefix, content %d, is not the caller's file at this path", commit.GetPrefixContentId())
	}
	if !t.predatesFormat(4) && (t.isOnlyCopy(existing) || t.outlivesRetention(replaced, retention)) {
		return nil, reject(connect.CodeFailedPrecondition, "the prefix, content %d, has no source or would outlive the new content", replaced.ID)
	}
	prefix, hasMore, err := Collect(t.scanPrefix(commit), maxConcatenatedExtents)
	if err != nil {
		return nil, err
	}
	if hasMore || len(prefix) == 0 || prefix[len(prefix)-1].End() != commit.GetPrefixLength() {
		return nil, reject(connect.CodeFailedPrecondition, "prefix_length %d is not the end of one of the first %d extents", commit.GetPrefixLength(), maxConcatenatedExtents)
	}
	tail, hasMore, err := t.collectTail(replaced, prefix)
	if err != nil {
		return nil, err
	}
	if hasMore || !t.budget.canAffordRows(estimateMovedRows(prefix)+estimateMovedRows(tail)) { // the client then sends the whole file
		return nil, reject(connect.CodeFailedPrecondition, "the %d extents of the prefix have too many replicas to move in one command", len(prefix))
	}
	for _, extent := range prefix {
		health.addExtent(extent)
		if len(health.deficient) > 0 {
			health.deficient = nil // the client cannot add replicas to another content
			return nil, reject(connect.CodeFailedPrecondition, "the prefix's extent at offset %d is confirmed at fewer than %d sites", extent.Offset, health.minReplicas)
		}
	}
	return prefix, nil
}

// collectTail returns the extents of replaced after prefix, which go to the trash. Before format 4 there are none.
func (t *transaction) collectTail(replaced Content, prefix []Extent) (tail []Extent, hasMore bool, _ error) {
	if end := prefix[len(prefix)-1].End(); end < replaced.Size && !t.predatesFormat(4) {
		return Collect(t.ScanExtents(replaced.ID, end), BatchLimit)
	}
	return nil, false, nil
}

// estimateMovedRows returns an upper bound of the rows that takeOverPrefix is charged for extents.
func estimateMovedRows(extents []Extent) (rowCount int) {
	const rowsPerExtent = 8 // the lookups and writes of its old and new record, and of their unsettled rows
	for _, extent := range extents {
		recordBytes := extentHeaderSize + len(extent.Replicas)*replicaSize
		rowCount += rowsPerExtent + 2*(len(extent.Replicas)+recordBytes/bytesPerCountedRow)
	}
	return rowCount
}

// outlivesRetention reports whether a saved content expires after one that is committed now with retention.
func (t *transaction) outlivesRetention(content Content, retention time.Duration) bool {
	return retention > 0 && (content.ExpiresAt == 0 || content.ExpiresAt > t.computeExpiryTime(retention))
}

// takeOverPrefix moves prefix to content, and deletes the replaced file. Only its tail, if any, goes to the trash.
func (t *transaction) takeOverPrefix(content *Content, prefix []Extent, existing Entry, replaced Content) error {
	tail, _, err := t.collectTail(replaced, prefix)
	if err != nil {
		return err
	}
	t.moveExtents(prefix, content)
	t.inheritTailOrigin(content, replaced, prefix[len(prefix)-1].End())
	replaced.ExtentCount -= int64(len(prefix) + len(tail))
	t.removeRow(existing)
	t.discardContent(replaced)
	if len(tail) == 0 {
		return nil
	}
	return t.moveTailToTrash(tail, existing, replaced)
}

// moveExtents gives contiguous extents to content, with the first at offset zero.
func (t *transaction) moveExtents(extents []Extent, content *Content) {
	for _, extent := range extents {
		t.deleteExtent(extent)
		extent.ExtentID = ExtentID{Content: content.ID, Offset: extent.Offset - extents[0].Offset}
		t.insertExtent(content, extent)
		t.updateUnsettled(content, extent)
		t.insertedBytes -= extent.Length // these bytes use none of the upload's reservation
	}
}
