package maintenanceservice

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDrainDoesNotEndDuringTheHold(t *testing.T) {
	service, c := startService(t, 1<<20)
	request := &pb.GetDrainProgressRequest{Depots: &pb.DepotSelection{DepotId: c.Depots[5].ID[:]}}
	_, err := service.GetDrainProgress(t.Context(), request)
	require.NoError(t, err)
	c.Catalog.StartEpoch()
	_, err = service.GetDrainProgress(t.Context(), request)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
}
