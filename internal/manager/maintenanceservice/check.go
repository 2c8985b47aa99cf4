package maintenanceservice

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

const (
	// maxVerifiedBytesPerDepot ends a page before any depot has more than a few seconds of reading.
	maxVerifiedBytesPerDepot = 512 << 20
	// sweepTimeout bounds the wait for the sweeps that make a refresh visible to `stat`.
	sweepTimeout = 2 * time.Second
)

// VerifyFiles has the replicas of one page re-read. The caller of a check by content IDs needs only k good replicas of each extent,
// so a copy may stand in for one on a slow depot.
func (s *Service) VerifyFiles(ctx context.Context, request *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error) {
	page, err := s.readCheckPage(ctx, request, maxVerifiedBytesPerDepot)
	if err != nil {
		return nil, err
	}
	return s.observePage(ctx, page, func(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent) []exnode.Extent {
		if len(request.GetPath()) > 0 {
			return s.config.Auditor.VerifyExtents(ctx, depots, extents)
		}
		return s.config.Auditor.VerifyOrReplace(ctx, depots, extents, s.config.ReplaceReplicas)
	})
}

// RefreshFiles renews the leases of one page.
func (s *Service) RefreshFiles(ctx context.Context, request *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error) {
	page, err := s.readCheckPage(ctx, request, maxPageRows*exnode.MaxExtentSize)
	if err != nil {
		return nil, err
	}
	if len(request.GetPath()) > 0 {
		s.sweepDepots(ctx, page)
	}
	return s.observePage(ctx, page, s.config.Auditor.RefreshExtents)
}

func (s *Service) sweepDepots(ctx context.Context, page *checkPage) {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	var sweeps sync.WaitGroup
	for number := range page.bytesByDepot {
		if depot, _ := page.depots.Get(number); !s.config.Resolver.Directory.Get(depot.ID).IsOffline() {
			sweeps.Go(func() { s.config.SweepDepot(ctx, depot) })
		}
	}
	sweeps.Wait()
}

// checkPage is the extents that one request checks.
type checkPage struct {
	depots           *catalog.DepotTable
	minLease         time.Duration
	maxBytesPerDepot int64
	bytesByDepot     map[catalog.DepotNumber]int64
	isFull           bool

	extents  []catalog.Extent
	files    []*catalog.File // of each extent
	response *pb.CheckFilesResponse
}

func (s *Service) readCheckPage(ctx context.Context, request *pb.CheckFilesRequest, maxBytesPerDepot int64) (*checkPage, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	page := &checkPage{
		depots: view.Depots(), minLease: view.Settings().MinLease, maxBytesPerDepot: maxBytesPerDepot,
		bytesByDepot: map[catalog.DepotNumber]int64{}, response: &pb.CheckFilesResponse{},
	}
	access := view.NewAccess(catalog.GetCaller(ctx))
	files := page.scanContents(access, request)
	if len(request.GetPath()) > 0 {
		root, err := access.RequireEntry(string(request.GetPath()))
		if err != nil {
			return nil, err
		}
		files = access.ScanFiles(root, string(request.GetCursor().GetPath()))
	}
	page.response.NextCursor, page.response.Files, err = walkPage(view, files, request.GetCursor(), page.addExtent)
	return page, err
}

// scanContents iterates over the saved files among the request's content IDs, and records the others as unsaved.
func (p *checkPage) scanContents(access *catalog.Access, request *pb.CheckFilesRequest) catalog.Scan[catalog.File] {
	return func(yield func(catalog.File, error) bool) {
		ids := slices.Compact(slices.Sorted(slices.Values(request.GetContentIds())))
		firstIndex, _ := slices.BinarySearch(ids, request.GetCursor().GetContentId())
		for _, id := range ids[firstIndex:] {
			file, err := access.RequireFile(exnode.ContentID(id))
			if connect.CodeOf(err) == connect.CodeNotFound || err == nil && file.IsPending() && !request.GetIncludePending() {
				p.response.UnsavedContentIds = append(p.response.UnsavedContentIds, id)
			} else if !yield(file, err) {
				return
			}
		}
	}
}

func (p *checkPage) addExtent(file *catalog.File, extent catalog.Extent) bool {
	if p.isFull {
		return false
	}
	p.extents, p.files = append(p.extents, extent), append(p.files, file)
	for _, replica := range extent.Replicas {
		p.bytesByDepot[replica.Depot] += extent.Length
		p.isFull = p.isFull || p.bytesByDepot[replica.Depot] >= p.maxBytesPerDepot
	}
	return true
}

// buildResponse applies the health rule to what the depots said about p.extents.
func (p *checkPage) buildResponse(observed []exnode.Extent) *pb.CheckFilesResponse {
	response := p.response
	response.Damage = countDamage(observed)
	for index, extent := range observed {
		file, health := p.files[index], exnode.AssessHealth(extent.Replicas, 0)
		if counted := exnode.AssessHealth(extent.Replicas, p.minLease); !counted.Satisfies(file.Policy.MinReplicas) {
			response.UnsavedContentIds = append(response.UnsavedContentIds, uint64(file.ID))
			if file.IsPending() {
				deficient := &pb.DeficientExtent{Offset: p.extents[index].Offset, Sites: pbconv.ConvertStrings[string](counted.Sites)}
				response.DeficientExtents = append(response.DeficientExtents, deficient)
			}
		}
		if extent.Length == 0 {
			continue // its file was removed during the check
		}
		response.Extents++
		response.Bytes += extent.Length
		if !health.Satisfies(file.GetRepairThreshold(len(health.Sites))) { // as in the status, copies for a raise of k are no damage
			response.UnderReplicatedExtents++
		}
		if health.IsLost() {
			response.LostExtents = append(response.LostExtents, &pb.LostExtent{Path: []byte(file.Path), Offset: extent.Offset, Length: extent.Length})
		}
		for _, replica := range extent.Replicas {
			if replica.State == exnode.StateVerified {
				response.MinLeaseRemainingNanos = takeMinimum(response.MinLeaseRemainingNanos, int64(replica.LeaseRemaining))
			}
		}
	}
	response.UnsavedContentIds = slices.Compact(response.UnsavedContentIds)
	return response
}

// countDamage returns an entry for each depot that answered, and reported a replica as absent, corrupt or unreadable.
func countDamage(observed []exnode.Extent) (damage []*pb.DepotDamage) {
	byDepot := map[exnode.DepotID]*pb.DepotDamage{}
	for _, extent := range observed {
		for _, replica := range extent.Replicas {
			if replica.State == exnode.StateVerified || replica.State == exnode.StateUnreachable {
				continue
			}
			if byDepot[replica.Depot.ID] == nil {
				byDepot[replica.Depot.ID] = &pb.DepotDamage{Depot: catalog.Depot{Depot: replica.Depot}.Encode()}
				damage = append(damage, byDepot[replica.Depot.ID])
			}
			byDepot[replica.Depot.ID].ReplicaCount++
		}
	}
	return damage
}

// observeFunc asks depots about the replicas of extents.
type observeFunc func(context.Context, *catalog.DepotTable, []catalog.Extent) []exnode.Extent

// observePage checks every extent of a page. A trim, repair or removal can free
// a replica after the page was read, so an extent that fails is checked again if it has changed.
func (s *Service) observePage(ctx context.Context, page *checkPage, observe observeFunc) (*pb.CheckFilesResponse, error) {
	observed := observe(ctx, page.depots, page.extents)
	for {
		indexes, changed, err := s.reloadFailedExtents(ctx, page, observed)
		if err != nil {
			return nil, err
		}
		if len(changed) == 0 {
			return page.buildResponse(observed), ctx.Err()
		}
		for position, extent := range observe(ctx, page.depots, changed) {
			observed[indexes[position]] = extent
		}
	}
}

// reloadFailedExtents returns the failed extents that have gained a replica,
// with their indexes in the page. It empties those whose file is gone.
func (s *Service) reloadFailedExtents(ctx context.Context, page *checkPage, observed []exnode.Extent) (indexes []int, changed []catalog.Extent, err error) {
	var failedIndexes []int
	for index, extent := range observed {
		if !exnode.AssessHealth(extent.Replicas, 0).Satisfies(page.files[index].Policy.MinReplicas) {
			failedIndexes = append(failedIndexes, index)
		}
	}
	if len(failedIndexes) == 0 { // the view would cost a round among the managers
		return nil, nil, nil
	}
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer view.Close()
	page.depots = view.Depots()
	for _, index := range failedIndexes {
		previous := page.extents[index]
		isNew := func(replica catalog.Replica) bool { return previous.FindReplica(replica.Depot, replica.Key) < 0 }
		content, current, found, err := view.GetLiveExtent(previous.ExtentID)
		if found {
			_, found, err = view.GetContentPath(content)
		}
		switch {
		case err != nil:
			return nil, nil, err
		case !found:
			observed[index] = exnode.Extent{}
		case slices.ContainsFunc(current.Replicas, isNew):
			page.extents[index], indexes, changed = current, append(indexes, index), append(changed, current)
		}
	}
	return indexes, changed, nil
}
