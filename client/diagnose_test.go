package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// fakeMaintenance answers with each of statuses in turn, and repeats the last.
type fakeMaintenance struct {
	pbconnect.MaintenanceServiceClient
	statuses []*pb.GetStatusResponse
	depots   []*pb.DepotInfo
}

func (f *fakeMaintenance) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	status := f.statuses[0]
	f.statuses = f.statuses[min(1, len(f.statuses)-1):]
	return status, nil
}

func (f *fakeMaintenance) ListDepots(context.Context, *pb.ListDepotsRequest) (*pb.ListDepotsResponse, error) {
	return &pb.ListDepotsResponse{Depots: f.depots}, nil
}

func TestDiagnosisWaitsForACompleteAndCurrentCount(t *testing.T) {
	partial, outdated := &pb.GetStatusResponse{DamageIsPartial: true}, &pb.GetStatusResponse{DamageAgeNanos: int64(time.Hour)}
	for expected, statuses := range map[string][]*pb.GetStatusResponse{
		"extents with no reachable replica: 1":        {partial, outdated, {LostExtents: 1, UnderReplicatedExtents: 1}},
		"the extents at risk are still being counted": {outdated},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{config: Config{Timeout: time.Minute}, maintenance: &fakeMaintenance{statuses: statuses}}
			status, err := c.waitForDamageCount(t.Context())
			require.NoError(t, err)
			require.Equal(t, []string{expected}, listDescriptions(status.ListProblems()))
		})
	}
}

func TestAddressSelectsTheDepotThatRunsThere(t *testing.T) {
	running, replaced := exnode.DepotID{1}, exnode.DepotID{2}
	c := &Client{maintenance: &fakeMaintenance{depots: []*pb.DepotInfo{
		{Depot: &pb.Depot{Id: running[:], Site: "a", Address: "host:1"}, Online: true},
		{Depot: &pb.Depot{Id: replaced[:], Site: "a", Address: "host:1"}},
	}}}
	selection, err := c.selectDepots(t.Context(), "host:1")
	require.NoError(t, err)
	require.Equal(t, running[:], selection.GetDepotId())
}
