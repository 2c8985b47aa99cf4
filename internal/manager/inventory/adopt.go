package inventory

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxAdoptionBatchBytes bounds how long finished copies wait to be listed.
const maxAdoptionBatchBytes = 256 << 20

// adoption is an unlisted allocation that holds the bytes of an extent.
type adoption struct {
	depotclient.InventoryItem
	extent        catalog.ExtentID
	copyKey       exnode.ManageKey
	isReplaceable bool // see replace.go
}

type unlistedCopy struct {
	depot catalog.DepotNumber
	id    exnode.AllocationID
}

// planAdoptions chooses the unlisted allocations that bring extents toward k confirmed sites.
func planAdoptions(view *catalog.View, depots map[catalog.DepotNumber]*depotSurvey) (map[catalog.DepotNumber][]adoption, error) {
	copies := map[exnode.Digest][]unlistedCopy{}
	for number, surveyed := range depots {
		for id, item := range surveyed.unlisted {
			copies[item.Digest] = append(copies[item.Digest], unlistedCopy{number, id})
		}
	}
	adoptions, isAdopted := map[catalog.DepotNumber][]adoption{}, map[catalog.ExtentID]bool{}
	if len(copies) == 0 {
		return adoptions, nil
	}
	extents := view.NewExtentReader()
	defer extents.Close()
	for id, err := range scanSuspectExtents(view, depots) {
		if err != nil {
			return nil, err
		}
		if isAdopted[id] {
			continue
		}
		content, extent, _, err := extents.GetLiveExtent(id)
		if err != nil {
			return nil, err
		}
		sites := findConfirmedSites(extent, depots)
		for _, candidate := range copies[extent.Digest] {
			if surveyed := depots[candidate.depot]; len(sites) < content.Policy.MinReplicas && !sites[surveyed.depot.Site] {
				sites[surveyed.depot.Site], isAdopted[id] = true, true
				adoptions[candidate.depot] = append(adoptions[candidate.depot], adoption{InventoryItem: surveyed.unlisted[candidate.id], extent: id, copyKey: exnode.NewManageKey()})
			}
		}
	}
	return adoptions, nil
}

// scanSuspectExtents iterates over the extents that may have fewer than k replicas in existence. It may repeat one.
func scanSuspectExtents(view *catalog.View, depots map[catalog.DepotNumber]*depotSurvey) catalog.Scan[catalog.ExtentID] {
	return func(yield func(catalog.ExtentID, error) bool) {
		for number, surveyed := range depots {
			if surveyed.err == nil && len(surveyed.missing) == 0 {
				continue
			}
			for row, err := range view.ScanDepotIndex(number, catalog.IndexRow{}) {
				if (err != nil || !surveyed.isConfirmed(row.Key)) && !yield(row.ExtentID, err) {
					return
				}
			}
		}
		view.ScanUnsettled(catalog.ExtentID{})(yield)
	}
}

func findConfirmedSites(extent catalog.Extent, depots map[catalog.DepotNumber]*depotSurvey) map[exnode.Site]bool {
	sites := map[exnode.Site]bool{}
	for _, replica := range extent.Replicas {
		surveyed := depots[replica.Depot]
		if surveyed.isConfirmed(replica.Key) && replica.State == exnode.StateVerified {
			sites[surveyed.depot.Site] = true
		}
	}
	return sites
}

// AdoptCopies gives extents that are short of replicas new ones, from unlisted
// allocations with their digest. It copies each allocation and never takes it
// over, because the allocation may belong to an upload in progress.
func (r Recoverer) AdoptCopies(ctx context.Context) error {
	r.Adoptions = cmp.Or(r.Adoptions, &reconcile.AdoptionTable{})
	startedAt := time.Now()
	result, err := r.surveyDepots(ctx)
	if err != nil {
		return err
	}
	extentsByDepot := map[catalog.DepotNumber][]catalog.ExtentID{}
	for number, surveyed := range result.depots {
		if surveyed.err == nil {
			extentsByDepot[number] = listExtentIDs(result.adoptions[number])
		}
	}
	r.Adoptions.RecordSurvey(startedAt, extentsByDepot)
	var unlistedCount int64
	for _, depot := range result.report.GetDepots() {
		unlistedCount += depot.GetUnlistedCount()
	}
	r.Logger.Warn(`nothing is freed until an admin runs "depotfs catalog release"`,
		"unlisted_allocations", unlistedCount, "adoptable_allocations", result.report.GetAdoptableCount())

	var group errgroup.Group
	group.SetLimit(depotConcurrency)
	for number, adoptions := range result.adoptions {
		group.Go(func() error { return r.adoptFromDepot(ctx, result, result.depots[number], adoptions) })
	}
	return group.Wait()
}

func (r Recoverer) adoptFromDepot(ctx context.Context, result survey, source *depotSurvey, adoptions []adoption) (err error) {
	var requiredBytes, addedBytes int64
	for _, adopted := range adoptions {
		requiredBytes += adopted.Length
	}
	if requiredBytes > source.freeBytes/2 { // the rest is for repair and uploads
		result.markReplaceable(adoptions)
	}
	for len(adoptions) > 0 {
		count, batchBytes := measureBatch(adoptions, min(maxAdoptionBatchBytes, source.freeBytes/2))
		batch, target := adoptions[:count], result.chooseTarget(source, addedBytes+batchBytes)
		batchErr := r.adoptBatch(ctx, source.depot, target, batch)
		view := r.Catalog.OpenLocalView()
		r.Adoptions.RecordBatch(source.depot.Number, listExtentIDs(batch), view.Revision(), batchErr == nil)
		view.Close()
		err = cmp.Or(err, batchErr, r.freeReplaced(ctx, source.depot, batch))
		if r.Adoptions.IsSurveyDue() {
			break // the next survey plans the rest again
		}
		for _, adopted := range batch {
			if !adopted.isReplaceable && target.ID == source.depot.ID {
				addedBytes += adopted.Length
			}
		}
		adoptions = adoptions[count:]
	}
	return err
}

func listExtentIDs(adoptions []adoption) []catalog.ExtentID {
	ids := make([]catalog.ExtentID, len(adoptions))
	for index, adopted := range adoptions {
		ids[index] = adopted.extent
	}
	return ids
}

// measureBatch counts the first adoptions that fit in maxBytes, and at least one.
func measureBatch(adoptions []adoption, maxBytes int64) (count int, byteCount int64) {
	for ; count < min(len(adoptions), catalog.BatchLimit) && (count == 0 || byteCount+adoptions[count].Length <= maxBytes); count++ {
		byteCount += adoptions[count].Length
	}
	return count, byteCount
}

// chooseTarget prefers the source itself, which costs no wide-area traffic. The reconciler corrects any other placement.
func (s survey) chooseTarget(source *depotSurvey, byteCount int64) catalog.Depot {
	getFreeBytes := func(surveyed *depotSurvey) int64 {
		if surveyed.depot.Draining {
			return -1 // the catalog lists no new replica there
		}
		return surveyed.freeBytes
	}
	if getFreeBytes(source) >= byteCount {
		return source.depot
	}
	return slices.MaxFunc(slices.Collect(maps.Values(s.depots)), func(a, b *depotSurvey) int { return cmp.Compare(getFreeBytes(a), getFreeBytes(b)) }).depot
}

// adoptBatch lists the copies that succeed, and returns the first failure.
func (r Recoverer) adoptBatch(ctx context.Context, source, target catalog.Depot, adoptions []adoption) error {
	request := depotclient.CopyRequest{Source: source.Depot, Target: target.Depot, Tag: adoptionTag}
	for _, adopted := range adoptions {
		request.Items = append(request.Items, depotclient.CopyItem{SourceID: &adopted.ID, TargetKey: adopted.copyKey.WriteKey(), Digest: adopted.Digest})
	}
	results, copyErr := r.Depots.Copy(ctx, request)

	view := r.Catalog.OpenLocalView()
	command := &pb.AddReplicasCommand{Time: int64(view.Time()), ValidityNanos: int64(target.MaxLease)}
	view.Close()
	for i, result := range results {
		if err := cmp.Or(result.SourceErr, result.TargetErr); err != nil {
			copyErr = cmp.Or(copyErr, err)
			continue
		}
		command.ValidityNanos = min(command.ValidityNanos, int64(time.Until(result.Deadline)/2))
		command.Additions = append(command.Additions, &pb.AddReplicasCommand_Addition{
			Replica: adoptions[i].extent.EncodeReplicaReference(target.Number, adoptions[i].copyKey),
			Digest:  adoptions[i].Digest[:],
		})
	}
	if len(command.Additions) == 0 {
		return copyErr
	}
	_, err := r.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_AddReplicas{AddReplicas: command}})
	return cmp.Or(err, copyErr)
}
