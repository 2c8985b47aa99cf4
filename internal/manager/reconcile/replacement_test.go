package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

func TestCopiesStandInForReplicasThatAreNotReadInTime(t *testing.T) {
	f := newFixture(t, 5)
	f.SaveFile("/file", 4, 1, 2, 3)
	f.Depots[1].Pause()
	defer f.Depots[1].Resume()
	depots := f.Catalog.GetView().Depots()

	f.Auditor.VerifyOrReplace(t.Context(), depots, f.ListExtents("/file"), f.reconciler.ReplaceReplicas)

	observed := f.Auditor.VerifyOrReplace(t.Context(), depots, f.ListExtents("/file"), f.reconciler.ReplaceReplicas)
	for index, extent := range f.ListExtents("/file") {
		require.Len(t, extent.Replicas, 4, "the second check needs no further copy")
		require.Len(t, exnode.AssessHealth(observed[index].Replicas, 0).Sites, 3)
	}
}

func TestReplacementFailsWithoutATargetOrASource(t *testing.T) {
	f := newFixture(t, 3)
	f.SaveFile("/everywhere", 1, 1, 2, 3)
	f.SaveFile("/single", 1, 1)
	for path, replicaCount := range map[string]int{"/everywhere": 3, "/single": 1} {
		require.False(t, f.reconciler.ReplaceReplicas(t.Context(), []catalog.ExtentID{f.ListExtents(path)[0].ExtentID}, []catalog.DepotNumber{1}))
		require.Len(t, f.ListExtents(path)[0].Replicas, replicaCount)
	}
}

func TestReplacementCopiesThatWereNotListedAreFreedOnceNoCommandCanListThem(t *testing.T) {
	f := newFixture(t, 4)
	f.SaveFile("/file", 2, 1, 2, 3)
	extents := f.ListExtents("/file")
	replace := func(extent catalog.Extent) {
		f.reconciler.ReplaceReplicas(t.Context(), []catalog.ExtentID{extent.ExtentID}, []catalog.DepotNumber{1})
	}
	replace(extents[0])
	require.True(t, f.reconciler.commitSlots.TryAcquire(maxProposedCopies)) // so the next commit times out
	replace(extents[1])

	f.reconciler.freeAbandonedCopies(t.Context())
	require.EqualValues(t, 2, f.Depots[4].GetStatus().AllocationCount)

	f.Catalog.AdvanceTime(catalog.DefaultSettings.MinLease + time.Second)
	f.reconciler.freeAbandonedCopies(t.Context())
	require.EqualValues(t, 1, f.Depots[4].GetStatus().AllocationCount)
	f.requireGoodCopies("/file", 3)
}
