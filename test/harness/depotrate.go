package harness

import (
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// SetDepotRate restarts depot with a limit of maxRate bytes per second.
func (c *Cluster) SetDepotRate(depot localcluster.Node, maxRate units.Size) {
	c.Stop(depot)
	config, err := depot.Directory.LoadConfig()
	require.NoError(c.t, err)
	config.MaxRate = maxRate
	require.NoError(c.t, depot.Directory.SaveConfig(config))
	c.Start(depot)
	c.WaitUntilReady()
}

// CountReceivedBytes returns what the depots of site have received from other sites in the last two minutes, according to their rates.
func (c *Cluster) CountReceivedBytes(site exnode.Site) (byteCount int64) {
	type report struct {
		Sites []struct {
			Site    exnode.Site
			Inbound []int64 `json:"inbound_bytes_per_second"`
		}
	}
	for _, rates := range DecodeLastLine[report](c.MustRun("status", "--rates", "--last", "2m", "--json")).Sites {
		for _, rate := range rates.Inbound {
			if rates.Site == site {
				byteCount += rate // the step is a second
			}
		}
	}
	return byteCount
}
