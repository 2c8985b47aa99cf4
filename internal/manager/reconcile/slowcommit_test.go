package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// transferOneCopy stores a copy of /file on depot 2 without listing it.
func (f *fixture) transferOneCopy(lease time.Duration) (*copyBatch, copyOutcome) {
	f.SaveFile("/file", 1, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	batch := f.planRound(newDispatcher(f.reconciler)).copies[0]
	batch.lease = lease
	outcome := f.reconciler.transferBatch(f.t.Context(), batch, depotclient.CallOptions{StallTimeout: time.Minute, OnProgress: func(int64) {}})
	require.Len(f.t, outcome.copied, 1)
	return batch, outcome
}

func TestCopiesAreRenewedWhileTheirCommitWaits(t *testing.T) {
	f := newFixture(t, 2)
	batch, outcome := f.transferOneCopy(30 * time.Second)
	readDeadline := func() time.Time {
		allocations, err := f.DepotClient.Probe(t.Context(), batch.target.Depot, []exnode.ReadKey{batch.items[0].targetKey.ReadKey()})
		require.NoError(t, err)
		require.NoError(t, allocations[0].Err)
		return allocations[0].Deadline
	}
	f.Catalog.Log.BeforeNextProposal.Store(new(func() {
		firstDeadline := readDeadline()
		f.WaitUntil("the lease is renewed", func() bool { return readDeadline().Sub(firstDeadline) > batch.lease/renewalDivisor/2 })
	}))

	f.reconciler.completeBatch(t.Context(), t.Context(), batch, outcome)

	f.requireGoodCopies("/file", 2)
}

func TestCopiesAreConfirmedAgainAfterALateCommit(t *testing.T) {
	f := newFixture(t, 2)
	batch, outcome := f.transferOneCopy(time.Hour)
	f.Catalog.Log.BeforeNextProposal.Store(new(func() { f.Catalog.AdvanceTime(time.Hour) }))

	f.reconciler.completeBatch(t.Context(), t.Context(), batch, outcome)

	f.requireGoodCopies("/file", 2)
}

func TestCopyHasTheLongestLeaseBeforeItIsListed(t *testing.T) {
	f := newFixture(t, 2)
	batch, outcome := f.transferOneCopy(10 * time.Minute)
	f.Catalog.Log.BeforeNextProposal.Store(new(func() {
		allocations, err := f.DepotClient.Probe(t.Context(), batch.target.Depot, []exnode.ReadKey{batch.items[0].targetKey.ReadKey()})
		require.NoError(t, err)
		require.Greater(t, time.Until(allocations[0].Deadline), f.Depots[2].GetStatus().MaxLease*2/3)
		f.Depots[2].Stop()
	}))

	f.reconciler.completeBatch(t.Context(), t.Context(), batch, outcome)

	require.Len(t, f.ListExtents("/file")[0].Replicas, 2)
}
