package maintenanceservice

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// SumSiteUsage adds up, by site, the good replicas of one page of the files that the caller may read.
func (s *Service) SumSiteUsage(ctx context.Context, request *pb.SumSiteUsageRequest) (*pb.SumSiteUsageResponse, error) {
	view, err := s.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	access := view.NewAccess(catalog.GetCaller(ctx))
	root, err := access.RequireEntry(string(request.GetPath()))
	if err == nil {
		err = access.CheckRead(root)
	}
	if err == nil {
		err = s.config.Resolver.CheckDirectoryKnown(view)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.SumSiteUsageResponse{SiteBytes: map[string]int64{}}
	files := access.ScanReadableFiles(root, string(request.GetCursor().GetPath()), &response.HasUnreadableEntries)
	response.NextCursor, _, err = walkPage(view, files, request.GetCursor(), func(_ *catalog.File, extent catalog.Extent) bool {
		response.Bytes += extent.Length
		for _, site := range exnode.AssessHealth(s.config.Resolver.ResolveStates(view, extent), 0).Sites {
			response.SiteBytes[string(site)] += extent.Length
		}
		return true
	})
	return response, err
}
