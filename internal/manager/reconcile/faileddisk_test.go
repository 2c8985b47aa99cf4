package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSiteWhoseOnlyDiskHasFailedIsLeftOutOfTheSpaceEstimate(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.FillDepot(1, 0)
	f.SendHeartbeat(1)
	require.Len(t, f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites(), 5, "a full depot counts")

	f.EditHeartbeat = func(_ catalog.DepotNumber, request *pb.HeartbeatRequest) {
		request.FreeBytes, request.DeficitBytes = 0, request.GetUsedBytes()
	}
	f.SendHeartbeat(2)

	require.Len(t, f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites(), 4)
}

// exhaustQuota reports no free space on a file system that has some.
func exhaustQuota(_ catalog.DepotNumber, request *pb.HeartbeatRequest) {
	request.FreeBytes, request.FileSystemFreeBytes = 0, request.GetCapacityBytes()
}

func TestDepotOverQuotaIsLeftOutOfTheSpaceEstimateWhileKSitesHaveSpace(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 1, 1, 2, 3)
	for index, expectedSiteCount := range []int{4, 3, 5} {
		f.EditHeartbeat = exhaustQuota
		f.SendHeartbeat(catalog.DepotNumber(index + 1))

		require.Len(t, f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites(), expectedSiteCount)
	}
}

func TestDepotOverQuotaCountsBesideAnotherDepotOfItsSite(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.Depots[4] = depottest.Start(t, identitytest.NewAuthority(t), depottest.Options{Site: "site-01", Capacity: 1 << 20})
	f.Catalog.RegisterDepots(f.Depots[4].Depot)
	f.SendHeartbeat(4)
	f.EditHeartbeat = exhaustQuota
	f.SendHeartbeat(1)

	site := f.Resolver.EstimateSpace(f.Catalog.GetView()).GetSites()[0]
	require.Equal(t, "site-01", site.Site)
	require.Positive(t, site.ListedBytes)
	require.Equal(t, site.ListedBytes+site.FreeBytes, site.CapacityBytes)
}
