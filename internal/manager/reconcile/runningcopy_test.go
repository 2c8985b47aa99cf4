package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestCopyThatRenewalExtendsBeforeItIsListedIsNotReclaimed(t *testing.T) {
	f := newFixture(t, 2)
	f.SaveFile("/file", 1, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	depot, _ := f.Catalog.GetView().Depots().Get(2)
	d := newDispatcher(f.reconciler)
	t.Cleanup(d.jobs.Wait)
	d.startCopyJob(t.Context(), f.planRound(d).copies[0]) // it blocks after the transfer, since nothing receives its events
	f.WaitUntil("the copy is stored", func() bool { return f.Depots[2].GetStatus().AllocationCount == 1 })
	require.NoError(t, f.DepotClient.RefreshAll(t.Context(), depot.Depot, depotclient.LongestLease))

	require.NoError(t, d.reclaimer.FreeUnlisted(t.Context(), depot))

	require.EqualValues(t, 1, f.Depots[2].GetStatus().AllocationCount)
}
