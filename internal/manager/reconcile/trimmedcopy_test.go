package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// copyDuringTrim plans the one copy that /file needs, trims its target's site, and then runs the copy.
func (f *fixture) copyDuringTrim() {
	copies := f.planRound(newDispatcher(f.reconciler)).copies
	require.Len(f.t, copies, 1)
	f.changePolicy("/file", &pb.PolicyChange{Trim: true, Sites: []string{string(copies[0].target.Site)}})
	outcome := f.reconciler.transferBatch(f.t.Context(), copies[0], depotclient.CallOptions{StallTimeout: time.Minute, OnProgress: func(int64) {}})
	require.Len(f.t, outcome.copied, 1)
	require.NoError(f.t, f.reconciler.completeBatch(f.t.Context(), f.t.Context(), copies[0], outcome).targetErr)
}

func TestCopyAboveKIsFreedAfterATrimOfItsSite(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/file", 1, 1, 2)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{string(f.Depots[3].Site)}})

	f.copyDuringTrim()

	require.Len(t, f.ListExtents("/file")[0].Replicas, 2)
	f.deliverFrees()
	require.Zero(t, f.Depots[3].GetStatus().AllocationCount)
}

func TestRepairIsListedAfterATrimOfItsSite(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/file", 1, 1, 2)
	f.StopDepot(2)

	f.copyDuringTrim()

	f.requireGoodCopies("/file", 2)
}
