package catalog

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// BatchLimit is the number of entries or extents that one command of a bulk
// operation processes. It bounds how long other commands wait behind it.
const BatchLimit = 1024

// ScanGarbage iterates over the removed contents that still have extents.
func (r *reader) ScanGarbage() Scan[exnode.ContentID] {
	return rowstore.ScanRange(&r.rows, rowstore.WithPrefix(newKey(tableGarbage)), func(suffix, _ []byte) (exnode.ContentID, error) { return decodeContentID(suffix), nil })
}

func (t *transaction) collectGarbage(command *pb.CollectGarbageCommand) (*pb.CollectGarbageResult, error) {
	result, extentBudget := &pb.CollectGarbageResult{}, t.shrinkBatch(BatchLimit)
	for _, id := range command.GetContents() {
		extentCount, more, err := t.collectContent(exnode.ContentID(id), extentBudget)
		if more || err != nil {
			return result, err
		}
		extentBudget -= extentCount
		result.CompletedContents++
	}
	return result, nil
}

// collectContent deletes up to limit extents of a content, if it is garbage, and queues their allocations to be freed.
func (t *transaction) collectContent(id exnode.ContentID, limit int) (extentCount int, more bool, err error) {
	garbageKey := newKey(tableGarbage).withContent(id)
	offset, isGarbage, err := rowstore.Get(&t.rows, garbageKey, decodeInt64Value)
	if !isGarbage {
		return 0, false, err
	}
	extents, more, err := Collect(t.ScanExtents(id, offset), limit)
	if err != nil {
		return 0, false, err
	}
	for _, extent := range extents {
		t.deleteExtent(extent)
		for _, replica := range extent.Replicas {
			t.enqueueFree(replica)
		}
		offset = extent.End()
	}
	if more {
		t.setRow(garbageKey, appendInt64(nil, offset)) // so that the next batch does not scan these tombstones
	} else {
		t.deleteRow(garbageKey)
	}
	return len(extents), more, nil
}
