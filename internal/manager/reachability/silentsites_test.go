package reachability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestSiteIsSilentUntilItAnswersAProbe(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	service := Service{
		Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Directory: c.Resolver.Directory,
		GetGroupStatus: func() consensus.Status { return consensus.Status{} }, SilentSites: &SilentSites{},
	}
	probeAndList := func(number uint32) []exnode.Site {
		_, err := service.ProbeDepots(t.Context(), &pb.ProbeDepotsRequest{DepotNumbers: []uint32{number}})
		require.NoError(t, err)
		return service.SilentSites.List()
	}

	c.Depots[2].Stop()
	require.Equal(t, []exnode.Site{"site-02"}, probeAndList(2))
	require.Contains(t, probeAndList(1), exnode.Site("site-02"))

	c.Depots[2].Restart()
	c.SendHeartbeat(2)
	c.WaitUntil("the site answers", func() bool { return len(probeAndList(2)) == 0 })
}
