package renewal

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestDepotThatRenewsNothingStaysOfflineAfterAllManagersRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		depot := s.depots[0]
		requireState := func(expected exnode.ReplicaState) {
			time.Sleep(testSettings.MinLease + 2*time.Second)
			for _, manager := range s.managers {
				manager.receiveHeartbeat(t, depot, 1)
				require.Equal(t, expected == exnode.StateVerified, manager.resolver.Directory.Get(depot.ID).Online)
				require.Equal(t, expected, manager.listReplicas(t)[0].State)
			}
		}
		s.restartManagers(s.managers, func() {
			depot.setFault(func(context.Context, []exnode.ManageKey) error { return syscall.EIO })
		})
		requireState(exnode.StateUnreachable)

		depot.setFault(nil)
		requireState(exnode.StateVerified)
	})
}
