package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDepotWithAStalledReadIsOfflineDespiteItsGrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, stalled := newService(), newRequest()
		stalled.HasStalledRead = true
		sendHeartbeat(t, service, newRequest())

		require.Equal(t, reasonStalledRead, sendHeartbeat(t, service, stalled).GetProblem())
		time.Sleep(time.Second)
		service.Directory.ReportGrant(testID, time.Now())
		require.True(t, service.Directory.Get(testID).IsOffline())

		sendHeartbeat(t, service, newRequest())
		require.True(t, service.Directory.Get(testID).Online)
	})
}
