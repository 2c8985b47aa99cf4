package inventory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/inventory"
	"github.com/suvela/depotfs/internal/manager/reconcile"
)

func TestRepairLeavesTheFreeSpaceOfADepotToAdoption(t *testing.T) {
	const extentCount, endedUploadEpoch = 16, 1
	c := audittest.Start(t, 3, (extentCount+3)*audittest.ExtentLength)
	c.SaveFile("/file", extentCount, 1, 3)
	copyExtents(t, c, endedUploadEpoch)
	c.SendHeartbeat(2)
	c.StopDepot(3)
	c.Catalog.StartEpoch()

	adoptions := &reconcile.AdoptionTable{}
	stopRepair := c.RunInBackground(reconcile.New(reconcile.Config{
		Catalog: c.Catalog.Catalog, Resolver: c.Resolver, Auditor: c.Auditor, Depots: c.DepotClient, Logger: c.Logger, Adoptions: adoptions,
		ListSilentSites: func() []exnode.Site { return nil },
	}).Run)
	c.WaitUntil("repair waits for a survey, or has filled depot 2", func() bool { return adoptions.IsSurveyDue() || c.Depots[2].GetStatus().FreeBytes == 0 })
	service := inventory.Recoverer{Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Logger: c.Logger, Adoptions: adoptions}
	require.NoError(t, service.AdoptCopies(t.Context()))
	stopRepair()

	require.EqualValues(t, 3*audittest.ExtentLength, c.Depots[2].GetStatus().FreeBytes)
	for _, extent := range c.ListExtents("/file") {
		require.Equal(t, catalog.DepotNumber(2), extent.Replicas[len(extent.Replicas)-1].Depot)
	}
}
