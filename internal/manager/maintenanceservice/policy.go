package maintenanceservice

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ChangePolicy augments or trims one page of files.
func (s *Service) ChangePolicy(ctx context.Context, request *pb.ChangePolicyRequest) (*pb.ChangePolicyResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if err := checkTrimmedSites(view.Depots().List(), request.GetChange()); err != nil {
		return nil, err
	}
	command := &pb.ChangePolicyCommand{Request: request}
	freeBytes, err := s.describeSites(view, command)
	if err != nil {
		return nil, err
	}
	planned, _, err := view.PlanPolicyChange(command)
	neededBytes := planned.GetAddedBytes()
	if !request.GetDryRun() {
		neededBytes -= request.GetAddedBytes() // earlier pages are already being copied
	}
	if err == nil && neededBytes > freeBytes {
		return nil, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the new replicas need %v, but only %v is free", units.Size(neededBytes), units.Size(freeBytes)))
	}
	if request.GetDryRun() {
		return planned, err
	}
	// A failed plan is proposed too: only the catalog knows whether this is the retry of a change that succeeded.
	result, err := s.config.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_ChangePolicy{ChangePolicy: command}})
	return result.GetChangePolicy(), err
}

// checkTrimmedSites rejects a trim of a site without depots, so that a misspelled name is not reported as a success.
func checkTrimmedSites(depots []catalog.Depot, change *pb.PolicyChange) error {
	if !change.GetTrim() {
		return nil
	}
	for _, site := range change.GetSites() {
		if !slices.ContainsFunc(depots, func(depot catalog.Depot) bool { return string(depot.Site) == site }) {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("site %q has no depot", site))
		}
	}
	return nil
}

// describeSites fills in the online sites of command, and returns the free bytes that can take new replicas.
func (s *Service) describeSites(view *catalog.View, command *pb.ChangePolicyCommand) (freeBytes int64, err error) {
	for index, info := range s.config.Resolver.ListDepots(view) {
		if entry := s.config.Resolver.Directory.Get(view.Depots().List()[index].ID); !entry.Online && !entry.IsOffline() {
			return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the manager has just started and has no heartbeat from %s", info.GetDepot().GetAddress()))
		}
		if placement.AcceptsReplicas(info, view.Settings().MinLease) {
			freeBytes += info.GetFreeBytes()
			command.OnlineSites = append(command.OnlineSites, info.GetDepot().GetSite())
		}
	}
	slices.Sort(command.OnlineSites)
	command.OnlineSites = slices.Compact(command.OnlineSites)
	return freeBytes, nil
}
