package download

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

var getLargeData = sync.OnceValue(func() []byte { return fetchtest.GenerateData(1, 20<<20) })

func (f *fixture) openReader(file *fakeFile) *Reader {
	entry, err := f.engine.catalog.Stat(f.t.Context(), file.Path, true)
	require.NoError(f.t, err)
	reader, err := f.engine.NewReader(entry)
	require.NoError(f.t, err)
	return reader
}

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

func (f *fixture) openSection(file *fakeFile) *io.SectionReader {
	reader := f.openReader(file)
	return io.NewSectionReader(readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		return reader.ReadAt(f.t.Context(), buffer, offset)
	}), 0, file.Size)
}

func TestReaderMeetsTheStandardContracts(t *testing.T) {
	for _, size := range []int{0, 1, 1000} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			data := getLargeData()[:size]
			require.NoError(t, iotest.TestReader(f.openSection(f.saveFile("/a", data, 64)), data))
		})
	}
}

func TestConcurrentRandomReadsAreExact(t *testing.T) {
	for size, extentSize := range map[int]int{300_000: 100, 12 << 20: 1_000_003} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			data := getLargeData()[:size]
			reader := f.openReader(f.saveFile("/a", data, extentSize))
			var readers sync.WaitGroup
			for seed := range uint64(4) {
				readers.Go(func() {
					random, offset := rand.New(rand.NewPCG(seed, 0)), 0
					for range 60 {
						if random.IntN(8) == 0 || offset == size {
							offset = random.IntN(size)
						}
						buffer := make([]byte, random.IntN(1<<random.IntN(22)))
						length, err := reader.ReadAt(t.Context(), buffer, int64(offset))
						assert.Equal(t, offset+len(buffer) > size, err != nil, err)
						assert.True(t, bytes.Equal(data[offset:min(size, offset+len(buffer))], buffer[:length]))
						offset += length
					}
				})
			}
			readers.Wait()
		})
	}
}

func TestStridedReadsFetchOnlyTheirBlocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader := f.openReader(f.saveFile("/a", getLargeData(), 8<<20))
		for index := range int64(40) {
			_, err := reader.ReadAt(t.Context(), make([]byte, 4096), index/2*(1<<20)+100)
			require.NoError(t, err)
		}
		require.Equal(t, fetchtest.Traffic{RequestCount: 20, ByteCount: 20 * exnode.BlockSize}, f.GetTraffic(f.Depots...))
	})
}

func TestSequentialReadsAreReadAhead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const roundTrip = 80 * time.Millisecond
		data, startedAt := getLargeData(), time.Now()
		f.SetBehavior(fetchtest.Behavior{Latency: roundTrip}, f.Depots...)
		var output bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&output}, f.openSection(f.saveFile("/a", data, 8<<20)), make([]byte, 32<<10))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, output.Bytes()))
		require.EqualValues(t, len(data), f.GetTraffic(f.Depots...).ByteCount)
		require.Less(t, time.Since(startedAt), 16*roundTrip, "the file has 320 blocks")
	})
}

func TestLateReadsOfARunFetchNothingTwice(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const lateOffset, lag = 4 << 20, 3 << 20
		data, buffer := getLargeData(), make([]byte, exnode.BlockSize)
		reader := f.openReader(f.saveFile("/a", data, 8<<20))
		readBlock := func(offset int) {
			_, err := reader.ReadAt(t.Context(), buffer, int64(offset))
			require.NoError(t, err)
			synctest.Wait()
		}
		for offset := 0; offset < len(data); offset += len(buffer) {
			if offset != lateOffset {
				readBlock(offset)
			}
			if offset == lateOffset+lag {
				readBlock(lateOffset)
			}
		}
		require.EqualValues(t, len(data), f.GetTraffic(f.Depots...).ByteCount)
	})
}

func TestManyReadersShareTheMemoryAndIdleOnesReturnIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const capacity, readerCount, readSize = 4 << 20, 20, 2 * exnode.BlockSize
		f.engine.buffers = budget.NewMemory(capacity)
		f.SetBehavior(fetchtest.Behavior{Latency: 20 * time.Millisecond}, f.Depots...)
		data, buffer := getLargeData()[:3<<20], make([]byte, readSize)
		var file *fakeFile
		for index := range readerCount {
			file = f.saveFile(fmt.Sprint("/", index), data, 1<<20)
			reader := f.openReader(file)
			for offset := int64(0); offset < 1<<20; offset += readSize {
				_, err := reader.ReadAt(t.Context(), buffer, offset)
				require.NoError(t, err)
				require.True(t, bytes.HasPrefix(data[offset:], buffer))
				require.LessOrEqual(t, f.countCachedBytes(), int64(capacity+readSize))
			}
		}
		require.True(t, f.engine.buffers.IsScarce())

		var output bytes.Buffer
		_, err := f.openReader(file).WriteRange(t.Context(), &output, 0, file.Size)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, output.Bytes()))
		time.Sleep(2 * sweepInterval)
		require.False(t, f.engine.buffers.IsScarce())
	})
}

func TestMissingExtentFailsOnlyTheReadsThatOverlapIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := getLargeData()[:400_000]
		file := f.saveFile("/a", data, 200)
		f.FreeReplicas(append(file.extents[3].Replicas, file.extents[1999].Replicas...)...)
		reader := f.openReader(file)
		_, err := reader.ReadAt(t.Context(), make([]byte, 600), 0)
		require.NoError(t, err)
		var missing *exnode.MissingExtentsError
		_, err = reader.ReadAt(t.Context(), make([]byte, 601), 0)
		require.ErrorAs(t, err, &missing)
		require.Equal(t, []exnode.MissingExtent{{Path: "/a", Offset: 600, Length: 200}}, missing.Extents)

		var output bytes.Buffer
		_, err = reader.WriteRange(t.Context(), &output, 10, math.MaxInt64)
		require.ErrorAs(t, err, &missing)
		require.Equal(t, []exnode.MissingExtent{{Path: "/a", Offset: 600, Length: 200}, {Path: "/a", Offset: 399_800, Length: 200}}, missing.Extents)
		require.Equal(t, data[10:600], output.Bytes())
	})
}

func TestReaderRecoversFromAnOutageAndNeverReadsAReplacement(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		reader, buffer := f.openReader(f.saveFile("/a", getLargeData()[:1<<20], 1<<20)), make([]byte, 10)
		f.SetBehavior(fetchtest.Behavior{IsUnreachable: true}, f.Depots...)
		_, err := reader.ReadAt(t.Context(), buffer, 0)
		require.ErrorAs(t, err, new(*exnode.MissingExtentsError))
		f.SetBehavior(fetchtest.Behavior{}, f.Depots...)
		_, err = reader.ReadAt(t.Context(), buffer, 0)
		require.NoError(t, err)

		f.saveFile("/a", getLargeData()[1:1<<20+1], 1<<20)
		_, err = reader.ReadAt(t.Context(), buffer, 1<<19)
		require.ErrorIs(t, err, fetch.ErrContentReplaced)
	})
}

func TestManyUnreachableExtentsCostOneTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const extentCount = 8 * fetch.MaxRequestRanges
		reader, startedAt := f.openReader(f.saveFile("/a", getLargeData()[:64*extentCount], 64)), time.Now()
		f.SetBehavior(fetchtest.Behavior{IsPaused: true}, f.Depots...)
		_, err := reader.WriteRange(t.Context(), io.Discard, 0, math.MaxInt64)
		var missing *exnode.MissingExtentsError
		require.ErrorAs(t, err, &missing)
		require.Len(t, missing.Extents, extentCount)
		require.Less(t, time.Since(startedAt), testTimeout+2*time.Second)
	})
}
