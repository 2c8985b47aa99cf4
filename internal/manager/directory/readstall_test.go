package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDepotThatReportsAStallIsOfflineDespiteItsGrants(t *testing.T) {
	for _, reason := range []string{reasonStalledRead, reasonMostlyStopped} {
		synctest.Test(t, func(t *testing.T) {
			service, stalled := newService(), newRequest()
			stalled.HasStalledRead, stalled.IsMostlyStopped = reason == reasonStalledRead, reason == reasonMostlyStopped
			sendHeartbeat(t, service, newRequest())

			require.Equal(t, reason, sendHeartbeat(t, service, stalled).GetProblem())
			time.Sleep(time.Second)
			service.Directory.ReportGrant(testID, time.Now())
			require.True(t, service.Directory.Get(testID).IsOffline())

			sendHeartbeat(t, service, newRequest())
			require.True(t, service.Directory.Get(testID).Online)
		})
	}
}
