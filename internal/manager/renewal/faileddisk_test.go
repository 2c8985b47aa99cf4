package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestDepotThatReportsAFailedDiskIsOfflineAfterOneFailedSweep(t *testing.T) {
	for _, deficitBytes := range []int64{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 1, 1)
			depots, depot := s.managers[0].resolver.Directory, s.depots[0]
			service := directory.Service{Directory: depots, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
			time.Sleep(time.Second)
			depot.setFault(refuseRequest)
			for range 3 {
				time.Sleep(testMaxLease / 6)
				_, err := service.Heartbeat(transport.WithPeer(t.Context(), identity.Identity{Name: depot.Address}), &pb.HeartbeatRequest{
					DepotSecret: depot.secret[:], Address: depot.Address, MaxLeaseNanos: int64(testMaxLease), CapacityBytes: 1000, UsedBytes: 100, DeficitBytes: deficitBytes,
				})
				require.NoError(t, err)
			}
			require.Equal(t, deficitBytes > 0, depots.Get(depot.ID).HasBlocker())
		})
	}
}
