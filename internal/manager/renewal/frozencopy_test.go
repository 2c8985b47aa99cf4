package renewal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// blockedRefresher is that of a manager behind a firewall that drops its packets.
type blockedRefresher struct{}

func (b blockedRefresher) Refresh(ctx context.Context, depot exnode.Depot, _ []exnode.ManageKey, lease time.Duration) (depotclient.RefreshResult, error) {
	return depotclient.RefreshResult{}, b.RefreshAll(ctx, depot, lease)
}

func (blockedRefresher) RefreshAll(ctx context.Context, _ exnode.Depot, _ time.Duration) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestFrozenManagerRenewsNewReplicasThatOnlyItReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		s.hasRefreshAll.Store(true)
		s.managers[2].lagging.Store(true)
		s.restartManagers(s.managers[:2], func() {
			s.managers[0].renewer.config.Depots, s.managers[1].renewer.config.Depots = blockedRefresher{}, blockedRefresher{}
		})
		keys, commit := s.storeUnlistedFile(s.depots[0])
		s.applyCommand(commit)
		s.runCatalogClock(3 * testMaxLease)
		require.Greater(t, time.Until(s.depots[0].getDeadline(keys[0].AllocationID())), testMaxLease/2)
	})
}
