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
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	testLease    = time.Hour
	blockCount   = 64
	extentLength = blockCount*exnode.BlockSize - 7
	blockTime    = 10 * time.Millisecond
)

var (
	extentData    = sampledata.GenerateBytes("cache", extentLength)
	extentHashes  = exnode.BlockHashes(nil).AppendBlocks(extentData)
	readKey       = exnode.NewManageKey().ReadKey()
	sourceDepot   = exnode.Depot{Address: "source"}
	silentDepot   = exnode.Depot{Address: "silent"}
	outcomeOK     = []byte{byte(pb.ItemOutcome_ITEM_OUTCOME_OK)}
	outcomeFailed = []byte{byte(pb.ItemOutcome_ITEM_OUTCOME_IO_ERROR)}
)

// fixture is a running cache, and a source that has one extent and sends a block every blockTime.
type fixture struct {
	*Cache
	t                                    *testing.T
	freeBytes, fetchedBytes              atomic.Int64
	isFreed, isUnreachable, isWidelyRead atomic.Bool
	diskQueue                            fakeDiskQueue
}

func runWithFixture(t *testing.T, freeBytes int64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t}
		f.freeBytes.Store(freeBytes)
		f.Cache = New(Config{
			Directory: filepath.Join(t.TempDir(), "cache"), FileSystem: disk.OS, DiskQueue: &f.diskQueue, Lease: testLease,
			GetFreeBytes: f.freeBytes.Load, Fetch: f.fetchFromSource, Probe: f.probeSource, Logger: slog.New(slog.DiscardHandler),
			IsWidelyRead: func(context.Context, *fetch.Range) bool { return f.isWidelyRead.Load() },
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
		require.Zero(t, f.pendingBytes, "every request has ended")
	})
}

func (f *fixture) fetchFromSource(ctx context.Context, ranges []*fetch.Range) {
	for _, requested := range ranges {
		if requested.Extent.Replicas[0].ReadKey != readKey || f.isFreed.Load() {
			requested.Failures = map[exnode.DepotID]error{sourceDepot.ID: depotclient.ErrAbsent}
			continue
		}
		for offset := requested.Offset; offset < requested.Offset+requested.Length && wait.Sleep(ctx, blockTime) == nil; offset += exnode.BlockSize {
			data := extentData[offset:min(offset+exnode.BlockSize, extentLength)]
			f.fetchedBytes.Add(int64(len(data)))
			assert.NoError(f.t, requested.OnBlock(offset, data, extentHashes))
		}
	}
}

func (f *fixture) probeSource(_ context.Context, source exnode.Depot, keys []exnode.ReadKey) ([]depotclient.Allocation, error) {
	assert.Contains(f.t, []exnode.Depot{sourceDepot, silentDepot}, source)
	assert.Equal(f.t, []exnode.ReadKey{readKey}, keys)
	switch {
	case f.isUnreachable.Load() || source == silentDepot:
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
	return wire.CachedLoadItem{
		Digest: extentHashes.Digest(), CacheSources: wire.CacheSources{Replicas: []exnode.Replica{{Depot: sourceDepot, ReadKey: readKey}}},
		LoadItem: wire.LoadItem{
			Key: readKey, AllocationLength: extentLength, Offset: int64(first) * exnode.BlockSize, Length: int64(len(getBlocks(first, end))), WithHashes: true,
		},
	}
}

// newPeerItem has no sources.
func newPeerItem(first, end int) wire.CachedLoadItem {
	item := newItem(first, end)
	item.Replicas = nil
	return item
}

func buildResponse(first, end int) []byte {
	response := slices.Concat(outcomeOK, extentHashes)
	for index := first; index < end; index++ {
		response = append(append(response, outcomeOK...), getBlocks(index, index+1)...)
	}
	return response
}

// bufferedResponse counts keepalives instead of keeping them.
type bufferedResponse struct {
	bytes.Buffer
	firstBlockAt   time.Time
	keepaliveCount int
}

func (r *bufferedResponse) Write(data []byte) (int, error) {
	if bytes.Equal(data, []byte{wire.Keepalive}) {
		r.keepaliveCount++
		return 1, nil
	}
	return r.Buffer.Write(data)
}

func (r *bufferedResponse) Flush() error {
	if r.firstBlockAt.IsZero() && r.Len() > exnode.BlockSize {
		r.firstBlockAt = time.Now()
	}
	return nil
}

func (f *fixture) serveItems(items ...wire.CachedLoadItem) *bufferedResponse {
	response := &bufferedResponse{}
	assert.NoError(f.t, f.Serve(f.t.Context(), wire.CachedLoad{Items: items}, response))
	return response
}

// checkRead may be called on any goroutine. It returns the bytes that were fetched meanwhile.
func (f *fixture) checkRead(first, end int) (fetchedBytes int64) {
	before := f.fetchedBytes.Load()
	assert.True(f.t, bytes.Equal(buildResponse(first, end), f.serveItems(newItem(first, end)).Bytes()), "blocks %d to %d differ", first, end)
	return f.fetchedBytes.Load() - before
}

func (f *fixture) listFilePaths() []string {
	synctest.Wait()
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*"))
	require.NoError(f.t, err)
	return paths
}

func TestMissIsStreamedWithKeepalivesWhileItIsFetched(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		startedAt := time.Now()
		response := f.serveItems(newItem(0, blockCount))
		require.Equal(t, blockTime, response.firstBlockAt.Sub(startedAt))
		require.Equal(t, blockCount*blockTime, time.Since(startedAt))
		require.EqualValues(t, blockCount*blockTime/wire.ProgressInterval, response.keepaliveCount)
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
					readers.Go(func() { f.checkRead(first, end) })
					time.Sleep(time.Duration(random.Int64N(int64(blockTime))))
				}
				f.checkRead(0, blockCount)
				readers.Wait()
				require.Equal(t, freeBytes > 0, len(f.listFilePaths()) > 0)
				require.Zero(t, f.checkRead(0, blockCount))
				require.EqualValues(t, extentLength, f.fetchedBytes.Load())
				require.Equal(t, Status{SizeBytes: f.GetSize(), HitBytes: requestedBytes, MissBytes: extentLength}, f.GetStatus())
				require.InDelta(t, min(freeBytes, extentLength), f.GetSize(), 2*fileOverhead)
				require.Equal(t, freeBytes > 0, len(f.blocks) == 0, "a block on the disk has no entry in memory")
			})
		})
	}
}

func TestPeerGetsOnlyWhatIsCachedOrBeingLoaded(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		require.Equal(t, outcomeFailed, f.serveItems(newPeerItem(0, 8)).Bytes())
		go f.checkRead(0, 4)
		synctest.Wait()
		require.True(t, bytes.Equal(append(buildResponse(2, 4), outcomeFailed...), f.serveItems(newPeerItem(2, 8)).Bytes()))
		require.EqualValues(t, 4*exnode.BlockSize, f.fetchedBytes.Load())
	})
}

func TestDigestAloneUnlocksNothingAndAnAbsentSourceIsNamed(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		f.checkRead(0, blockCount)
		guessed, fromPeer, key := newItem(0, 2), newPeerItem(0, 2), exnode.NewManageKey().ReadKey()
		guessed.Key, guessed.Replicas[0].ReadKey, fromPeer.Key = key, key, key
		id := key.AllocationID()
		require.True(t, bytes.Equal(slices.Concat(outcomeFailed, outcomeFailed, buildResponse(1, 2), id[:]), f.serveItems(guessed, fromPeer, newItem(1, 2)).Bytes()))
	})
}

func TestSharedFillIsContinuedWhenItsReaderLeaves(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*blockTime+1)
		defer cancel()
		go func() {
			_ = f.Serve(ctx, wire.CachedLoad{Items: []wire.CachedLoadItem{newItem(0, blockCount)}}, &bufferedResponse{})
		}()
		synctest.Wait()
		require.EqualValues(t, extentLength, f.checkRead(0, blockCount))
		require.EqualValues(t, extentLength, f.GetStatus().MissBytes)
	})
}

func TestReadsDoNotExtendTheLease(t *testing.T) {
	for freeBytes, lifetime := range map[int64]time.Duration{1 << 30: testLease, 0: maxBacklogAge} {
		runWithFixture(t, freeBytes, func(t *testing.T, f *fixture) {
			f.checkRead(0, 4)
			time.Sleep(lifetime - time.Second)
			require.Zero(t, f.checkRead(0, 4))
			time.Sleep(2 * time.Second)
			require.Empty(t, f.listFilePaths())
			require.Positive(t, f.checkRead(0, 4))
		})
	}
}

func TestOldBacklogIsKeptWhileTheWriterMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Config{Lease: testLease})
		c.addBlock(blockKey{extentKey{length: extentLength}, 0}, getBlocks(0, 1), nil)
		time.Sleep(2 * maxBacklogAge)
		require.False(t, c.trimToLimit(1<<30, false), "the block was dropped")
		time.Sleep(testLease)
		require.True(t, c.trimToLimit(1<<30, false), "the block outlived its lease")
	})
}

// newNumberedItem is the whole extent under a key of its own.
func newNumberedItem(number int) wire.CachedLoadItem {
	item := newItem(0, blockCount)
	item.Key = exnode.ReadKey{1, byte(number)}
	return item
}

func TestOldestExtentsAreEvictedAsFreeSpaceShrinks(t *testing.T) {
	runWithFixture(t, 9*extentLength, func(t *testing.T, f *fixture) {
		requireCached := func(expected ...int) {
			time.Sleep(2 * trimInterval)
			require.Len(t, f.listFilePaths(), len(expected))
			for number := range 6 {
				item := newNumberedItem(number)
				item.Replicas = nil
				require.Equal(t, slices.Contains(expected, number), bytes.Equal(buildResponse(0, blockCount), f.serveItems(item).Bytes()), "extent %d", number)
			}
		}
		for number := range 6 {
			f.serveItems(newNumberedItem(number))
		}
		requireCached(2, 3, 4, 5)
		f.freeBytes.Store(5 * extentLength)
		requireCached(4, 5)
		f.Evict(1)
		requireCached(5)
	})
}

func TestDamagedFileIsFetchedAgain(t *testing.T) {
	for name, damageFile := range map[string]func(string) error{
		"removed":     os.Remove,
		"truncated":   func(path string) error { return os.Truncate(path, 100_000) },
		"overwritten": func(path string) error { return os.WriteFile(path, make([]byte, 2*extentLength), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
				f.checkRead(0, blockCount)
				require.NoError(t, damageFile(f.listFilePaths()[0]))
				require.Positive(t, f.checkRead(0, blockCount))
			})
		})
	}
}

func TestRequestsBeyondTheMemoryLimitWait(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), blockTime/2)
		defer cancel()
		for number := range 2 * maxPendingBytes / extentLength {
			go func() {
				_ = f.Serve(ctx, wire.CachedLoad{Items: []wire.CachedLoadItem{newNumberedItem(number)}}, &bufferedResponse{})
			}()
		}
		synctest.Wait()
		f.mutex.Lock()
		assert.InDelta(t, maxPendingBytes, f.pendingBytes, extentLength)
		f.mutex.Unlock()
		f.checkRead(0, blockCount)
	})
}

func TestRunDeletesOnlyOldCacheFiles(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"00000001" + fileSuffix, "notes.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	New(Config{Directory: directory, FileSystem: disk.OS}).Run(ctx)
	names, err := disk.OS.ListNames(directory)
	require.NoError(t, err)
	require.Equal(t, []string{"notes.txt"}, names)
}

func TestExtentIsDeletedOnceItsSourceHasFreedIt(t *testing.T) { testPurgedExtentIsDeleted(t, false) }

func TestExtentIsDeletedOnceNoSourceAnswers(t *testing.T) { testPurgedExtentIsDeleted(t, true) }

func testPurgedExtentIsDeleted(t *testing.T, isUnreachable bool) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		isServed := func() bool {
			return bytes.Equal(buildResponse(0, blockCount), f.serveItems(newItem(0, blockCount)).Bytes())
		}
		require.True(t, isServed())
		time.Sleep(2*minRevalidationInterval + time.Second)
		f.isUnreachable.Store(isUnreachable)
		f.isFreed.Store(true)
		require.True(t, isServed())

		time.Sleep(minRevalidationInterval + time.Second)
		require.False(t, isServed())
		names, err := os.ReadDir(f.config.Directory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

func TestExtentStaysWhileOnlyOneOfItsSourcesIsUnreachable(t *testing.T) {
	runWithFixture(t, 1<<30, func(t *testing.T, f *fixture) {
		item := newItem(0, blockCount)
		item.Replicas = append(item.Replicas, exnode.Replica{Depot: silentDepot, ReadKey: readKey})
		f.serveItems(item)
		time.Sleep(3*minRevalidationInterval + time.Second)
		require.Zero(t, f.checkRead(0, blockCount))

		f.isFreed.Store(true) // the next round asks silentDepot first
		time.Sleep(minRevalidationInterval + time.Second)
		require.Empty(t, f.listFilePaths())
	})
}
