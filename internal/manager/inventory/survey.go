package inventory

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxComparedReplicas bounds the memory of the depots that are compared at once. A larger depot is compared alone.
const maxComparedReplicas = 1 << 20

// depotSurvey is the difference between the catalog and one depot.
type depotSurvey struct {
	depot catalog.Depot
	// err is why the depot's contents are unknown.
	err       error
	freeBytes int64
	missing   map[exnode.ManageKey]bool
	unlisted  map[exnode.AllocationID]depotclient.InventoryItem
}

// survey is the difference between one revision of the catalog and all depots.
type survey struct {
	report *pb.TakeInventoryResponse
	depots map[catalog.DepotNumber]*depotSurvey
	// adoptions is keyed by the depot that holds the unlisted allocation.
	adoptions      map[catalog.DepotNumber][]adoption
	hasUploadEnded func(tag uint64) bool
}

// TakeInventory compares the catalog with the depots' contents, and changes neither.
func (r Recoverer) TakeInventory(ctx context.Context) (*pb.TakeInventoryResponse, error) {
	result, err := r.surveyDepots(ctx)
	return result.report, err
}

func (r Recoverer) surveyDepots(ctx context.Context) (survey, error) {
	view, err := r.Catalog.OpenView(ctx)
	if err != nil {
		return survey{}, err
	}
	defer view.Close()
	result := survey{depots: map[catalog.DepotNumber]*depotSurvey{}}
	result.hasUploadEnded = view.NewEndedGenerationTest()
	var group errgroup.Group
	group.SetLimit(depotConcurrency)
	memory := semaphore.NewWeighted(maxComparedReplicas)
	for _, depot := range view.Depots().List() {
		surveyed := &depotSurvey{depot: depot}
		result.depots[depot.Number] = surveyed
		group.Go(func() error {
			weight := min(view.GetDepotUsage(depot.Number).Replicas, maxComparedReplicas)
			if err := memory.Acquire(ctx, weight); err != nil {
				return err
			}
			defer memory.Release(weight)
			return r.compareDepot(ctx, view, surveyed)
		})
	}
	isHeld, err := view.IsHeld()
	if err := cmp.Or(group.Wait(), err, ctx.Err()); err != nil {
		return survey{}, err
	}
	if result.adoptions, err = planAdoptions(view, result.depots); err != nil {
		return survey{}, err
	}
	result.report = &pb.TakeInventoryResponse{Revision: uint64(view.Revision()), Held: isHeld, HasUnconfirmedModes: view.HasUnconfirmedModes()}
	for _, depot := range view.Depots().List() {
		// A revoked depot never answers again. The catalog forgets it only after a repair, which may need the end of the hold.
		if principal, _, err := view.GetPrincipal(depot.NodeName); err != nil {
			return survey{}, err
		} else if principal.GetRevoked() && result.depots[depot.Number].err != nil {
			continue
		}
		result.report.Depots = append(result.report.Depots, result.depots[depot.Number].encodeReport(view))
		result.report.AdoptableCount += int64(len(result.adoptions[depot.Number]))
	}
	return result, nil
}

// compareDepot fills in a depot's survey. It keeps only the IDs that the catalog lists there, and one page of the depot's.
func (r Recoverer) compareDepot(ctx context.Context, view *catalog.View, surveyed *depotSurvey) error {
	rows := view.ScanDepotIndex(surveyed.depot.Number, catalog.IndexRow{})
	listed := make([]exnode.AllocationID, 0, view.GetDepotUsage(surveyed.depot.Number).Replicas)
	for row, err := range rows {
		if err != nil {
			return err
		}
		listed = append(listed, row.Key.AllocationID())
	}
	slices.SortFunc(listed, compareIDs)
	isStored, unlisted := make([]bool, len(listed)), map[exnode.AllocationID]depotclient.InventoryItem{}
	surveyed.freeBytes, surveyed.err = r.scanAllocations(ctx, surveyed.depot.Depot, func(item depotclient.InventoryItem) {
		if index, found := slices.BinarySearchFunc(listed, item.ID, compareIDs); found {
			isStored[index] = true
		} else {
			unlisted[item.ID] = item
		}
	})
	if surveyed.err != nil {
		return nil
	}
	surveyed.unlisted, surveyed.missing = unlisted, map[exnode.ManageKey]bool{}
	if !slices.Contains(isStored, false) {
		return nil
	}
	for row, err := range rows {
		if err != nil {
			return err
		}
		if index, _ := slices.BinarySearchFunc(listed, row.Key.AllocationID(), compareIDs); !isStored[index] {
			surveyed.missing[row.Key] = true
		}
	}
	return nil
}

func compareIDs(a, b exnode.AllocationID) int { return bytes.Compare(a[:], b[:]) }

// scanAllocations visits a depot's allocations. After an error, it may have visited only some.
func (r Recoverer) scanAllocations(ctx context.Context, depot exnode.Depot, visit func(depotclient.InventoryItem)) (freeBytes int64, err error) {
	ctx, reportProgress, stop := wait.WithStallTimeout(ctx, depotTimeout, depotclient.ErrStalled)
	defer stop()
	status, err := r.Depots.GetStatus(ctx, depot)
	if err != nil {
		return 0, err
	}
	for cursor := uint32(0); ; {
		reportProgress()
		page, nextCursor, err := r.Depots.ListAllocations(ctx, depot, cursor)
		if err != nil {
			return 0, err
		}
		for _, item := range page {
			visit(item)
		}
		if nextCursor <= cursor {
			return status.FreeBytes, nil
		}
		cursor = nextCursor
	}
}

// isConfirmed reports whether the depot has said that it holds a listed replica.
func (s *depotSurvey) isConfirmed(key exnode.ManageKey) bool { return s.err == nil && !s.missing[key] }

func (s *depotSurvey) encodeReport(view *catalog.View) *pb.TakeInventoryResponse_DepotInventory {
	report := &pb.TakeInventoryResponse_DepotInventory{Depot: s.depot.Encode(), NodeName: s.depot.NodeName, ListedCount: view.GetDepotUsage(s.depot.Number).Replicas}
	if s.err != nil {
		report.Error = s.err.Error()
		return report
	}
	report.MissingCount, report.UnlistedCount = int64(len(s.missing)), int64(len(s.unlisted))
	for _, item := range s.unlisted {
		report.UnlistedBytes += item.Length
	}
	return report
}
