package inventory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/inventory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestHoldFollowsALoweredMaximumLease(t *testing.T) {
	const shortLease = 2 * time.Minute
	c := audittest.Start(t, 1, 1<<20)
	depot, sourceKey := c.Depots[1].Depot, exnode.NewManageKey()
	digest := c.Depots[1].Store(sourceKey, []byte("data"))
	storeWithShortLease := func() {
		item := depotclient.CopyItem{SourceKey: sourceKey.ReadKey(), TargetKey: exnode.NewManageKey().WriteKey(), Digest: digest}
		_, err := c.DepotClient.Copy(t.Context(), depotclient.CopyRequest{Source: depot, Target: depot, Items: []depotclient.CopyItem{item}, Lease: shortLease})
		require.NoError(t, err)
	}
	waitForRefresh := func(allocationCount int) {
		c.WaitUntil("every lease is extended", func() bool {
			items, _, err := c.DepotClient.ListAllocations(t.Context(), depot, 0)
			require.NoError(t, err)
			require.Len(t, items, allocationCount)
			return !slices.ContainsFunc(items, func(item depotclient.InventoryItem) bool { return item.LeaseRemaining <= shortLease })
		})
	}
	c.Catalog.StartEpoch()
	storeWithShortLease()
	c.RunInBackground(inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger}.Run)
	waitForRefresh(2)

	storeWithShortLease()
	record := c.Catalog.GetView().Depots().List()[0]
	record.MaxLease = time.Second
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{record.EncodeRecord()}}}})
	waitForRefresh(3)
}
