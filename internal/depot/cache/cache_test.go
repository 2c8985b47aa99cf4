package cache

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	testLease    = time.Hour
	blockCount   = 64
	extentLength = blockCount*exnode.BlockSize - 7
	blockTime    = 10 * time.Millisecond
)

var (
	extentData   = sampledata.GenerateBytes("cache", extentLength)
	extentHashes = exnode.BlockHashes(nil).AppendBlocks(extentData)
	readKey      = exnode.NewManageKey().ReadKey()
	fromSource   = wire.CachedLoadOptions{Source: exnode.Depot{Address: "source"}}
	fromPaused   = wire.CachedLoadOptions{Source: exnode.Depot{Address: "paused"}}
)

// fixture is a running cache, and a source that has one extent and sends a block every blockTime.
type fixture struct {
	*Cache
	t                       *testing.T
	freeBytes, fetchedBytes atomic.Int64
	isFreed, isUnreachable  atomic.Bool
}

func runWithFixture(t *testing.T, freeBytes int64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.freeBytes.Store(freeBytes)
		f.Cache = New(Config{
			Directory: filepath.Join(t.TempDir(), "cache"), FileSystem: disk.OS, Lease: testLease,
			GetFreeBytes: f.freeBytes.Load, Load: f.loadFromSource, Probe: f.probeSource, Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() { f.Run(ctx) })
		defer writer.Wait()
		defer cancel()
		test(t, f)
		synctest.Wait()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		require.Zero(t, f.pinnedBytes, "every request has ended")
	})
}

func (f *fixture) loadFromSource(ctx context.Context, source exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error) {
	if source == fromPaused.Source {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for index, item := range items {
		if item.Key != readKey || f.isFreed.Load() {
			continue
		}
		if item.Hashes == nil && item.OnHashes != nil {
			item.OnHashes(extentHashes)
		}
		for blockIndex := item.FirstBlock; blockIndex < item.FirstBlock+item.BlockCount; blockIndex++ {
			time.Sleep(blockTime)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			data := getBlocks(blockIndex, blockIndex+1)
			f.fetchedBytes.Add(int64(len(data)))
			_ = deliver(index, int64(blockIndex)*exnode.BlockSize, data)
		}
	}
	return nil, nil
}

func (f *fixture) probeSource(_ context.Context, source exnode.Depot, keys []exnode.ReadKey) ([]depotclient.Allocation, error) {
	assert.Equal(f.t, fromSource.Source, source)
	assert.Equal(f.t, []exnode.ReadKey{readKey}, keys)
	switch {
	case f.isUnreachable.Load():
		return nil, context.DeadlineExceeded
	case f.isFreed.Load():
		return []depotclient.Allocation{{Err: depotclient.ErrAbsent}}, nil
	default:
		return []depotclient.Allocation{{}}, nil
	}
}

func getBlocks(first, end int) []byte {
	return extentData[first*exnode.BlockSize : min(end*exnode.BlockSize, extentLength)]
}

func newItem(first, end int) wire.CachedLoadItem {
	return wire.CachedLoadItem{Digest: extentHashes.Digest(), CacheKey: readKey, LoadItem: wire.LoadItem{
		Key: readKey, AllocationLength: extentLength, Offset: int64(first) * exnode.BlockSize, Length: int64(len(getBlocks(first, end))), WithHashes: true,
	}}
}

func buildResponse(first, end int) []byte {
	return slices.Concat([]byte{byte(pb.ItemOutcome_ITEM_OUTCOME_OK)}, extentHashes, getBlocks(first, end))
}

type bufferedResponse struct {
	bytes.Buffer
	firstBlockAt time.Time
}

func (r *bufferedResponse) Flush() error {
	if r.firstBlockAt.IsZero() && r.Len() > exnode.BlockSize {
		r.firstBlockAt = time.Now()
	}
	return nil
}

func (f *fixture) runRequest(ctx context.Context, options wire.CachedLoadOptions, items ...wire.CachedLoadItem) (wire.CacheResult, *bufferedResponse, error) {
	request, err := f.BeginRequest(ctx, options, items)
	if err != nil {
		return "", nil, err
	}
	defer request.Close()
	response := &bufferedResponse{}
	return request.Result, response, request.WriteResponse(response)
}

// checkRead may be called on any goroutine.
func (f *fixture) checkRead(options wire.CachedLoadOptions, first, end int) wire.CacheResult {
	result, response, err := f.runRequest(f.t.Context(), options, newItem(first, end))
	if assert.NoError(f.t, err) {
		assert.True(f.t, bytes.Equal(buildResponse(first, end), response.Bytes()), "blocks %d to %d differ", first, end)
	}
	return result
}

func (f *fixture) listSegmentPaths() []string {
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*"))
	require.NoError(f.t, err)
	return paths
}

func TestMissIsStreamedWhileItIsFetched(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		startedAt := time.Now()
		result, response, err := f.runRequest(t.Context(), fromSource, newItem(0, blockCount))
		require.NoError(t, err)
		require.Equal(t, wire.CacheMiss, result)
		require.Equal(t, blockTime, response.firstBlockAt.Sub(startedAt))
		require.Equal(t, blockCount*blockTime, time.Since(startedAt))
	})
}

func TestOverlappingReadsFetchEachBlockOnce(t *testing.T) {
	for name, freeBytes := range map[string]int64{"with space": 1 << 30, "without space": 0} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, freeBytes, func(t *testing.T, f *fixture) {
				random, requestedBytes := rand.New(rand.NewPCG(1, 2)), int64(extentLength)
				var readers sync.WaitGroup
				for range 50 {
					first := random.IntN(blockCount)
					end := first + 1 + random.IntN(min(8, blockCount-first))
					requestedBytes += int64(len(getBlocks(first, end)))
					readers.Go(func() { f.checkRead(fromSource, first, end) })
					time.Sleep(time.Duration(random.Int64N(int64(blockTime))))
				}
				f.checkRead(fromSource, 0, blockCount)
				readers.Wait()
				require.Equal(t, wire.CacheHit, f.checkRead(fromPaused, 0, blockCount))
				require.EqualValues(t, extentLength, f.fetchedBytes.Load())
				require.Equal(t, freeBytes > 0, len(f.listSegmentPaths()) > 0)
				require.Equal(t, Status{SizeBytes: min(freeBytes, int64(extentLength+len(extentHashes))), HitBytes: requestedBytes, MissBytes: extentLength}, f.GetStatus())
			})
		})
	}
}

func TestDigestAloneUnlocksNothing(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.checkRead(fromSource, 0, blockCount)
		guessed := newItem(0, 2)
		guessed.Key, guessed.CacheKey = exnode.NewManageKey().ReadKey(), exnode.NewManageKey().ReadKey()
		_, response, err := f.runRequest(t.Context(), fromSource, guessed, newItem(1, 2))
		require.NoError(t, err)
		require.True(t, bytes.Equal(append([]byte{byte(pb.ItemOutcome_ITEM_OUTCOME_IO_ERROR)}, buildResponse(1, 2)...), response.Bytes()))
	})
}

func TestSharedFetchIsContinuedWhenItsReaderLeaves(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*blockTime+1)
		defer cancel()
		go func() { _, _, _ = f.runRequest(ctx, fromSource, newItem(0, blockCount)) }()
		synctest.Wait()
		require.Equal(t, wire.CacheShared, f.checkRead(fromSource, 0, blockCount))
		require.EqualValues(t, extentLength, f.fetchedBytes.Load())
	})
}

func TestBlocksFetchedForACancelledRequestCountAsMisses(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		request, err := f.BeginRequest(t.Context(), fromSource, []wire.CachedLoadItem{newItem(0, blockCount)})
		require.NoError(t, err)
		time.Sleep(10*blockTime + 1)
		request.Close()
		f.checkRead(fromSource, 0, blockCount)
		require.EqualValues(t, extentLength, f.GetStatus().MissBytes)
	})
}

func TestLaterAttemptReplacesAPausedSourceForAllReaders(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		var readers sync.WaitGroup
		readers.Go(func() { f.checkRead(fromPaused, 0, blockCount) })
		synctest.Wait()
		for range 4 {
			readers.Go(func() { f.checkRead(wire.CachedLoadOptions{Source: fromSource.Source, Attempt: 1}, 0, blockCount) })
		}
		readers.Wait()
		require.EqualValues(t, extentLength, f.fetchedBytes.Load())
	})
}

func TestReadsDoNotExtendTheLease(t *testing.T) {
	for freeBytes, lifetime := range map[int64]time.Duration{1 << 30: testLease, 0: maxBacklogAge} {
		runWithFixture(t, freeBytes, func(t *testing.T, f *fixture) {
			f.checkRead(fromSource, 0, 4)
			time.Sleep(lifetime - time.Second)
			require.Equal(t, wire.CacheHit, f.checkRead(fromSource, 0, 4))
			time.Sleep(2 * time.Second)
			require.Empty(t, f.listSegmentPaths())
			require.Equal(t, wire.CacheMiss, f.checkRead(fromSource, 0, 4))
		})
	}
}

func TestOldestBlocksAreEvictedAsFreeSpaceShrinks(t *testing.T) {
	runWithFixture(t, extentLength, func(t *testing.T, f *fixture) {
		f.checkRead(fromSource, 0, blockCount)
		for _, freeBytes := range []int64{extentLength, extentLength / 2} {
			f.freeBytes.Store(freeBytes)
			time.Sleep(2 * trimInterval)
			var fileBytes int64
			for _, path := range f.listSegmentPaths() {
				info, err := os.Stat(path)
				require.NoError(t, err)
				fileBytes += info.Size()
			}
			require.Equal(t, fileBytes, f.GetSize())
			require.LessOrEqual(t, fileBytes, freeBytes/freeSpaceDivisor)
			require.Greater(t, fileBytes, freeBytes/freeSpaceDivisor/2)
		}
		fetchedBytes := f.fetchedBytes.Load()
		f.checkRead(fromSource, blockCount-4, blockCount)
		require.Equal(t, fetchedBytes, f.fetchedBytes.Load())
		require.Equal(t, wire.CacheMiss, f.checkRead(fromSource, 0, 4))
	})
}

func TestDamagedSegmentIsFetchedAgain(t *testing.T) {
	for name, damageFile := range map[string]func(string) error{
		"removed":     os.Remove,
		"truncated":   func(path string) error { return os.Truncate(path, 100_000) },
		"overwritten": func(path string) error { return os.WriteFile(path, make([]byte, 2*extentLength), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
				f.checkRead(fromSource, 0, blockCount)
				require.NoError(t, damageFile(f.listSegmentPaths()[0]))
				f.checkRead(fromSource, 0, blockCount)
				require.Greater(t, f.fetchedBytes.Load(), int64(extentLength))
			})
		})
	}
}

func TestRequestsBeyondTheMemoryLimitAreRefused(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		var requests []*Request
		for {
			item := newItem(0, blockCount)
			item.CacheKey = exnode.NewManageKey().ReadKey()
			request, err := f.BeginRequest(t.Context(), fromPaused, []wire.CachedLoadItem{item})
			if err != nil {
				require.ErrorIs(t, err, ErrBusy)
				break
			}
			requests = append(requests, request)
		}
		require.InDelta(t, maxPinnedBytes/extentLength, len(requests), 1)
		for _, request := range requests {
			request.Close()
		}
		require.Equal(t, wire.CacheMiss, f.checkRead(fromSource, 0, blockCount))
	})
}

func TestSharedBlocksCountOnceTowardTheMemoryLimit(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		var requests []*Request
		for range 4 * maxPinnedBytes / extentLength {
			request, err := f.BeginRequest(t.Context(), fromPaused, []wire.CachedLoadItem{newItem(0, blockCount)})
			require.NoError(t, err)
			requests = append(requests, request)
		}
		for _, request := range requests {
			request.Close()
		}
	})
}

func TestRunDeletesOnlyOldSegments(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"00000001" + segmentSuffix, "notes.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	New(Config{Directory: directory, FileSystem: disk.OS}).Run(ctx)
	names, err := disk.OS.ListNames(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"notes.txt"}, names)
}

func TestExtentIsDeletedOnceItsSourceHasFreedIt(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		isServed := func() bool {
			_, response, err := f.runRequest(t.Context(), fromSource, newItem(0, blockCount))
			require.NoError(t, err)
			return bytes.Equal(buildResponse(0, blockCount), response.Bytes())
		}
		require.True(t, isServed())
		time.Sleep(2 * minRevalidationInterval)
		f.isUnreachable.Store(true)
		f.isFreed.Store(true)
		time.Sleep(2 * minRevalidationInterval)
		require.True(t, isServed())

		f.isUnreachable.Store(false)
		time.Sleep(minRevalidationInterval + time.Second)
		require.False(t, isServed())
		names, err := os.ReadDir(f.config.Directory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}
