package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestFetchExtentsGetsAnotherManagersConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		s.managers[2].stop()
		time.Sleep(10 * time.Second)
		s.saveFile(s.managers[0], s.depots[0], 1)
		replica := s.managers[1].listReplicas(t)[1]
		require.Equal(t, exnode.StateVerified, replica.State)
		require.InDelta(t, testMaxLease, replica.LeaseRemaining, float64(4*minRoundInterval))
	})
}

func TestFetchExtentsAsksTheDepotAfterEveryManagerRestarted(t *testing.T) {
	for expected, damageDepot := range map[exnode.ReplicaState]func(*simulatedDepot){
		exnode.StateVerified:    func(*simulatedDepot) {},
		exnode.StateAbsent:      (*simulatedDepot).deleteAllocations,
		exnode.StateUnreachable: func(depot *simulatedDepot) { depot.setFault(stallRequest) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 3, 1)
			s.restartManagers(s.managers, func() { damageDepot(s.depots[0]) })
			start := time.Now()
			replica := s.managers[0].listReplicas(t)[0]
			require.LessOrEqual(t, time.Since(start), peerWaitTimeout+probeTimeout)
			require.Equal(t, expected, replica.State)
			require.Equal(t, expected == exnode.StateVerified, replica.LeaseRemaining >= testSettings.MinLease, expected)
		})
	}
}

func TestFetchExtentsReplacesTheOutdatedBoundOfAPausedManager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		s.managers[0].stop()
		time.Sleep(2 * testMaxLease)
		replica := s.managers[0].listReplicas(t)[0]
		require.Equal(t, exnode.StateVerified, replica.State)
		require.GreaterOrEqual(t, replica.LeaseRemaining, testSettings.MinLease)
	})
}

func TestFetchExtentsAsksAnOfflineDepotThatHasJustGrantedALease(t *testing.T) {
	for expected, damageDepot := range map[exnode.ReplicaState]func(*simulatedDepot){
		exnode.StateVerified:    func(*simulatedDepot) {},
		exnode.StateUnreachable: func(depot *simulatedDepot) { depot.setFault(stallRequest) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 1, 1)
			time.Sleep(10 * time.Second)
			s.saveFile(s.managers[0], s.depots[0], 1)
			time.Sleep(100 * time.Millisecond)
			damageDepot(s.depots[0])
			s.managers[0].resolver.Directory.ReportUnreachable(s.depots[0].ID)
			require.Equal(t, expected, s.managers[0].listReplicas(t)[1].State)
		})
	}
}

func TestFetchExtentsAsksADepotWhoseGrantIsLearnedAfterItsHeartbeatTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		manager, depot := s.managers[1], s.depots[0]
		time.Sleep(10 * time.Second)
		manager.receiveHeartbeat(t, depot, 0)
		go manager.resolver.Directory.Run(t.Context())
		time.Sleep(4 * time.Second)
		command := s.confirmFile(s.managers[0], depot, 1)
		time.Sleep(600 * time.Millisecond)
		require.True(t, manager.resolver.Directory.Get(depot.ID).IsOffline())

		s.applyCommand(command)
		require.Equal(t, exnode.StateVerified, manager.listReplicas(t)[1].State)
	})
}

func TestFetchExtentsDoesNotWaitForADeadDepotWhoseMaxLeaseWasLowered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		manager, depot := s.managers[0], s.depots[0]
		time.Sleep(5 * time.Second)
		depot.setFault(stallRequest)
		manager.resolver.Directory.ReportUnreachable(depot.ID)
		s.registerDepots(2 * testSettings.MinLease)

		start := time.Now()
		require.Equal(t, exnode.StateUnreachable, manager.listReplicas(t)[0].State)
		require.Zero(t, time.Since(start))
	})
}
