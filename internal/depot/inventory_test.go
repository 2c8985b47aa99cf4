package depot_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestOnlyManagersUseAllocationsWithoutKeys(t *testing.T) {
	f := newFixture(t, 1)
	depot, key := f.depots[0].Depot, exnode.NewManageKey()
	stored := depotclient.InventoryItem{ID: key.AllocationID(), Digest: f.depots[0].Store(key, []byte("data")), Length: 4}
	copyRequest := depotclient.CopyRequest{Source: depot, Target: depot, CallOptions: longCallOptions, Items: []depotclient.CopyItem{
		{SourceID: &stored.ID, TargetKey: exnode.NewManageKey().WriteKey(), Digest: stored.Digest},
	}}

	_, _, err := f.client.ListAllocations(t.Context(), depot, 0)
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(f.client.RefreshAll(t.Context(), depot, depotclient.LongestLease)))
	_, err = f.client.FenceTags(t.Context(), depot, []uint64{1})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(f.client.FreeAllocations(t.Context(), depot, []exnode.AllocationID{stored.ID})))
	_, err = f.client.FindExpired(t.Context(), depot, []exnode.AllocationID{stored.ID})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	_, err = f.client.Copy(t.Context(), copyRequest)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))

	manager := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, f.authority, identity.RoleManager, "manager", "site-0")})
	defer manager.Close()
	items, nextCursor, err := manager.ListAllocations(t.Context(), depot, 0)
	require.NoError(t, err)
	require.Len(t, items, 1)
	require.InDelta(t, time.Hour, items[0].LeaseRemaining, float64(10*time.Minute))
	stored.LeaseRemaining = items[0].LeaseRemaining
	require.Equal(t, []depotclient.InventoryItem{stored}, items)
	require.Zero(t, nextCursor)
	items, _, err = manager.ListAllocations(t.Context(), depot, 1000)
	require.NoError(t, err)
	require.Empty(t, items)
	require.NoError(t, manager.RefreshAll(t.Context(), depot, depotclient.LongestLease))
	results, err := manager.Copy(t.Context(), copyRequest)
	require.NoError(t, err)
	require.NotZero(t, results[0].Deadline)
}

func TestTagOfAStoreOrCopySurvivesARestart(t *testing.T) {
	const tag = 7
	f := newFixture(t, 2)
	manager := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, f.authority, identity.RoleManager, "manager", "site-0")})
	defer manager.Close()
	untagged, tagged := f.storeExtents(10), f.generateExtents(10)
	request := f.buildStoreRequestAt(1, tagged)
	request.Tag = tag
	require.NoError(t, f.sendStoreRequest(request)[0].Err)
	last, copyKey := f.depots[1], exnode.NewManageKey()
	_, err := f.client.Copy(t.Context(), depotclient.CopyRequest{
		Source: f.depots[0].Depot, Target: last.Depot, Tag: tag, CallOptions: longCallOptions,
		Items: []depotclient.CopyItem{{SourceKey: untagged[0].keys[0].ReadKey(), TargetKey: copyKey.WriteKey(), Digest: exnode.ComputeDigest(untagged[0].data)}},
	})
	require.NoError(t, err)
	last.Restart()

	_, err = manager.FenceTags(t.Context(), last.Depot, []uint64{0})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	ids, err := manager.FenceTags(t.Context(), last.Depot, []uint64{tag})
	require.NoError(t, err)
	require.ElementsMatch(t, []exnode.AllocationID{tagged[0].keys[1].AllocationID(), copyKey.AllocationID()}, ids)
	require.NoError(t, manager.FreeAllocations(t.Context(), last.Depot, ids))
	require.EqualValues(t, 1, last.GetStatus().AllocationCount)
}
