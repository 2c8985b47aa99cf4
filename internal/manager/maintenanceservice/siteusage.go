package maintenanceservice

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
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
	sum := siteUsageSum{s.config.Resolver, view, &pb.SumSiteUsageResponse{SiteBytes: map[string]int64{}}}
	files := access.ScanReadableFiles(root, string(request.GetCursor().GetPath()), &sum.response.HasUnreadableEntries)
	sum.response.NextCursor, err = walkPage(view, files, request.GetCursor(), sum)
	return sum.response, err
}

type siteUsageSum struct {
	resolver *renewal.Resolver
	view     *catalog.View
	response *pb.SumSiteUsageResponse
}

func (siteUsageSum) visitFile(catalog.File, bool) (bool, error) { return true, nil }

func (s siteUsageSum) visitExtent(_ *catalog.File, extent catalog.Extent) bool {
	s.response.Bytes += extent.Length
	for _, site := range exnode.AssessHealth(s.resolver.ResolveStates(s.view, extent), 0).Sites {
		s.response.SiteBytes[string(site)] += extent.Length
	}
	return true
}
