package depot_test

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// buildFillRequest has the depot at targetIndex pull from those at sourceIndexes, or wait for writes if there are none.
func (f *fixture) buildFillRequest(extents []testExtent, targetIndex int, sourceIndexes ...int) depotclient.FillRequest {
	request := depotclient.FillRequest{Target: f.depots[targetIndex].Depot, CallOptions: longCallOptions}
	for _, extent := range extents {
		item := depotclient.FillItem{Key: extent.keys[targetIndex].WriteKey(), Length: int64(len(extent.data)), Digest: extent.digest}
		for _, index := range sourceIndexes {
			item.Sources = append(item.Sources, exnode.Replica{Depot: f.depots[index].Depot, ReadKey: extent.keys[index].ReadKey()})
		}
		if len(sourceIndexes) == 0 {
			item.Hashes = item.Hashes.AppendBlocks(extent.data)
		}
		request.Items = append(request.Items, item)
	}
	return request
}

// startFill returns once the depot has admitted a request of one item. The channel receives the error of the call or the item.
func (f *fixture) startFill(ctx context.Context, request depotclient.FillRequest) <-chan error {
	admitted, done := make(chan struct{}), make(chan error, 1)
	reportAdmitted := sync.OnceFunc(func() { close(admitted) })
	request.OnProgress = func(int64) { reportAdmitted() }
	go func() {
		defer reportAdmitted()
		results, err := f.client.Fill(ctx, request)
		if err == nil {
			err = results[0].Err
		}
		done <- err
	}()
	<-admitted
	return done
}

func (f *fixture) writeBlock(extent testExtent, blockIndex int) error {
	offset := blockIndex * exnode.BlockSize
	return f.writeRange(extent, offset, extent.data[offset:min(offset+exnode.BlockSize, len(extent.data))])
}

func (f *fixture) writeRange(extent testExtent, offset int, data []byte) error {
	return f.client.Write(f.t.Context(), depotclient.WriteRequest{
		Target: f.depots[0].Depot, Key: extent.keys[0].WriteKey(), Offset: int64(offset), Length: int64(len(data)), Body: bytes.NewReader(data),
	})
}

func TestFillPullsEachBlockFromAGoodSourceAndNamesTheBadOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	extents := f.storeExtents(smallLength, 2*exnode.BlockSize, largeLength, largeLength)
	f.addDepot(depottest.Options{})
	for index := range extents {
		extents[index].keys = append(extents[index].keys, exnode.NewManageKey())
	}
	for index := range 2 {
		f.depots[index].CorruptAt(extents[2].keys[index].ReadKey(), int64(index)*exnode.BlockSize)
		f.depots[index].Corrupt(extents[3].keys[index].ReadKey())
	}
	results, err := f.client.Fill(t.Context(), f.buildFillRequest(extents, 2, 0, 1))
	require.NoError(t, err)
	for index := range 3 {
		require.NoError(t, results[index].Err)
		require.WithinDuration(t, time.Now().Add(time.Hour), results[index].Deadline, longTimeout)
	}
	require.ErrorIs(t, results[3].Err, depotclient.ErrIncomplete)
	require.Equal(t, []error{depotclient.ErrCorrupt, depotclient.ErrCorrupt}, results[3].SourceErrs)
	f.depots[2].Restart()
	f.requireLoadable(2, extents[:3]...)
	require.ErrorIs(t, f.probeExtent(2, extents[3]).Err, depotclient.ErrAbsent)
}

func TestPullsFollowAnAllocationThatIsWrittenInAnyOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	for _, extent := range f.generateExtents(smallLength, 3*exnode.BlockSize, largeLength) {
		extents := []testExtent{extent}
		fills := []<-chan error{
			f.startFill(t.Context(), f.buildFillRequest(extents, 0)),
			f.startFill(t.Context(), f.buildFillRequest(extents, 1, 0)),
			f.startFill(t.Context(), f.buildFillRequest(extents, 2, 1)),
		}
		for index := exnode.CountBlocks(int64(len(extent.data))) - 1; index > 0; index-- {
			require.NoError(t, errors.Join(f.writeBlock(extent, index), f.writeBlock(extent, index)))
		}
		require.ErrorIs(t, f.probeExtent(0, extent).Err, depotclient.ErrAbsent, "an allocation counts only once it is sealed")
		require.NoError(t, f.writeBlock(extent, 0))
		for index, done := range fills {
			require.NoError(t, <-done)
			f.requireLoadable(index, extent)
		}
	}
}

func TestWriteRefusesWrongBytesAndRanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(largeLength)
	extent := extents[0]
	require.ErrorIs(t, f.writeBlock(extent, 0), depotclient.ErrAbsent)
	done := f.startFill(t.Context(), f.buildFillRequest(extents, 0))
	require.ErrorIs(t, f.writeRange(extent, 0, make([]byte, exnode.BlockSize)), depotclient.ErrCorrupt)
	require.ErrorIs(t, f.writeRange(extent, 1, extent.data[1:]), depotclient.ErrConflict)
	require.ErrorIs(t, f.writeRange(extent, 0, extent.data[:10]), depotclient.ErrConflict)
	require.ErrorIs(t, f.writeRange(extent, 6*exnode.BlockSize, extent.data), depotclient.ErrConflict)
	require.NoError(t, f.writeRange(extent, 0, extent.data))
	require.NoError(t, <-done)
	f.requireLoadable(0, extent)
}

func TestUnfinishedFillReturnsItsSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(largeLength)
	request := f.buildFillRequest(extents, 0)
	ctx, cancel := context.WithCancel(t.Context())
	done := f.startFill(ctx, request)
	require.NoError(t, f.writeBlock(extents[0], 1))
	require.EqualValues(t, largeLength, f.depots[0].GetStatus().UsedBytes)
	cancel()
	require.ErrorIs(t, <-done, context.Canceled)
	f.waitUntilUsedBytes(0)

	request.IdleTimeout = time.Millisecond
	require.ErrorIs(t, <-f.startFill(t.Context(), request), depotclient.ErrIncomplete)
	f.waitUntilUsedBytes(0)
}

func TestFillIsRefusedWhileTheQueueIsLongerThanItAllows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	extents := f.generateExtents(largeLength, largeLength)
	f.startFill(t.Context(), f.buildFillRequest(extents[:1], 0))
	request := f.buildFillRequest(extents[1:], 0)
	request.MaxQueuedBytes, request.IdleTimeout = new(int64(largeLength-1)), time.Millisecond
	require.ErrorIs(t, <-f.startFill(t.Context(), request), depotclient.ErrBusy)
	require.NoError(t, f.writeBlock(extents[0], 0))
	require.ErrorIs(t, <-f.startFill(t.Context(), request), depotclient.ErrIncomplete)
}

func TestInvalidFillIsRejected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	source := exnode.Replica{Depot: f.depots[0].Depot}
	for expected, change := range map[string]func(*depotclient.FillItem){
		"either sources or block_hashes": func(item *depotclient.FillItem) { item.Hashes = nil },
		"does not match":                 func(item *depotclient.FillItem) { item.Length += exnode.BlockSize },
		"allocation length is 0":         func(item *depotclient.FillItem) { item.Length = 0 },
		"for all items or for none":      func(item *depotclient.FillItem) { item.Hashes, item.Sources = nil, []exnode.Replica{source} },
		"expected HOST:PORT":             func(item *depotclient.FillItem) { item.Sources = []exnode.Replica{{}} },
	} {
		request := f.buildFillRequest(f.generateExtents(smallLength, largeLength), 0)
		change(&request.Items[1])
		_, err := f.client.Fill(t.Context(), request)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, expected)
	}
}

func TestFillsOfOneCallerUseBoundedMemoryAndFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	request := f.buildFillRequest(f.generateExtents(chunk.Size), 0)
	request.Items = slices.Repeat(request.Items, wire.MaxFillBytes/chunk.Size)
	ctx, cancel := context.WithCancel(t.Context())
	for range 12 {
		f.startFill(ctx, request)
	}
	require.LessOrEqual(t, f.depots[0].GetStatus().UsedBytes, int64(512<<20))
	request.IdleTimeout = time.Millisecond
	require.ErrorIs(t, <-f.startFill(t.Context(), request), depotclient.ErrBusy)
	cancel()
	require.Eventually(t, func() bool { return errors.Is(<-f.startFill(t.Context(), request), depotclient.ErrIncomplete) }, longTimeout, time.Millisecond)
}

// gatedFileSystem blocks the writes to allocations until isOpen is closed.
type gatedFileSystem struct {
	disk.FileSystem
	isOpen chan struct{}
}

type gatedFile struct {
	disk.File
	isOpen chan struct{}
}

func (s gatedFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := s.FileSystem.OpenFile(path, flags)
	if err == nil && filepath.Base(filepath.Dir(path)) == "allocations" {
		file = gatedFile{file, s.isOpen}
	}
	return file, err
}

func (f gatedFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.isOpen
	return f.File.WriteAt(data, offset)
}

func TestStalledDiskIsChargedToTheTargetOfAPull(t *testing.T) {
	t.Parallel()
	f, isOpen := newFixture(t, 1), make(chan struct{})
	extents := f.storeExtents(largeLength, largeLength)
	f.addDepot(depottest.Options{FileSystem: gatedFileSystem{disk.OS, isOpen}})
	resumeDisk := sync.OnceFunc(func() { close(isOpen) })
	defer resumeDisk()
	for index := range extents {
		extents[index].keys = append(extents[index].keys, exnode.NewManageKey())
	}
	outlasting, expiring := f.buildFillRequest(extents[:1], 1, 0), f.buildFillRequest(extents[1:], 1, 0)
	outlasting.IdleTimeout, expiring.StallTimeout = 2*time.Second, 300*time.Millisecond
	done := f.startFill(t.Context(), outlasting)
	ctx, cancel := context.WithTimeout(t.Context(), 50*expiring.StallTimeout)
	defer cancel()
	require.ErrorIs(t, <-f.startFill(ctx, expiring), depotclient.ErrStalled)
	resumeDisk()
	require.NoError(t, <-done, "the idle timeout counts only waits for sources")
}
