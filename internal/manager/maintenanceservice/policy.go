package maintenanceservice

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ChangePolicy augments or trims one page of files.
func (s *Service) ChangePolicy(ctx context.Context, request *pb.ChangePolicyRequest) (*pb.ChangePolicyResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	if err := checkTrimmedSites(view.Depots(), request.GetChange()); err != nil {
		return nil, err
	}
	if err := s.config.Resolver.CheckDirectoryKnown(view); err != nil {
		return nil, err
	}
	command, space := &pb.ChangePolicyCommand{Request: request}, s.config.Resolver.EstimateSpace(view)
	for _, site := range space.GetSites() {
		command.OnlineSites = append(command.OnlineSites, site.GetSite())
	}
	if request.GetDryRun() {
		planned, _, err := view.PlanPolicyChange(command, catalog.GetCaller(ctx), space)
		return planned, err
	}
	result, err := s.config.Catalog.Propose(ctx, &pb.Command{RequestId: request.GetRequestId(), Space: space, Operation: &pb.Command_ChangePolicy{ChangePolicy: command}})
	return result.GetChangePolicy(), err
}

// checkTrimmedSites rejects a trim of a site that never had a depot, so that a misspelled name is not reported as a success.
func checkTrimmedSites(depots *catalog.DepotTable, change *pb.PolicyChange) error {
	if !change.GetTrim() {
		return nil
	}
	for _, site := range change.GetSites() {
		if !depots.HasHadSite(exnode.Site(site)) {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("site %q has no depot", site))
		}
	}
	return nil
}
