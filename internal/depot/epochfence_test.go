package depot

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

func TestFenceRefusesTheFreesOfAnEarlierEpochForOneLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fence EpochFence
		checkCall := func(procedure, epoch string) error {
			request := httptest.NewRequest(http.MethodPost, procedure, nil)
			request.Header.Set(wire.EpochHeader, epoch)
			return fence.checkRequest(request, time.Hour)
		}
		const free = pbconnect.DepotServiceFreeProcedure
		require.NoError(t, checkCall(free, "0"))
		fence.RestoreEpoch(1)
		fence.SetLiveEpoch(0)
		require.Error(t, checkCall(free, "0"), "the depot has restarted")

		fence.SetLiveEpoch(2)
		time.Sleep(2 * time.Hour)
		for _, procedure := range wire.FencedProcedures {
			require.Error(t, checkCall(procedure, "1"))
			require.NoError(t, checkCall(procedure, "2"))
			require.NoError(t, checkCall(procedure, ""))
		}
		require.NoError(t, checkCall(pbconnect.DepotServiceRefreshProcedure, "1"))

		fence.SetLiveEpoch(1)
		time.Sleep(time.Hour - time.Second)
		fence.SetLiveEpoch(1)
		require.Error(t, checkCall(free, "1"), "the leases of epoch 2 have not ended")
		time.Sleep(time.Second)
		require.NoError(t, checkCall(free, "1"))
	})
}
