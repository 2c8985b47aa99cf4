package saving

import (
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/namespace"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A file that has grown is saved again without its old bytes: the commit moves the first extents of the
// replaced content to the new one. The allocations stay listed throughout, so nothing is copied or freed.

// scanPrefix iterates over the extents that a commit takes over.
func (r *Reader) scanPrefix(commit *pb.FileCommit) core.Scan[replication.Extent] {
	return func(yield func(replication.Extent, error) bool) {
		for extent, err := range r.ScanExtents(exnode.ContentID(commit.GetPrefixContentId()), 0) {
			if err == nil && extent.Offset >= commit.GetPrefixLength() || !yield(extent, err) {
				return
			}
		}
	}
}

// checkPrefix returns the extents that a commit takes over from replaced, if any. They must pass health as new ones do.
func (t *Transaction) checkPrefix(commit *pb.FileCommit, existing *namespace.Entry, replaced replication.Content, retention time.Duration, health *replication.HealthCheck) ([]replication.Extent, error) {
	if commit.GetPrefixLength() == 0 {
		return nil, nil
	}
	// Someone who may write a file but not read it must not get its bytes this way.
	if replaced.ID == 0 || replaced.ID != exnode.ContentID(commit.GetPrefixContentId()) || !t.MayModify(existing.Owner) {
		return nil, core.Reject(connect.CodeFailedPrecondition, "the prefix, content %d, is not the caller's file at this path", commit.GetPrefixContentId())
	}
	if !t.PredatesFormat(4) && (t.IsOnlyCopy(existing) || t.OutlivesRetention(replaced.ExpiresAt, retention)) {
		return nil, core.Reject(connect.CodeFailedPrecondition, "the prefix, content %d, has no source or would outlive the new content", replaced.ID)
	}
	prefix, hasMore, err := core.Collect(t.scanPrefix(commit), replication.MaxConcatenatedExtents)
	if err != nil {
		return nil, err
	}
	if hasMore || len(prefix) == 0 || prefix[len(prefix)-1].End() != commit.GetPrefixLength() {
		return nil, core.Reject(connect.CodeFailedPrecondition, "prefix_length %d is not the end of one of the first %d extents", commit.GetPrefixLength(), replication.MaxConcatenatedExtents)
	}
	tail, hasMore, err := t.collectTail(replaced, prefix)
	if err != nil {
		return nil, err
	}
	if hasMore || !t.Budget.CanAffordRows(estimateMovedRows(prefix)+estimateMovedRows(tail)) { // the client then sends the whole file
		return nil, core.Reject(connect.CodeFailedPrecondition, "the %d extents of the prefix have too many replicas to move in one command", len(prefix))
	}
	for _, extent := range prefix {
		health.AddExtent(extent)
		if len(health.Deficient) > 0 {
			health.Deficient = nil // the client cannot add replicas to another content
			return nil, core.Reject(connect.CodeFailedPrecondition, "the prefix's extent at offset %d is confirmed at fewer than %d sites", extent.Offset, health.MinReplicas)
		}
	}
	return prefix, nil
}

// collectTail returns the extents of replaced after prefix, which go to the trash. Before format 4 there are none.
func (t *Transaction) collectTail(replaced replication.Content, prefix []replication.Extent) (tail []replication.Extent, hasMore bool, _ error) {
	if end := prefix[len(prefix)-1].End(); end < replaced.Size && !t.PredatesFormat(4) {
		return core.Collect(t.ScanExtents(replaced.ID, end), core.BatchLimit)
	}
	return nil, false, nil
}

// estimateMovedRows returns an upper bound of the rows that takeOverPrefix is charged for extents.
func estimateMovedRows(extents []replication.Extent) (rowCount int) {
	const rowsPerExtent = 8 // the lookups and writes of its old and new record, and of their unsettled rows
	for _, extent := range extents {
		recordBytes := replication.ExtentHeaderSize + len(extent.Replicas)*replication.ReplicaSize
		rowCount += rowsPerExtent + 2*(len(extent.Replicas)+recordBytes/core.BytesPerCountedRow)
	}
	return rowCount
}

// takeOverPrefix moves prefix to content, and deletes the replaced file. Only its tail, if any, goes to the trash.
func (t *Transaction) takeOverPrefix(content *replication.Content, prefix []replication.Extent, existing namespace.Entry, replaced replication.Content) error {
	tail, _, err := t.collectTail(replaced, prefix)
	if err != nil {
		return err
	}
	t.MoveExtents(prefix, content)
	t.InheritTailOrigin(content, replaced, prefix[len(prefix)-1].End())
	replaced.ExtentCount -= int64(len(prefix) + len(tail))
	t.RemoveRow(existing)
	t.DiscardContent(replaced)
	if len(tail) == 0 {
		return nil
	}
	return t.MoveTailToTrash(tail, existing, replaced)
}
