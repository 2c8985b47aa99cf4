package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestLoneManagerRenewsDepotsThatItsCatalogLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		s.hasRefreshAll.Store(true)
		key, secret := exnode.NewManageKey(), exnode.NewDepotSecret()
		depot := &simulatedDepot{
			Depot: exnode.Depot{ID: secret.DepotID(), Address: "depot:1"}, secret: secret,
			deadlines: map[exnode.ManageKey]time.Time{key: time.Now().Add(testMaxLease)},
		}
		s.restartManagers(s.managers, func() { s.depots = append(s.depots, depot) })
		s.runCatalogClock(time.Second)
		s.managers[0].receiveHeartbeat(t, depot, 1)

		time.Sleep(3 * testMaxLease)

		require.Greater(t, time.Until(depot.getDeadline(key.AllocationID())), testMaxLease/2)
	})
}

func TestUnlistedLeasesGrowWithAStallAndAreNotOverstated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, settings := startSimulation(t, 1, 1), testSettings
		settings.MinLease = testMaxLease / 15
		s.applyCommand(&pb.Command{Operation: &pb.Command_Configure{Configure: settings.Encode()}})
		s.hasRefreshAll.Store(true)
		keys, _ := s.storeUnlistedFile(s.depots[0])
		getLease := func() time.Duration { return time.Until(s.depots[0].getDeadline(keys[0].AllocationID())) }

		for range 15 {
			time.Sleep(settings.MinLease + 2*requestLatency)
			require.LessOrEqual(t, s.managers[0].renewer.Summarize().MinLeaseRemaining, getLease())
			config := s.managers[0].renewer.config
			view := config.Catalog.OpenLocalView()
			require.LessOrEqual(t, time.Duration(config.Resolver.ListDepots(view)[0].GetMinLeaseRemainingNanos()), getLease(), "as status shows it")
			view.Close()
		}

		require.Greater(t, getLease(), testMaxLease/2)
	})
}
