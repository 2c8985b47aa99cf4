package reconcile

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepeatedOutagesAddUpUnlessTheDepotIsMostlyOnline(t *testing.T) {
	for uptime, expected := range map[time.Duration]condition{time.Second: conditionFailed, time.Hour: conditionAwaited} {
		synctest.Test(t, func(t *testing.T) {
			resolver := &renewal.Resolver{Directory: directory.New(slog.New(slog.DiscardHandler), &identity.Revocations{}), Leases: lease.NewTable()}
			service := directory.Service{Directory: resolver.Directory, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
			secret := exnode.NewDepotSecret()
			sendHeartbeat := func() {
				_, err := service.Heartbeat(t.Context(), &pb.HeartbeatRequest{DepotSecret: secret[:], Address: "depot:1", MaxLeaseNanos: 1})
				require.NoError(t, err)
			}
			for range 10 {
				sendHeartbeat()
				time.Sleep(uptime)
				sendHeartbeat()
				resolver.Directory.ReportUnreachable(secret.DepotID())
				time.Sleep(5 * time.Minute)
			}
			require.Equal(t, expected, classifyOfflineDepot(resolver.Directory.Get(secret.DepotID()), secret.DepotID(), catalogtest.New(t).GetView(), resolver))
		})
	}
}
