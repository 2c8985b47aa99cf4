package inventory_test

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/inventory"
)

// copyExtents stores an unlisted copy of each extent of /file on depot 2.
func copyExtents(t *testing.T, c *audittest.Cluster, tag uint64) {
	request := depotclient.CopyRequest{Source: c.Depots[1].Depot, Target: c.Depots[2].Depot, Tag: tag}
	for _, extent := range c.ListExtents("/file") {
		request.Items = append(request.Items, depotclient.CopyItem{SourceKey: extent.Replicas[0].Key.ReadKey(), TargetKey: exnode.NewManageKey().WriteKey(), Digest: extent.Digest})
	}
	_, err := c.DepotClient.Copy(t.Context(), request)
	require.NoError(t, err)
}

func requireAdoptedReplicas(t *testing.T, c *audittest.Cluster) {
	for _, extent := range c.ListExtents("/file") {
		require.Len(t, extent.Replicas, 2)
		require.Len(t, loadExtent(t, c, extent, extent.Replicas[1]), audittest.ExtentLength)
	}
}

func TestNearlyFullDepotAdoptsAllOfItsCopies(t *testing.T) {
	const extentCount, endedUploadEpoch = 16, 1
	c := audittest.Start(t, 2, (extentCount+3)*audittest.ExtentLength)
	c.SaveFile("/file", extentCount, 1)
	copyExtents(t, c, endedUploadEpoch)
	c.StopDepot(1)

	service := inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger}
	require.NoError(t, service.AdoptCopies(t.Context()))
	requireAdoptedReplicas(t, c)
}

func TestNearlyFullDepotAdoptsAgainAfterASecondRestore(t *testing.T) {
	const extentCount, endedUploadEpoch = 16, 1
	c := audittest.Start(t, 2, (extentCount+3)*audittest.ExtentLength)
	c.SaveFile("/file", extentCount, 1)
	copyExtents(t, c, endedUploadEpoch)
	c.StopDepot(1)
	var backup bytes.Buffer
	snapshot, err := c.Catalog.Store.Snapshot()
	require.NoError(t, err)
	_, err = snapshot.WriteTo(&backup)
	require.NoError(t, cmp.Or(err, snapshot.Close()))

	service := inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger}
	require.NoError(t, service.AdoptCopies(t.Context()))
	require.NoError(t, c.Catalog.Store.Restore(&backup))
	require.NoError(t, service.AdoptCopies(t.Context()))
	requireAdoptedReplicas(t, c)
}
