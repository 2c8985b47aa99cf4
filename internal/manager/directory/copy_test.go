package directory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestCopyOfADepotCannotTakeOverFromARunningOriginal(t *testing.T) {
	for _, isOriginalRunning := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			service, duplicate := newService(), newRequest()
			service.GetRegisteredAddress = func(exnode.DepotID) string { return newRequest().GetAddress() }
			duplicate.Address, duplicate.Incarnation = "copy.example:7101", 2
			go service.Directory.Run(t.Context())
			_, err := service.Heartbeat(t.Context(), duplicate)
			require.ErrorContains(t, err, "may still be online")

			if isOriginalRunning {
				sendHeartbeat(t, service, newRequest())
				service.Directory.ReportUnreachable(testID)
			} else {
				time.Sleep(time.Minute)
			}

			_, err = service.Heartbeat(t.Context(), duplicate)
			require.Equal(t, isOriginalRunning, err != nil)
		})
	}
}
