package inventory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/inventory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRevokedDepotDoesNotDelayTheRelease(t *testing.T) {
	c := audittest.Start(t, 3, 1<<20)
	c.SaveFile("/file", 1, 1, 2, 3)
	revoked, _ := c.Catalog.GetView().Depots().Get(2)
	revoked.NodeName = "depot-002"
	registration := &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{revoked.EncodeRecord()}}
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: registration}})
	c.Catalog.RevokeUser(revoked.NodeName)
	c.StopDepot(2)
	c.StopDepot(3)

	report, err := inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger}.TakeInventory(t.Context())

	require.NoError(t, err)
	require.Len(t, report.GetDepots(), 2)
	require.Equal(t, "site-03", report.GetDepots()[1].GetDepot().GetSite())
	require.NotEmpty(t, report.GetDepots()[1].GetError())
}
