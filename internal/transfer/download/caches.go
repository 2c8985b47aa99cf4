package download

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// newSiteCache returns nil for a reader that has no managers to ask, or no site.
func newSiteCache(config Config) *fetch.SiteCache {
	if config.Caches == nil || config.Site == "" {
		return nil
	}
	return fetch.NewSiteCache(config.Caches, func(ctx context.Context) (depots []exnode.Depot, _ error) {
		response, err := config.Maintenance.ListDepots(ctx, &pb.ListDepotsRequest{Site: string(config.Site)})
		for _, info := range response.GetDepots() {
			depot, err := pbconv.DecodeDepot(info.GetDepot())
			if err == nil && depot.Site == config.Site && info.GetCache() != nil && info.GetOnline() && !info.GetDraining() {
				depots = append(depots, depot)
			}
		}
		return depots, err
	})
}
