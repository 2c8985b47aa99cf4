package manager

import (
	"context"
	"slices"
	"sync"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
)

// maxDepotDeviceCount limits what one depot, which is not trusted, adds to a command.
const maxDepotDeviceCount = 64

// queryRevokedDevices returns the devices of userName that a sample of the depots refuses.
// After a restore or recovery the catalog may have lost those revocations, which depots keep for good.
func (m *manager) queryRevokedDevices(ctx context.Context, userName string) []string {
	if m.getEpoch() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	depots := slices.DeleteFunc(slices.Clone(m.prober.ListDepots()), func(depot catalog.Depot) bool { return m.resolver.Directory.Get(depot.ID).IsOffline() })
	depots = sampleSites(depots, epochCheckSiteCount)
	replies := make([][]string, len(depots))
	var requests sync.WaitGroup
	for index, depot := range depots {
		requests.Go(func() {
			names, _ := m.depots.ListRevokedDevices(ctx, depot.Depot, userName) // a login must not depend on a depot
			replies[index] = names[:min(len(names), maxDepotDeviceCount)]
		})
	}
	requests.Wait()
	names := slices.DeleteFunc(slices.Concat(replies...), func(name string) bool { return identity.ValidateName(name) != nil })
	slices.Sort(names)
	return slices.Compact(names)
}
