package depot_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	smallLength = 1000
	largeLength = 5*exnode.BlockSize + 17
	// longTimeout is never reached by a test that passes.
	longTimeout = time.Minute
)

var longCallOptions = depotclient.CallOptions{StallTimeout: longTimeout}

// fixture is a few depots and a user's client.
type fixture struct {
	t         testing.TB
	authority *identity.Authority
	dialer    transport.Dialer
	client    *depotclient.Client
	depots    []*depottest.Depot
	random    *rand.ChaCha8
}

func newFixture(t testing.TB, depotCount int) *fixture {
	f := &fixture{t: t, authority: identitytest.NewAuthority(t), random: rand.NewChaCha8([32]byte{1})}
	f.dialer = transport.Dialer{Credentials: identitytest.Issue(t, f.authority, identity.RoleUser, "alice", "site-0")}
	f.client = depotclient.New(f.dialer)
	t.Cleanup(f.client.Close)
	for range depotCount {
		f.addDepot(depottest.Options{})
	}
	return f
}

func (f *fixture) addDepot(options depottest.Options) *depottest.Depot {
	options.Site = exnode.Site(fmt.Sprintf("site-%d", len(f.depots)))
	f.depots = append(f.depots, depottest.Start(f.t, f.authority, options))
	return f.depots[len(f.depots)-1]
}

// testExtent is random bytes and a key for each depot of a fixture.
type testExtent struct {
	data   []byte
	digest exnode.Digest
	keys   []exnode.ManageKey
}

func (f *fixture) generateExtents(lengths ...int) []testExtent {
	extents := make([]testExtent, len(lengths))
	for index, length := range lengths {
		data := make([]byte, length)
		_, _ = f.random.Read(data)
		extents[index] = testExtent{data: data, digest: exnode.ComputeDigest(data), keys: f.generateKeys()}
	}
	return extents
}

func (f *fixture) generateKeys() (keys []exnode.ManageKey) {
	for range f.depots {
		keys = append(keys, exnode.NewManageKey())
	}
	return keys
}

// buildStoreRequest sends extents to the first depot.
func (f *fixture) buildStoreRequest(extents []testExtent) depotclient.StoreRequest {
	return f.buildStoreRequestAt(0, extents)
}

func (f *fixture) buildStoreRequestAt(depotIndex int, extents []testExtent) depotclient.StoreRequest {
	request := depotclient.StoreRequest{Target: f.depots[depotIndex].Depot, StallTimeout: longTimeout}
	for _, extent := range extents {
		key := extent.keys[depotIndex].WriteKey()
		request.Items = append(request.Items, depotclient.StoreItem{Key: key, Length: int64(len(extent.data)), Body: bytes.NewReader(extent.data)})
	}
	return request
}

func (f *fixture) sendStoreRequest(request depotclient.StoreRequest) []depotclient.StoreResult {
	f.t.Helper()
	results, err := f.client.Store(f.t.Context(), request)
	require.NoError(f.t, err)
	return results
}

// storeExtents generates extents and requires every depot to store them.
func (f *fixture) storeExtents(lengths ...int) []testExtent {
	f.t.Helper()
	extents := f.generateExtents(lengths...)
	f.storeAtEveryDepot(extents)
	return extents
}

func (f *fixture) storeAtEveryDepot(extents []testExtent) {
	f.t.Helper()
	for depotIndex := range f.depots {
		for index, result := range f.sendStoreRequest(f.buildStoreRequestAt(depotIndex, extents)) {
			require.NoError(f.t, result.Err)
			require.Equal(f.t, extents[index].digest, result.Digest)
		}
	}
}

func (e testExtent) buildLoadItem(depotIndex int) depotclient.LoadItem {
	length := int64(len(e.data))
	return depotclient.LoadItem{Key: e.keys[depotIndex].ReadKey(), Length: length, Digest: e.digest, BlockCount: exnode.CountBlocks(length)}
}

// loadItems returns the bytes delivered for each item, and the results.
func (f *fixture) loadItems(depotIndex int, items ...depotclient.LoadItem) ([][]byte, []depotclient.LoadResult) {
	f.t.Helper()
	delivered := make([][]byte, len(items))
	results, err := f.client.Load(f.t.Context(), f.depots[depotIndex].Depot, items, func(index int, offset int64, data []byte) error {
		require.EqualValues(f.t, items[index].FirstBlock*exnode.BlockSize+len(delivered[index]), offset)
		delivered[index] = append(delivered[index], data...)
		return nil
	})
	require.NoError(f.t, err)
	return delivered, results
}

func (f *fixture) requireLoadable(depotIndex int, extents ...testExtent) {
	f.t.Helper()
	var items []depotclient.LoadItem
	for _, extent := range extents {
		items = append(items, extent.buildLoadItem(depotIndex))
	}
	delivered, results := f.loadItems(depotIndex, items...)
	for index, extent := range extents {
		require.NoError(f.t, results[index].Err)
		require.True(f.t, bytes.Equal(extent.data, delivered[index]), "extent %d differs at depot %d", index, depotIndex)
	}
}

func (f *fixture) probeExtent(depotIndex int, extent testExtent) depotclient.Allocation {
	f.t.Helper()
	allocations, err := f.client.Probe(f.t.Context(), f.depots[depotIndex].Depot, []exnode.ReadKey{extent.keys[depotIndex].ReadKey()})
	require.NoError(f.t, err)
	return allocations[0]
}

func (f *fixture) waitUntilUsedBytes(expected int64) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.depots[0].GetStatus().UsedBytes == expected }, longTimeout, time.Millisecond)
}

// callbackReader is an empty reader that runs a function when it is reached.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// interruptBody makes the item's body call interrupt after half of its bytes.
func interruptBody(item *depotclient.StoreItem, interrupt func()) {
	item.Body = io.MultiReader(io.LimitReader(item.Body, item.Length/2), callbackReader(interrupt), item.Body)
}

// retryWithLongerTimeout does what real callers do: on a loaded machine a short
// stall timeout can suspect a healthy depot, so it doubles until attempt reports none.
func retryWithLongerTimeout(t testing.TB, attempt func(stallTimeout time.Duration) (isHealthySuspected bool)) {
	t.Helper()
	for stallTimeout := 500 * time.Millisecond; attempt(stallTimeout); stallTimeout *= 2 {
		require.Less(t, stallTimeout, longTimeout/4, "a healthy depot is always reported as stalled")
	}
}
