package audit_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDepotThatSendsOnlyHeartbeatsIsOfflineUntilABlockArrives(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 3, 1<<20)
	c.SaveFile("/file", 1, 1, 2)
	depot, _ := c.Catalog.GetView().Depots().Get(1)
	isOnlineAfter := func(failureDuration time.Duration) bool {
		c.Auditor.RunRequestedReadCheck(t.Context(), depot, failureDuration)
		c.SendHeartbeat(1)
		c.Resolver.Directory.ReportGrant(depot.ID, time.Now())
		return c.Resolver.Directory.Get(depot.ID).Online
	}
	c.Depots[1].Stop()
	c.Depots[3].Stop()
	verifyFile(t, c)
	require.True(t, isOnlineAfter(time.Hour), "with only one other site readable, the fault may be the leader's")

	c.Depots[3].Restart()
	require.True(t, isOnlineAfter(time.Second))
	require.False(t, isOnlineAfter(time.Hour))

	c.Depots[1].Restart()
	require.True(t, isOnlineAfter(time.Hour))
}

func TestDepotThatIsBusySendingStaysOnline(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 3, 1<<20)
	c.SaveFile("/file", 1, 1, 2, 3)
	depot, _ := c.Catalog.GetView().Depots().Get(1)
	c.Depots[1].Pause()
	ctx, cancel := context.WithCancel(t.Context())
	c.RunInBackground(func(ctx context.Context) {
		defer cancel()
		c.Auditor.VerifyUnlessStalled(ctx, c.Catalog.GetView().Depots(), c.ListExtents("/file"), time.Second, false)
		c.Auditor.RunRequestedReadCheck(ctx, depot, time.Hour)
	})

	var sentBytes int64
	c.EditHeartbeat = func(_ catalog.DepotNumber, request *pb.HeartbeatRequest) { request.OutboundBytes = sentBytes }
	c.WaitUntil("the read check has ended", func() bool {
		sentBytes += 1 << 30
		c.SendHeartbeat(1)
		return ctx.Err() != nil
	})

	require.True(t, c.Resolver.Directory.Get(depot.ID).Online)
}
