package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestRenewalLostToARollbackIsNoLapseAfterEveryManagerRestarts(t *testing.T) {
	var lapseCount int64
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		rollBack := s.depots[0].takeSnapshot()
		time.Sleep(2 * testMaxLease)
		s.restartManagers(s.managers, rollBack)
		time.Sleep(testMaxLease)
		var err error
		lapseCount, err = s.managers[0].fixture.GetView().GetLapsedLeaseCount()
		require.NoError(t, err)
	})
	knownbug.ExpectFailure(t, lapseCount == 0, "a replica that was renewed in time counts as lapsed")
}
