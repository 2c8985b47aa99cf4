package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// These limits bound the work that readers' reports can cause.
const (
	maxQueuedSuspects  = 4096
	suspectWorkerCount = 4
)

// ReportSuspect queues a check of a replica that failed a read. The report
// itself changes nothing, and it is dropped if the queue is full.
func (a *Auditor) ReportSuspect(suspect *pb.SuspectReplica) {
	if len(suspect.GetAllocationId()) != exnode.KeySize {
		return
	}
	select {
	case a.suspects <- suspect:
	default:
	}
}

func (a *Auditor) checkSuspects(ctx context.Context) {
	for {
		select {
		case suspect := <-a.suspects:
			if err := a.checkSuspect(ctx, suspect); err != nil {
				a.config.Logger.Error("cannot check a reported replica", "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (a *Auditor) checkSuspect(ctx context.Context, suspect *pb.SuspectReplica) error {
	view := a.config.Catalog.OpenLocalView()
	defer view.Close()
	_, extent, found, err := view.GetLiveExtent(catalog.ExtentID{Content: exnode.ContentID(suspect.GetContentId()), Offset: suspect.GetOffset()})
	if !found {
		return err
	}
	extent.Replicas = slices.DeleteFunc(extent.Replicas, func(replica catalog.Replica) bool {
		id := replica.Key.AllocationID()
		return replica.State != exnode.StateVerified || !bytes.Equal(id[:], suspect.GetAllocationId())
	})
	a.checkExtents(ctx, view.Depots(), []catalog.Extent{extent}, a.newLoadQuery(selectAllBlocks))
	return nil
}
