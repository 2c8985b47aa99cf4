package reconcile

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/reconcile/reclaim"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// storeUnlisted stores one extent's worth of bytes on depot 2, which the catalog does not list.
func (f *fixture) storeUnlisted(tag uint64, lease time.Duration) exnode.ReadKey {
	key := exnode.NewManageKey()
	item := depotclient.StoreItem{Key: key.WriteKey(), Length: audittest.ExtentLength, Body: bytes.NewReader(make([]byte, audittest.ExtentLength))}
	results, err := f.DepotClient.Store(f.t.Context(), depotclient.StoreRequest{
		Target: f.Depots[2].Depot, Items: []depotclient.StoreItem{item}, Tag: tag, Lease: lease, StallTimeout: time.Minute,
	})
	require.NoError(f.t, err)
	require.NoError(f.t, results[0].Err)
	return key.ReadKey()
}

func TestOnlyAllocationsThatCannotBeListedAreReclaimed(t *testing.T) {
	f := newFixture(t, 2)
	f.SaveFile("/file", 2, 1)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 2})
	f.runRoundsUntilReplicaCount(newDispatcher(f.reconciler), 2)
	ctx, policy := catalogtest.WithUser(t.Context(), "alice"), &pb.Policy{MinReplicas: 1}
	ended, open := f.Catalog.MustOpenUpload(ctx, policy), f.Catalog.MustOpenUpload(ctx, policy)
	f.Catalog.MustPropose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: ended}}})
	const copyLease = 10 * time.Minute
	cases := map[string]struct {
		key     exnode.ReadKey
		isFreed bool
	}{
		"the tag of an ended upload": {f.storeUnlisted(ended.GetGeneration(), time.Hour), true},
		"a copy that was listed":     {f.storeUnlisted(reclaim.EncodeCopyTag(copyLease), time.Hour), true},
		"the tag of an open upload":  {f.storeUnlisted(open.GetGeneration(), time.Hour), false},
		"the tag of a future upload": {f.storeUnlisted(open.GetGeneration()+1000, time.Hour), false},
		"a running copy":             {f.storeUnlisted(reclaim.EncodeCopyTag(copyLease), copyLease), false},
		"no tag":                     {f.storeUnlisted(0, time.Hour), false},
	}
	depot, _ := f.Catalog.GetView().Depots().Get(2)

	require.NoError(t, newDispatcher(f.reconciler).reclaimer.FreeUnlisted(t.Context(), depot))

	for name, expected := range cases {
		allocations, err := f.DepotClient.Probe(t.Context(), depot.Depot, []exnode.ReadKey{expected.key})
		require.NoError(t, err)
		require.Equal(t, expected.isFreed, allocations[0].Err != nil, name)
	}
	f.requireGoodCopies("/file", 2)
}

// A disk that was rolled back is in the same state as a depot that never received its frees.
func TestDelistedCopiesGiveWayToRepairWithoutTheirFrees(t *testing.T) {
	f := newSizedFixture(t, 3, 4*audittest.ExtentLength)
	f.SaveFile("/trimmed", 2, 1)
	f.SaveFile("/damaged", 2, 1, 2)
	f.FillDepot(2, 0)
	f.FillDepot(3, 2*audittest.ExtentLength)
	f.SendHeartbeat(2)
	f.startReconciler()
	f.changePolicy("/trimmed", &pb.PolicyChange{Replicas: 2})
	f.waitForReplicas("/trimmed", 2)
	f.changePolicy("/trimmed", &pb.PolicyChange{Trim: true})
	f.waitForReplicas("/trimmed", 1, 3)
	require.Zero(t, f.Depots[3].GetStatus().FreeBytes)

	f.StopDepot(2)

	f.WaitUntil("every extent is at k", func() bool {
		f.SendHeartbeat(3)
		return f.surveyDamage().UnderReplicatedExtents == 0
	})
	f.requireGoodCopies("/damaged", 2)
}
