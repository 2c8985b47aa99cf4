package depot_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/identity"
	"github.com/suvela/depotfs/internal/identity/identitytest"
	"github.com/suvela/depotfs/internal/transport"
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
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(f.client.RefreshAll(t.Context(), depot)))
	_, err = f.client.Copy(t.Context(), copyRequest)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))

	manager := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, f.authority, identity.RoleManager, "manager", "site-0")})
	defer manager.Close()
	items, nextCursor, err := manager.ListAllocations(t.Context(), depot, 0)
	require.NoError(t, err)
	require.Equal(t, []depotclient.InventoryItem{stored}, items)
	require.Zero(t, nextCursor)
	items, _, err = manager.ListAllocations(t.Context(), depot, 1000)
	require.NoError(t, err)
	require.Empty(t, items)
	require.NoError(t, manager.RefreshAll(t.Context(), depot))
	results, err := manager.Copy(t.Context(), copyRequest)
	require.NoError(t, err)
	require.NotZero(t, results[0].Deadline)
}
