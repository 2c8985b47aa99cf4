package maintenanceservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestLostExtentsStayCountedWhenAnotherDepotFails(t *testing.T) {
	service, c := startService(t, 1<<20)
	service.maxRequestExtents = 2
	c.SaveFile("/lost", 1, 5)
	c.StopDepot(1)
	c.StopDepot(5)
	service.refreshSurvey(t.Context())
	c.StopDepot(4)
	status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, status.GetLostExtents())
	require.True(t, status.GetDamageIsPartial())
}

func TestPagingOfDamagedFilesByOffsetIsRefused(t *testing.T) {
	service, _ := startService(t, 1<<20)
	_, err := service.ListDamagedFiles(t.Context(), &pb.ListDamagedFilesRequest{Offset: maxDamagedFilePage, Limit: 1})
	require.ErrorContains(t, err, "too old")
}

func TestCountIsPartialUntilEveryDepotsStateIsKnown(t *testing.T) {
	service, c := startService(t, 1<<20)
	c.Catalog.RegisterDepots(exnode.Depot{ID: exnode.DepotID{1}, Site: "site-09", Address: "127.0.0.1:1"})
	status, err := service.GetStatus(t.Context(), &pb.GetStatusRequest{})
	require.NoError(t, err)
	require.True(t, status.GetDamageIsPartial())
}
