package depot_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

func TestEveryLengthIsStoredAcrossRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	lengths := []int{1, 64, 3<<20 + 1}
	for _, boundary := range []int{exnode.BlockSize, chunk.Size, 2 * chunk.Size} {
		lengths = append(lengths, boundary-1, boundary, boundary+1)
	}
	extents := f.storeExtents(lengths...)
	f.requireLoadable(0, extents...)
	f.depots[0].Restart()
	f.requireLoadable(0, extents...)
}

func TestRequestSpansSeveralBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	extents := f.storeExtents(slices.Concat(slices.Repeat([]int{64}, 10_000), slices.Repeat([]int{chunk.Size + 1}, 20))...)
	f.requireLoadable(1, extents...)
	require.EqualValues(t, len(extents), f.depots[0].GetStatus().AllocationCount)
}

func TestCrashedDepotIsUnreachableAndKeepsNoPartialCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(4<<20, smallLength)
	request := f.buildStoreRequest(extents)
	interruptBody(&request.Items[0], func() {
		f.waitUntilUsedBytes(4 << 20)
		f.depots[0].Stop()
	})
	// The second request finds the depot already down.
	for _, result := range append(f.sendStoreRequest(request), f.sendStoreRequest(f.buildStoreRequest(extents))...) {
		require.ErrorIs(t, result.Err, depotclient.ErrUnreachable)
	}
	f.depots[0].Restart()
	require.ErrorIs(t, f.probeExtent(0, extents[0]).Err, depotclient.ErrAbsent)
}

func TestPausedDepotStallsAStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	request := f.buildStoreRequest(f.generateExtents(24 << 20)) // more than the socket buffers hold
	request.StallTimeout = 500 * time.Millisecond
	interruptBody(&request.Items[0], f.depots[0].Pause)
	require.ErrorIs(t, f.sendStoreRequest(request)[0].Err, depotclient.ErrStalled)
	f.depots[0].Resume()
	f.waitUntilUsedBytes(0)
}

func TestSlowBodyIsNotChargedToDepotOrLease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	retryWithLongerTimeout(t, func(stallTimeout time.Duration) bool {
		request := f.buildStoreRequest(f.generateExtents(2 << 20))
		request.StallTimeout, request.Lease = stallTimeout, time.Minute
		interruptBody(&request.Items[0], func() { time.Sleep(2 * stallTimeout) })
		start := time.Now()
		result := f.sendStoreRequest(request)[0]
		if errors.Is(result.Err, depotclient.ErrStalled) {
			return true
		}
		require.NoError(t, result.Err)
		require.WithinRange(t, result.Deadline, start.Add(2*stallTimeout+time.Minute), time.Now().Add(time.Minute))
		return false
	})
}

func TestFullDepotRefusesOnlyTheItemsThatDoNotFit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.addDepot(depottest.Options{Capacity: 2 * smallLength})
	extents := f.generateExtents(smallLength, largeLength, smallLength, 1)
	for index, result := range f.sendStoreRequest(f.buildStoreRequest(extents)) {
		require.ErrorIs(t, result.Err, []error{nil, depotclient.ErrNoSpace}[index%2])
	}
	f.requireLoadable(0, extents[0], extents[2])
	require.Zero(t, f.depots[0].GetStatus().FreeBytes)
}

func TestChainIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	client := f.dialer.NewClient(identity.RoleDepot)
	defer client.CloseIdleConnections()
	url := fmt.Sprintf("https://%s%s?next=%s@%s", f.depots[0].Address, wire.StorePath, f.depots[1].ID, f.depots[1].Address)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
	require.NoError(t, err)
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(text), wire.ErrChain.Error())

	stream, err := pbconnect.NewDepotServiceClient(client, "https://"+f.depots[0].Address).Copy(t.Context(), &pb.CopyRequest{Next: [][]byte{{}}})
	require.NoError(t, err)
	require.False(t, stream.Receive())
	require.ErrorContains(t, stream.Err(), wire.ErrChain.Error())
}

func TestStoreIsIdempotentAndWriteOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.addDepot(depottest.Options{Capacity: smallLength + largeLength})
	extents := f.storeExtents(smallLength, largeLength)
	for _, result := range f.sendStoreRequest(f.buildStoreRequest(extents)) {
		require.NoError(t, result.Err)
	}
	others := f.generateExtents(smallLength, largeLength, smallLength-1)
	for index := range others {
		others[index].keys = extents[index%2].keys
	}
	for _, result := range f.sendStoreRequest(f.buildStoreRequest(others)) {
		require.ErrorIs(t, result.Err, depotclient.ErrConflict)
	}
	f.requireLoadable(0, extents...)
	require.EqualValues(t, smallLength+largeLength, f.depots[0].GetStatus().UsedBytes)
}

func TestUnexpectedDigestIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(smallLength, largeLength, smallLength)
	request := f.buildStoreRequest(extents)
	for index := range request.Items {
		request.Items[index].ExpectedDigest = extents[2].digest
	}
	results := f.sendStoreRequest(request)
	require.ErrorIs(t, results[0].Err, depotclient.ErrCorrupt)
	require.ErrorIs(t, results[1].Err, depotclient.ErrCorrupt)
	f.requireLoadable(0, extents[2])
	require.EqualValues(t, smallLength, f.depots[0].GetStatus().UsedBytes)
}

func TestStoreOvertakenByFreeLeavesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(2 << 20)
	request := f.buildStoreRequest(extents)
	interruptBody(&request.Items[0], func() {
		require.NoError(t, f.client.Free(t.Context(), f.depots[0].Depot, extents[0].keys))
	})
	require.ErrorIs(t, f.sendStoreRequest(request)[0].Err, depotclient.ErrAbsent)
	require.Zero(t, f.depots[0].GetStatus().UsedBytes)
}

func TestCallerFailureIsNotChargedToDepot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	errSource := errors.New("source failed")
	for _, test := range []struct {
		expected  error
		breakItem func(*depotclient.StoreItem)
	}{
		{errSource, func(item *depotclient.StoreItem) {
			item.Body = io.MultiReader(io.LimitReader(item.Body, 1<<20), iotest.ErrReader(errSource))
		}},
		{io.ErrUnexpectedEOF, func(item *depotclient.StoreItem) { item.Length++ }},
		{context.Canceled, func(item *depotclient.StoreItem) {
			interruptBody(item, func() {
				f.waitUntilUsedBytes(item.Length)
				cancel()
				f.waitUntilUsedBytes(0)
			})
		}},
	} {
		request := f.buildStoreRequest(f.generateExtents(2<<20 + len(test.expected.Error())))
		test.breakItem(&request.Items[0])
		results, err := f.client.Store(ctx, request)
		require.Equal(t, test.expected, err)
		require.ErrorIs(t, results[0].Err, depotclient.ErrUnknown)
		f.waitUntilUsedBytes(0)
	}
}
