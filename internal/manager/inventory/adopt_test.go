package inventory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/inventory"
)

func loadExtent(t *testing.T, c *audittest.Cluster, extent catalog.Extent, replica catalog.Replica) (content []byte) {
	items := []depotclient.LoadItem{{Key: replica.Key.ReadKey(), Length: extent.Length, Digest: extent.Digest, BlockCount: 1}}
	results, err := c.DepotClient.Load(t.Context(), c.Depots[replica.Depot].Depot, items, func(_ int, _ int64, data []byte) error {
		content = append(content, data...)
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	return content
}

// The catalog is older than the depots: since its time, repair has copied both extents to depot 4, and depot 3 has lost the first.
func TestUnlistedCopyIsAdoptedOnlyForAnExtentBelowK(t *testing.T) {
	c := audittest.Start(t, 4, 1<<20)
	c.SaveFile("/file", 2, 1, 2, 3)
	extents := c.ListExtents("/file")
	var unlistedKeys []exnode.ManageKey
	for index, extent := range extents {
		unlistedKeys = append(unlistedKeys, exnode.NewManageKey())
		c.Depots[4].Store(unlistedKeys[index], loadExtent(t, c, extent, extent.Replicas[0]))
	}
	require.NoError(t, c.DepotClient.Free(t.Context(), c.Depots[3].Depot, []exnode.ManageKey{extents[0].Replicas[2].Key}))

	service := inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger}
	report, err := service.TakeInventory(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, report.GetDepots()[2].GetMissingCount())
	require.EqualValues(t, 2, report.GetDepots()[3].GetUnlistedCount())
	require.EqualValues(t, 1, report.GetAdoptableCount())
	require.Equal(t, extents, c.ListExtents("/file"), "an inventory changes nothing")

	require.NoError(t, service.AdoptCopies(t.Context()))
	adopted := c.ListExtents("/file")
	require.Equal(t, extents[1], adopted[1])
	require.Len(t, adopted[0].Replicas, 4)
	added := adopted[0].Replicas[3]
	require.EqualValues(t, 4, added.Depot)
	require.NotContains(t, unlistedKeys, added.Key, "the unlisted allocation may belong to an upload")
	require.Len(t, loadExtent(t, c, adopted[0], added), audittest.ExtentLength)

	report, err = service.TakeInventory(t.Context())
	require.NoError(t, err)
	require.Zero(t, report.GetAdoptableCount())
}
