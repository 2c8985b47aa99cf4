package depot_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

func TestRandomBlockRangesMatchTheSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for _, extent := range f.storeExtents(1, exnode.BlockSize, exnode.BlockSize+1, largeLength, 1<<20) {
		var hashes exnode.BlockHashes
		for range 20 {
			item := extent.buildLoadItem(0)
			item.FirstBlock = random.IntN(item.BlockCount)
			item.BlockCount = random.IntN(item.BlockCount - item.FirstBlock + 1)
			if random.IntN(2) == 0 {
				item.Hashes = hashes
			}
			delivered, results := f.loadItems(0, item)
			require.NoError(t, results[0].Err)
			hashes = results[0].Hashes
			require.Equal(t, extent.digest, hashes.Digest())
			expected := extent.data[item.FirstBlock*exnode.BlockSize:]
			require.Equal(t, string(expected[:min(len(expected), item.BlockCount*exnode.BlockSize)]), string(delivered[0]))
		}
	}
}

func (f *fixture) findDataFile(extent testExtent) string {
	paths, err := filepath.Glob(filepath.Join(f.depots[0].Directory, "allocations", extent.keys[0].AllocationID().String()+".*"))
	require.NoError(f.t, err)
	require.Len(f.t, paths, 1)
	return paths[0]
}

// Damage to one allocation is reported as corruption by every operation, is
// neither delivered nor copied, and does not affect the rest of a batch.
func TestDamageIsDetectedAndContained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	corruptAt := func(offset int64) func(testExtent) {
		return func(extent testExtent) { f.depots[0].CorruptAt(extent.keys[0].ReadKey(), offset) }
	}
	for name, test := range map[string]struct {
		length, intactLength int
		damage               func(testExtent)
	}{
		"only block":     {smallLength, 0, corruptAt(smallLength - 1)},
		"third block":    {largeLength, 2 * exnode.BlockSize, corruptAt(2*exnode.BlockSize + 5)},
		"block hash":     {largeLength, 0, corruptAt(largeLength + 40)},
		"truncated file": {largeLength, 0, func(extent testExtent) { require.NoError(t, os.Truncate(f.findDataFile(extent), 100)) }},
		"deleted file":   {largeLength, 0, func(extent testExtent) { require.NoError(t, os.Remove(f.findDataFile(extent))) }},
	} {
		extents := f.storeExtents(test.length, largeLength)
		test.damage(extents[0])

		delivered, results := f.loadItems(0, extents[0].buildLoadItem(0), extents[1].buildLoadItem(0))
		require.ErrorIs(t, results[0].Err, depotclient.ErrCorrupt, name)
		require.Equal(t, string(extents[0].data[:test.intactLength]), string(delivered[0]), name)
		require.Equal(t, extents[1].data, delivered[1], name)

		keys := []exnode.ReadKey{extents[0].keys[0].ReadKey(), extents[1].keys[0].ReadKey(), {}}
		allocations, err := f.client.Verify(t.Context(), f.depots[0].Depot, keys, longCallOptions)
		require.NoError(t, err)
		require.ErrorIs(t, allocations[0].Err, depotclient.ErrCorrupt, name)
		require.NoError(t, allocations[1].Check(largeLength, extents[1].digest), name)
		require.ErrorIs(t, allocations[2].Err, depotclient.ErrAbsent, name)

		copies := f.sendCopyRequest(f.buildCopyRequest(extents))
		require.NoError(t, copies[0].TargetErr, name)
		f.requireLoadable(1, extents[1])
		if name == "block hash" {
			f.requireLoadable(1, extents[0]) // the target computes its own hashes from the intact bytes
			continue
		}
		require.ErrorIs(t, copies[0].SourceErr, depotclient.ErrCorrupt, name)
		require.ErrorIs(t, f.probeExtent(1, extents[0]).Err, depotclient.ErrAbsent, name)
	}
}

func TestLoadTrustsOnlyTheCallersDigest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.storeExtents(smallLength, smallLength, largeLength, largeLength)
	for index, extent := range extents {
		item := extent.buildLoadItem(0)
		item.Key = extents[(index+1)%len(extents)].keys[0].ReadKey()
		delivered, results := f.loadItems(0, item)
		require.ErrorIs(t, results[0].Err, depotclient.ErrCorrupt)
		require.Empty(t, delivered[0])
		require.Nil(t, results[0].Hashes)
	}
}

func TestInterruptedLoadKeepsFinishedResults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.storeExtents(smallLength, 32<<20)
	items := []depotclient.LoadItem{extents[0].buildLoadItem(0), extents[1].buildLoadItem(0), extents[1].buildLoadItem(0)}
	requireInterrupted := func(expected error, interrupt func() error) {
		results, err := f.client.Load(t.Context(), f.depots[0].Depot, items, func(index int, _ int64, _ []byte) error {
			if index == 0 {
				return nil
			}
			return interrupt()
		})
		require.ErrorIs(t, err, expected)
		require.NoError(t, results[0].Err)
		require.Equal(t, err, results[2].Err)
	}
	errDestination := errors.New("destination failed")
	requireInterrupted(errDestination, func() error { return errDestination })
	requireInterrupted(depotclient.ErrUnreachable, func() error {
		f.depots[0].Stop()
		return nil
	})
}

func TestReadErrorIsNeverReportedAsCorruption(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.storeExtents(largeLength, smallLength)
	items := []depotclient.LoadItem{extents[0].buildLoadItem(0), extents[1].buildLoadItem(0)}
	f.depots[0].FailReads(2)
	_, err := f.client.Load(t.Context(), f.depots[0].Depot, items, func(int, int64, []byte) error { return nil })
	require.ErrorIs(t, err, depotclient.ErrUnreachable)

	_, results := f.loadItems(0, items...)
	require.ErrorIs(t, results[0].Err, depotclient.ErrIO)
	require.NoError(t, results[1].Err)
	f.requireLoadable(0, extents...)
	require.EqualValues(t, 1, f.depots[0].GetStatus().Damage.Count)
}
