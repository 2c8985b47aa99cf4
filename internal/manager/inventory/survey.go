package inventory

import (
	"cmp"
	"context"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// depotSurvey is the difference between the catalog and one depot.
type depotSurvey struct {
	depot catalog.Depot
	// err is why the depot's contents are unknown. All its replicas are then in unconfirmed.
	err         error
	freeBytes   int64
	unconfirmed map[exnode.ManageKey]catalog.ExtentID
	unlisted    map[exnode.AllocationID]depotclient.InventoryItem
}

// survey is the difference between one revision of the catalog and all depots.
type survey struct {
	report *pb.TakeInventoryResponse
	depots map[catalog.DepotNumber]*depotSurvey
	// adoptions is keyed by the depot that holds the unlisted allocation.
	adoptions map[catalog.DepotNumber][]adoption
}

// TakeInventory compares the catalog with the depots' contents, and changes neither.
func (k Keeper) TakeInventory(ctx context.Context) (*pb.TakeInventoryResponse, error) {
	result, err := k.surveyDepots(ctx)
	return result.report, err
}

func (k Keeper) surveyDepots(ctx context.Context) (survey, error) {
	view, err := k.Catalog.OpenView(ctx)
	if err != nil {
		return survey{}, err
	}
	defer view.Close()
	result := survey{depots: map[catalog.DepotNumber]*depotSurvey{}}
	var group errgroup.Group
	group.SetLimit(depotConcurrency)
	for _, depot := range view.Depots().List() {
		surveyed := &depotSurvey{depot: depot}
		result.depots[depot.Number] = surveyed
		group.Go(func() error {
			surveyed.unlisted, surveyed.freeBytes, surveyed.err = k.listAllocations(ctx, depot.Depot)
			return surveyed.subtractListed(view)
		})
	}
	isHeld, err := view.IsHeld()
	if err := cmp.Or(group.Wait(), err, ctx.Err()); err != nil {
		return survey{}, err
	}
	if result.adoptions, err = planAdoptions(view, result.depots); err != nil {
		return survey{}, err
	}
	result.report = &pb.TakeInventoryResponse{Revision: uint64(view.Revision()), Held: isHeld}
	for _, depot := range view.Depots().List() {
		result.report.Depots = append(result.report.Depots, result.depots[depot.Number].encodeReport(view))
		result.report.AdoptableCount += int64(len(result.adoptions[depot.Number]))
	}
	return result, nil
}

// listAllocations returns a depot's complete contents, or none.
func (k Keeper) listAllocations(ctx context.Context, depot exnode.Depot) (items map[exnode.AllocationID]depotclient.InventoryItem, freeBytes int64, err error) {
	ctx, reportProgress, stop := wait.WithStallTimeout(ctx, depotTimeout, depotclient.ErrStalled)
	defer stop()
	status, err := k.Depots.GetStatus(ctx, depot)
	if err != nil {
		return nil, 0, err
	}
	items = map[exnode.AllocationID]depotclient.InventoryItem{}
	for cursor := uint32(0); ; {
		reportProgress()
		page, nextCursor, err := k.Depots.ListAllocations(ctx, depot, cursor)
		if err != nil {
			return nil, 0, err
		}
		for _, item := range page {
			items[item.ID] = item
		}
		if nextCursor <= cursor {
			return items, status.FreeBytes, nil
		}
		cursor = nextCursor
	}
}

// subtractListed removes the catalog's replicas from s.unlisted, and records those that were not in it.
func (s *depotSurvey) subtractListed(view *catalog.View) error {
	s.unconfirmed = map[exnode.ManageKey]catalog.ExtentID{}
	for row, err := range view.ScanDepotIndex(s.depot.Number, catalog.IndexRow{}) {
		if err != nil {
			return err
		}
		id := row.Key.AllocationID()
		if _, isStored := s.unlisted[id]; !isStored {
			s.unconfirmed[row.Key] = row.ExtentID
		}
		delete(s.unlisted, id)
	}
	s.unlisted = maps.Collect(maps.All(s.unlisted)) // deletion does not shrink a map
	return nil
}

func (s *depotSurvey) encodeReport(view *catalog.View) *pb.TakeInventoryResponse_DepotInventory {
	report := &pb.TakeInventoryResponse_DepotInventory{Depot: s.depot.Encode(), ListedCount: view.GetDepotUsage(s.depot.Number).Replicas}
	if s.err != nil {
		report.Error = s.err.Error()
		return report
	}
	report.MissingCount, report.UnlistedCount = int64(len(s.unconfirmed)), int64(len(s.unlisted))
	for _, item := range s.unlisted {
		report.UnlistedBytes += item.Length
	}
	return report
}
