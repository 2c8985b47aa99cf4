package download

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

// wideAreaRoundTrip passes on the simulated clock, so these tests count round trips and do not time the machine.
const wideAreaRoundTrip = 80 * time.Millisecond

func runFarFromDepots(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.engine.buffers = budget.NewMemory(320 << 20)
		f.SetBehavior(fetchtest.Behavior{Latency: wideAreaRoundTrip}, f.Depots...)
		test(t, f)
	})
}

func (f *fixture) countCachedBytes() (byteCount int64) {
	f.engine.reads.mutex.Lock()
	defer f.engine.reads.mutex.Unlock()
	for _, file := range f.engine.reads.files {
		for _, s := range file.segments {
			byteCount += s.getLength()
		}
	}
	return byteCount
}

// countFetchedBytes first lets read-ahead finish.
func (f *fixture) countFetchedBytes() int {
	time.Sleep(2 * time.Second)
	return int(f.GetTraffic(f.Depots...).ByteCount)
}

// requireBytes reads with a new Reader, as each request to a gateway does.
func (f *fixture) requireBytes(file *fakeFile, offset int, expected []byte) {
	actual := make([]byte, len(expected))
	_, err := f.openReader(file).ReadAt(f.t.Context(), actual, int64(offset))
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual))
}

func listReadOrders(count int) map[string][]int {
	shuffled := rand.New(rand.NewPCG(1, 2)).Perm(count)
	return map[string][]int{
		"ascending":  slices.Sorted(slices.Values(shuffled)),
		"descending": slices.SortedFunc(slices.Values(shuffled), func(a, b int) int { return b - a }),
		"shuffled":   shuffled,
	}
}

func TestReadsThatAreAloneOrFarApartFetchOnlyTheirBlocks(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		data := getLargeData()
		file := f.saveFile("/run/a", data, 16<<20)
		f.saveFile("/run/b", data[:1000], 1000)
		for _, offset := range []int{0, 100, 200, 18 << 20} {
			f.requireBytes(file, offset, data[offset:][:100])
		}
		f.requireBytes(file, 6<<20, data[6<<20:12<<20])
		require.Equal(t, 2*exnode.BlockSize+6<<20, f.countFetchedBytes())
	})
}

func TestMissesBeyondTheStreamLimitCauseNoReadAhead(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		const readCount, stride = 8, 1 << 20
		data := getLargeData()
		file := f.saveFile("/a", data, 16<<20)
		f.engine.reads.queue.runningCount = 1000 // the fetches of other readers
		for offset := 0; offset < readCount*stride; offset += stride {
			f.requireBytes(file, offset, data[offset:][:100])
		}
		require.EqualValues(t, readCount*exnode.BlockSize, f.countCachedBytes())
	})
}

func TestScatteredReadsOfAFileTakeFewRoundTrips(t *testing.T) {
	const stride = 256 << 10
	data := getLargeData()
	for order, indexes := range listReadOrders(len(data) / stride) {
		runFarFromDepots(t, func(t *testing.T, f *fixture) {
			file, startedAt := f.saveFile("/a", data, 16<<20), time.Now()
			for _, index := range indexes {
				f.requireBytes(file, index*stride, data[index*stride:][:2000])
			}
			assert.Less(t, int(time.Since(startedAt)/wideAreaRoundTrip), len(indexes)/3, order)
			require.LessOrEqual(t, f.countFetchedBytes(), len(data), order)
		})
	}
}

func (f *fixture) saveSmallFiles(count, size int) (files []*fakeFile) {
	for index := range count {
		files = append(files, f.saveFile(fmt.Sprintf("/run/%03d/%02d", index/20, index%20), getLargeData()[index:][:size], size))
	}
	return files
}

func TestReadsOfManySmallFilesTakeFewRoundTrips(t *testing.T) {
	const fileCount, fileSize = 1000, 16 << 10
	for order, indexes := range listReadOrders(fileCount) {
		runFarFromDepots(t, func(t *testing.T, f *fixture) {
			files, startedAt := f.saveSmallFiles(fileCount, fileSize), time.Now()
			for _, index := range indexes {
				f.requireBytes(files[index], 0, getLargeData()[index:][:fileSize])
			}
			assert.Less(t, int(time.Since(startedAt)/wideAreaRoundTrip), 25, order)
			require.Equal(t, fileCount*fileSize, f.countFetchedBytes(), order)
		})
	}
}

func TestTreeLargerThanTheMemoryIsFetchedOnce(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		const fileCount, fileSize, capacity = 1000, 32 << 10, 8 << 20
		f.engine.buffers = budget.NewMemory(capacity)
		startedAt := time.Now()
		for index, file := range f.saveSmallFiles(fileCount, fileSize) {
			f.requireBytes(file, 0, getLargeData()[index:][:fileSize])
			require.LessOrEqual(t, f.countCachedBytes(), int64(capacity))
		}
		assert.Less(t, int(time.Since(startedAt)/wideAreaRoundTrip), 25)
		require.Less(t, f.countFetchedBytes(), fileCount*fileSize*21/20, "the walk wraps around to the files that were read before it began")
	})
}

func TestUnusedReadAheadCostsNoMoreThanTheMissesDid(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		const fileSize = 32 << 10
		files := f.saveSmallFiles(400, fileSize)
		f.requireBytes(files[5], 0, getLargeData()[5:][:fileSize])
		require.Equal(t, fileSize, f.countFetchedBytes())
		f.requireBytes(files[100], 0, getLargeData()[100:][:fileSize])
		require.Less(t, float64(f.countFetchedBytes()), 2*wideAreaRoundTrip.Seconds()*initialRate)
	})
}

func TestHeadersOfLargeFilesFetchOnlyTheirBlocks(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		var files []*fakeFile
		for index := range 6 {
			files = append(files, f.saveFile(fmt.Sprint("/run/", index), getLargeData()[:4<<20], 4<<20))
		}
		for _, file := range files {
			f.requireBytes(file, 0, getLargeData()[:100])
		}
		require.Equal(t, len(files)*exnode.BlockSize, f.countFetchedBytes())
	})
}

func TestCancelledReadsDisturbNoOthersAndLeakNoMemory(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		f.engine.buffers = budget.NewMemory(6 << 20)
		initialAllowance, files := f.engine.buffers.GetAllowance(0), f.saveSmallFiles(20, 100_000)
		for index := len(files); index < 30; index++ {
			files = append(files, f.saveFile(fmt.Sprint("/run/", index), getLargeData()[index:][:3_000_000], 1<<20))
		}
		var readers sync.WaitGroup
		for seed := range uint64(8) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 100 {
					index, timeout := random.IntN(len(files)), []time.Duration{wideAreaRoundTrip / 2, time.Hour}[seed%2]
					offset := random.Int64N(files[index].Size)
					buffer := make([]byte, random.Int64N(files[index].Size-offset))
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					length, err := f.openReader(files[index]).ReadAt(ctx, buffer, offset)
					assert.True(t, err == nil && length == len(buffer) || ctx.Err() != nil, err)
					assert.True(t, bytes.HasPrefix(getLargeData()[index:][offset:], buffer[:length]))
					cancel()
				}
			})
		}
		readers.Wait()
		time.Sleep(retentionTime + idleTimeout)
		require.Zero(t, f.countCachedBytes())
		require.Equal(t, initialAllowance, f.engine.buffers.GetAllowance(0))
	})
}

func TestShortReadInPartsFetchesAboutTwiceItsLength(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		const start, length, kernelReadSize = 2 << 20, 1 << 20, 128 << 10
		file := f.saveFile("/run/a", getLargeData(), 16<<20)
		for offset := start; offset < start+length; offset += kernelReadSize {
			f.requireBytes(file, offset, getLargeData()[offset:][:kernelReadSize])
		}
		require.LessOrEqual(t, f.countFetchedBytes(), length*5/2)
	})
}

func TestDescendingUnalignedReadsTakeFewRoundTrips(t *testing.T) {
	runFarFromDepots(t, func(t *testing.T, f *fixture) {
		const stride = 256 << 10
		data := getLargeData()
		file, startedAt := f.saveFile("/a", data, 16<<20), time.Now()
		for offset := len(data)/stride*stride - 5000; offset > 0; offset -= stride {
			f.requireBytes(file, offset, data[offset:][:2000])
		}
		require.Less(t, int(time.Since(startedAt)/wideAreaRoundTrip), len(data)/stride/3)
	})
}

func TestUnreachableFileDoesNotDelayItsBatchUntilTheTimeout(t *testing.T) {
	for _, behavior := range []fetchtest.Behavior{{IsUnreachable: true}, {IsPaused: true}} {
		runFarFromDepots(t, func(t *testing.T, f *fixture) {
			const fileSize, unreachableIndex = 16 << 10, 30
			files := f.saveSmallFiles(60, fileSize)
			for index, file := range files {
				if extent := &file.extents[0]; index == unreachableIndex {
					extent.Replicas = extent.Replicas[:1]
				} else {
					extent.Replicas = extent.Replicas[1:]
				}
			}
			f.SetBehavior(behavior, f.Depots[0])
			startedAt, failure := time.Now(), make(chan error)
			time.AfterFunc(4*wideAreaRoundTrip, func() { // while the batch is running
				_, err := f.openReader(files[unreachableIndex]).ReadAt(t.Context(), make([]byte, 1), 0)
				failure <- err
			})
			for index, file := range files {
				if index != unreachableIndex {
					f.requireBytes(file, 0, getLargeData()[index:][:fileSize])
				}
			}
			assert.Less(t, time.Since(startedAt), testTimeout/4)
			require.ErrorAs(t, <-failure, new(*exnode.MissingExtentsError))
		})
	}
}
