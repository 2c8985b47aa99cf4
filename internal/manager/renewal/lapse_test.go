package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLapseWhileEveryManagerWasDownIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		s.restartManagers(s.managers, func() { time.Sleep(2 * testMaxLease) })
		time.Sleep(testMaxLease)
		requireLapseCount(t, s, 1)
	})
}

func TestReplicaLostToARollbackIsNoLapseThoughItsLeaseIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		rollBack := s.depots[0].takeSnapshot()
		s.saveFile(s.managers[0], s.depots[0], 1)
		s.restartManagers(s.managers, rollBack)
		time.Sleep(testMaxLease)
		require.Len(t, s.managers[0].listReplicas(t), 1)
		requireLapseCount(t, s, 0)
	})
}

func TestRenewalLostToARollbackIsNoLapse(t *testing.T) {
	for restartedIndex := range 3 { // one of them made every sweep
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 3, 1)
			rollBack := s.depots[0].takeSnapshot()
			time.Sleep(2 * testMaxLease)
			s.restartManagers(s.managers[restartedIndex:restartedIndex+1], rollBack)
			time.Sleep(testMaxLease)
			require.Empty(t, s.managers[0].listReplicas(t))
			requireLapseCount(t, s, 0)
		})
	}
}

func TestRenewalLostToARollbackIsNoLapseAfterEveryManagerRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		rollBack := s.depots[0].takeSnapshot()
		time.Sleep(2 * testMaxLease)
		s.restartManagers(s.managers, rollBack)
		time.Sleep(testMaxLease)
		require.Empty(t, s.managers[0].listReplicas(t))
		requireLapseCount(t, s, 0)
	})
}
