package depot_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

// Each request can end only after its caller has heard that it waits.
func TestWaitForTheDiskIsReportedToTheCaller(t *testing.T) {
	t.Parallel()
	f, hardDisk := newFixture(t, 0), disktest.NewHardDisk(disk.OS)
	depot := f.addDepot(depottest.Options{FileSystem: hardDisk}).Depot
	ctx := depotclient.WithQueueHandler(t.Context(), func() { hardDisk.SetSpeed(1) })
	extents := f.generateExtents(largeLength)

	hardDisk.SetSpeed(0)
	stored, err := f.client.Store(ctx, f.buildStoreRequest(extents))
	require.NoError(t, err)
	require.NoError(t, stored[0].Err)

	hardDisk.DropCaches()
	hardDisk.SetSpeed(0)
	items := []depotclient.LoadItem{extents[0].buildLoadItem(0)}
	loaded, err := f.client.Load(ctx, depot, items, func(int, int64, []byte) error { return nil })
	require.NoError(t, err)
	require.NoError(t, loaded[0].Err)

	hardDisk.SetSpeed(0)
	verified, err := f.client.Verify(ctx, depot, []exnode.ReadKey{extents[0].keys[0].ReadKey()}, longCallOptions)
	require.NoError(t, err)
	require.NoError(t, verified[0].Err)
}

func TestLoadThatReadsAheadIsToldTheTimeOfItsSection(t *testing.T) {
	t.Parallel()
	f, hardDisk := newFixture(t, 0), disktest.NewHardDisk(disk.OS)
	depot := f.addDepot(depottest.Options{FileSystem: hardDisk}).Depot
	extents := f.generateExtents(largeLength)
	stored, err := f.client.Store(t.Context(), f.buildStoreRequest(extents))
	require.NoError(t, err)
	require.NoError(t, stored[0].Err)

	hardDisk.DropCaches()
	hardDisk.SetSpeed(0)
	var readTime atomic.Int64
	ctx := depotclient.WithQueueHandler(t.Context(), func() { hardDisk.SetSpeed(1) })
	ctx = depotclient.WithReadTimeHandler(ctx, func(estimate time.Duration) { readTime.Store(int64(estimate)) })
	item := extents[0].buildLoadItem(0)
	item.ReadsAhead = true
	_, err = f.client.Load(ctx, depot, []depotclient.LoadItem{item}, func(int, int64, []byte) error { return nil })
	require.NoError(t, err)
	require.Positive(t, readTime.Load())
}
