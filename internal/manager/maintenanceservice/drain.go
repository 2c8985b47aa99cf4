package maintenanceservice

import (
	"cmp"
	"context"
	"slices"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// SetDraining starts or stops draining depots.
func (s *Service) SetDraining(ctx context.Context, request *pb.SetDrainingRequest) (*pb.SetDrainingResponse, error) {
	command := &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_SetDraining{SetDraining: request}}
	var err error
	if request.GetDraining() {
		if command.Space, err = s.estimateSpaceWithout(ctx, request.GetDepots()); err != nil {
			return nil, err
		}
	}
	result, err := s.config.Catalog.Propose(ctx, command)
	return &pb.SetDrainingResponse{TaskId: result.GetTaskId()}, err
}

// estimateSpaceWithout returns nil if the selected depots add no space, because draining them then needs no admission.
func (s *Service) estimateSpaceWithout(ctx context.Context, selection *pb.DepotSelection) (*pb.ClusterSpace, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	depots, _ := view.Depots().Select(selection) // the catalog rejects an empty selection
	if !slices.ContainsFunc(depots, func(depot catalog.Depot) bool { return s.config.Resolver.AddsSpace(view, depot) }) {
		return nil, nil
	}
	return s.config.Resolver.EstimateSpace(view, depots...), s.config.Resolver.CheckDirectoryKnown(view)
}

func selectOwnDepots(ctx context.Context) *pb.DepotSelection {
	return &pb.DepotSelection{NodeName: transport.GetPeer(ctx).Name}
}

// SetRetiring starts or stops draining the calling depot.
func (s *Service) SetRetiring(ctx context.Context, request *pb.SetRetiringRequest) (*pb.SetRetiringResponse, error) {
	drain := &pb.SetDrainingRequest{Depots: selectOwnDepots(ctx), Draining: request.GetRetiring()}
	result, err := s.config.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_SetDraining{SetDraining: drain}})
	return &pb.SetRetiringResponse{Revision: result.GetRevision()}, err
}

// GetRetirement tells the calling depot what it still holds, and whether that can move.
func (s *Service) GetRetirement(ctx context.Context, request *pb.GetRetirementRequest) (*pb.GetRetirementResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	depots, err := view.Depots().Select(selectOwnDepots(ctx))
	if err != nil {
		return nil, err
	}
	response := &pb.GetRetirementResponse{Retiring: !slices.ContainsFunc(depots, func(depot catalog.Depot) bool { return !depot.Draining })}
	lastKept, err := view.FindLastKeptRevision(catalog.Revision(request.GetRevision()))
	if err != nil {
		return nil, err
	}
	response.IsDiscarded = uint64(lastKept) < request.GetRevision()
	response.Replicas, response.Bytes = view.SumDepotUsage(depots)
	pool, err := view.ReadPool(s.config.Resolver.EstimateSpace(view, depots...))
	response.Shortage = describeError(pool.CheckPlacement())
	if !response.GetRetiring() || response.GetIsDiscarded() { // the depot must repeat a discarded request before an admin can cancel it
		return response, err
	}
	return response, cmp.Or(err, view.CheckDrainVerifiable(response.GetReplicas()))
}
