package depot_test

import (
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestAllocatedSpaceIsReservedUntilStoredAndFreed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	depot := f.addDepot(depottest.Options{Capacity: largeLength}).Depot
	extents := f.generateExtents(largeLength)
	keys := []exnode.ManageKey{extents[0].keys[0], exnode.NewManageKey()}
	client := f.dialer.NewClient(identity.RoleDepot)
	defer client.CloseIdleConnections()
	allocate := func() []*pb.AllocationInfo {
		request := &pb.AllocateRequest{LeaseNanos: int64(time.Minute)}
		for index, length := range []int64{largeLength, 1} {
			key := keys[index].WriteKey()
			request.Items = append(request.Items, &pb.AllocateRequest_Item{WriteKey: key[:], Length: length})
		}
		response, err := pbconnect.NewDepotServiceClient(client, "https://"+depot.Address).Allocate(t.Context(), request)
		require.NoError(t, err)
		return response.GetAllocations()
	}
	for range 2 {
		allocations := allocate()
		require.Equal(t, pb.ItemOutcome_ITEM_OUTCOME_OK, allocations[0].GetOutcome())
		require.Equal(t, pb.ItemOutcome_ITEM_OUTCOME_NO_SPACE, allocations[1].GetOutcome())
	}
	refreshed, err := f.client.Refresh(t.Context(), depot, keys, depotclient.LongestLease)
	require.NoError(t, err)
	require.Equal(t, []depotclient.RefreshException{{Index: 0, Err: depotclient.ErrIncomplete}, {Index: 1, Err: depotclient.ErrAbsent}}, refreshed.Exceptions)
	_, results := f.loadItems(0, extents[0].buildLoadItem(0))
	require.ErrorIs(t, results[0].Err, depotclient.ErrIncomplete)

	require.NoError(t, f.sendStoreRequest(f.buildStoreRequest(extents))[0].Err)
	allocate() // a delayed retry
	f.requireLoadable(0, extents...)

	require.NoError(t, f.client.Free(t.Context(), depot, keys))
	_, results = f.loadItems(0, extents[0].buildLoadItem(0))
	require.ErrorIs(t, results[0].Err, depotclient.ErrAbsent)
	status, err := f.client.GetStatus(t.Context(), depot)
	require.NoError(t, err)
	require.EqualValues(t, largeLength, status.FreeBytes)
}

func TestExtremeLeasesAreCappedAndKeptAcrossRestart(t *testing.T) {
	t.Parallel()
	for _, lease := range []time.Duration{depotclient.LongestLease, time.Hour + 1, math.MaxInt64} {
		f := newFixture(t, 1) // a store just after a restart can fail on a connection to the previous run
		extents := f.generateExtents(smallLength)
		request := f.buildStoreRequest(extents)
		request.Lease = 10 * time.Minute
		require.NoError(t, f.sendStoreRequest(request)[0].Err)
		start := time.Now()
		result, err := f.client.Refresh(t.Context(), f.depots[0].Depot, extents[0].keys, lease)
		require.NoError(t, err)
		require.WithinRange(t, result.Deadline, start.Add(time.Hour), time.Now().Add(time.Hour))

		_, err = f.client.Refresh(t.Context(), f.depots[0].Depot, extents[0].keys, 1)
		require.NoError(t, err)
		_, err = f.client.Refresh(t.Context(), f.depots[0].Depot, extents[0].keys, -1)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		f.depots[0].Restart()
		require.WithinDuration(t, result.Deadline, f.probeExtent(0, extents[0]).Deadline, time.Since(start))
	}
}

func TestLongKeyListsAreSplitIntoRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	keys := append(slices.Repeat(f.storeExtents(1)[0].keys, depotclient.MaxBatchItems+1), exnode.NewManageKey())
	result, err := f.client.Refresh(t.Context(), f.depots[0].Depot, keys, depotclient.LongestLease)
	require.NoError(t, err)
	require.Equal(t, []depotclient.RefreshException{{Index: len(keys) - 1, Err: depotclient.ErrAbsent}}, result.Exceptions)
	require.NoError(t, f.client.Free(t.Context(), f.depots[0].Depot, keys))
	require.Zero(t, f.depots[0].GetStatus().UsedBytes)
}

func TestWipedDepotIsUnreachableNotEmpty(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extent, original := f.storeExtents(smallLength)[0], f.depots[0].Depot

	// A rename is atomic, whereas a running depot writes its metadata again during a RemoveAll.
	require.NoError(t, os.Rename(f.depots[0].Directory, t.TempDir()+"/removed"))
	_, err := f.client.Refresh(t.Context(), original, extent.keys, depotclient.LongestLease)
	require.ErrorIs(t, err, depotclient.ErrUnreachable, "a depot whose directory is gone must not grant leases")

	f.depots[0].Wipe()
	require.NotEqual(t, original.ID, f.depots[0].ID)
	_, err = f.client.Refresh(t.Context(), original, extent.keys, depotclient.LongestLease)
	require.ErrorIs(t, err, depotclient.ErrUnreachable)
	_, err = f.client.Verify(t.Context(), original, []exnode.ReadKey{extent.keys[0].ReadKey()}, longCallOptions)
	require.ErrorIs(t, err, depotclient.ErrUnreachable)
	_, err = f.client.Load(t.Context(), original, []depotclient.LoadItem{extent.buildLoadItem(0)}, nil)
	require.ErrorIs(t, err, depotclient.ErrUnreachable)
}

func TestWeakerKeyGrantsNothingStronger(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extent := f.storeExtents(smallLength)[0]
	key := extent.keys[0]
	weaker := []exnode.ManageKey{exnode.ManageKey(key.WriteKey()), exnode.ManageKey(key.ReadKey()), exnode.ManageKey(key.AllocationID())}
	result, err := f.client.Refresh(t.Context(), f.depots[0].Depot, weaker, depotclient.LongestLease)
	require.NoError(t, err)
	require.Len(t, result.Exceptions, len(weaker))
	require.NoError(t, f.client.Free(t.Context(), f.depots[0].Depot, weaker))
	f.requireLoadable(0, extent)

	item := extent.buildLoadItem(0)
	item.Key = exnode.ReadKey(key.AllocationID())
	_, results := f.loadItems(0, item)
	require.ErrorIs(t, results[0].Err, depotclient.ErrAbsent)
}

// sendRawRequest returns the HTTP status of a request to depot 0.
func (f *fixture) sendRawRequest(dialer transport.Dialer, method, path, body string) int {
	request, err := http.NewRequestWithContext(f.t.Context(), method, "https://"+f.depots[0].Address+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Close = true
	response, err := dialer.NewClient(identity.RoleDepot).Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestOnlyReadingWorksWithoutCertificate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.storeExtents(largeLength)
	anonymous := transport.Dialer{Credentials: identity.NewAnonymousCredentials(f.dialer.Credentials.Authority)}
	f.client = depotclient.New(anonymous)
	f.requireLoadable(0, extents...)

	endpoints := map[string]string{wire.StorePath: http.MethodPost, "/v1/allocation": http.MethodPut}
	procedures := pb.File_depotfs_v1_depot_proto.Services().Get(0).Methods()
	for index := range procedures.Len() {
		endpoints["/"+pbconnect.DepotServiceName+"/"+string(procedures.Get(index).Name())] = http.MethodPost
	}
	f.depots[0].Revocations.Add(f.dialer.Credentials.Identity.Name)
	for path, method := range endpoints {
		require.Equal(t, http.StatusUnauthorized, f.sendRawRequest(anonymous, method, path, "{}"), path)
		require.Equal(t, http.StatusUnauthorized, f.sendRawRequest(f.dialer, method, path, "{}"), path)
	}
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for path, body := range map[string]string{
		wire.StorePath + "?lease=-1s":           "",
		wire.StorePath + "?next=x":              "",
		wire.LoadPath:                           strings.Repeat("\x01", wire.LoadItemSize),
		pbconnect.DepotServiceProbeProcedure:    `{"readKeys": "AAAA"}`,
		pbconnect.DepotServiceAllocateProcedure: `{"items": [{"writeKey": "AAAAAAAAAAAAAAAAAAAAAA==", "length": 67108865}]}`,
	} {
		require.Equal(t, http.StatusBadRequest, f.sendRawRequest(f.dialer, http.MethodPost, path, body), path)
	}
	require.Equal(t, http.StatusBadRequest, f.sendRawRequest(f.dialer, http.MethodPut, "/v1/allocation", "no key"))
}
