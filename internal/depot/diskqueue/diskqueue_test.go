package diskqueue

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

const extentSize, blockSize = 16 << 20, 64 << 10

// anyPathFileSystem has one empty file under every path. The tests need only the timing of the disk above it.
type anyPathFileSystem struct{ disk.FileSystem }

func (s anyPathFileSystem) OpenFile(string, int) (disk.File, error) {
	return s.FileSystem.OpenFile("/file", os.O_RDWR|os.O_CREATE)
}

// fixture is a queue on a simulated hard disk.
type fixture struct {
	*Queue
	t         *testing.T
	disk      *disktest.HardDisk
	ctx       context.Context
	readers   sync.WaitGroup
	fileCount atomic.Int64
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fixture{t: t, ctx: ctx, disk: disktest.NewHardDisk(anyPathFileSystem{disktest.New()})}
		f.Queue = New(f.disk)
		defer func() {
			cancel()
			f.disk.SetSpeed(1)
			f.readers.Wait()
			assert.Zero(t, f.GetLoad().BacklogBytes)
		}()
		test(t, f)
	})
}

func (f *fixture) newRange(length int64) Range {
	return Range{Path: fmt.Sprint(f.fileCount.Add(1)), Length: length}
}

// startReaders keeps count reads of length bytes in progress until the test ends, and returns the bytes that they have read.
func (f *fixture) startReaders(requester Requester, count int, length int64) *atomic.Int64 {
	byteCount := &atomic.Int64{}
	requester.Context = f.ctx
	for range count {
		f.readers.Go(func() {
			for f.ctx.Err() == nil {
				if read := f.newRange(length); f.Prefetch(requester, read) == nil {
					file, _ := f.disk.OpenFile(read.Path, os.O_RDONLY)
					file.StartPrefetch(0, length)() // as the caller's reads would
					byteCount.Add(length)
				}
			}
		})
	}
	return byteCount
}

func (f *fixture) timeRead(requester Requester, read Range) time.Duration {
	startedAt := time.Now()
	require.NoError(f.t, f.Prefetch(requester, read))
	return time.Since(startedAt)
}

func computeShare(byteCount *atomic.Int64, duration time.Duration) float64 {
	return float64(byteCount.Load()) / duration.Seconds() / disktest.HardDiskRate
}

func TestConcurrentReadsSeekOnceForEachExtent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		byteCount := f.startReaders(Requester{}, 30, extentSize)
		time.Sleep(10 * time.Second)

		require.InDelta(t, byteCount.Load()/extentSize, f.disk.GetUsage().SeekCount, 1)
		require.InDelta(t, 0.89, computeShare(byteCount, 10*time.Second), 0.02)
		require.InEpsilon(t, 0.89*disktest.HardDiskRate, f.GetLoad().BytesPerSecond, 0.03)
		require.InDelta(t, 30*extentSize, f.GetLoad().BacklogBytes, extentSize)
	})
}

func TestUsersGetEqualSharesHoweverManyRequestsTheyHave(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		many, few := f.startReaders(Requester{User: "alice"}, 100, 4*extentSize), f.startReaders(Requester{User: "bob"}, 4, extentSize)
		time.Sleep(20 * time.Second)

		require.InEpsilon(t, many.Load(), few.Load(), 0.15)
	})
}

func TestEachClassGetsItsShareBesideUsers(t *testing.T) {
	ratios := map[Class]float64{ClassUrgent: 3, ClassBackground: 0.25, ClassIdle: 1.0 / 32}
	for class, expectedRatio := range ratios {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var users []*atomic.Int64
			for index := range 4 {
				users = append(users, f.startReaders(Requester{User: fmt.Sprint(index)}, 4, extentSize))
			}
			other := f.startReaders(Requester{Class: class}, 4, extentSize)
			time.Sleep(30 * time.Second)

			require.InEpsilon(t, expectedRatio, float64(other.Load())/float64(4*users[0].Load()), 0.2, "class %d", class)
		})
	}
}

func TestSmallReadAndSyncPassTheQueueAndAStream(t *testing.T) {
	// At 2%, a seek takes 500 ms.
	for speed, maxWait := range map[float64]time.Duration{1: 60 * time.Millisecond, 0.02: 1200 * time.Millisecond} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.disk.SetSpeed(speed)
			f.startReaders(Requester{}, 30, 4*extentSize)
			time.Sleep(10 * time.Second)
			for range 10 {
				time.Sleep(time.Duration(float64(71*time.Millisecond) / speed))
				require.Less(t, f.timeRead(Requester{}, f.newRange(blockSize)), maxWait, "speed %v", speed)

				time.Sleep(time.Duration(float64(113*time.Millisecond) / speed))
				startedAt, finish := time.Now(), f.BeginExpress()
				require.NoError(t, f.disk.SyncDirectory("/"))
				finish()
				require.Less(t, time.Since(startedAt), maxWait, "speed %v", speed)
			}
		})
	}
}

func TestSmallReadsDoNotStarveLargeOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startReaders(Requester{User: "alice"}, 200, blockSize)
		large := f.startReaders(Requester{User: "bob"}, 4, extentSize)
		time.Sleep(20 * time.Second)

		require.Greater(t, computeShare(large, 20*time.Second), 0.25)
		require.Less(t, f.timeRead(Requester{User: "carol"}, f.newRange(blockSize)), 300*time.Millisecond)
	})
}

func TestCachedRangeTakesNoTurn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cached := f.newRange(extentSize)
		f.timeRead(Requester{}, cached)
		f.startReaders(Requester{}, 30, extentSize)
		synctest.Wait()

		require.Zero(t, f.timeRead(Requester{}, cached))
	})
}

func TestLoadsOfOneRangeShareATurnUnlessTheFirstIsCancelled(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.startReaders(Requester{}, 30, extentSize) // a round of these takes 2.8 s
			synctest.Wait()
			shared := f.newRange(extentSize)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			f.readers.Go(func() { _ = f.Prefetch(Requester{Context: ctx}, shared) })
			time.Sleep(2 * time.Second)
			if isCancelled {
				time.AfterFunc(time.Millisecond, cancel)
			}

			require.Equal(t, isCancelled, f.timeRead(Requester{}, shared) > 2*time.Second)
			require.Zero(t, f.timeRead(Requester{}, shared))
		})
	}
}

func TestNeighbouringRangesShareASeek(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var ranges []Range
		for index := range int64(100) {
			ranges = append(ranges, Range{Path: fmt.Sprint(index % 2), Offset: (100 - index) * blockSize, Length: 1000})
		}
		require.NoError(t, f.Prefetch(Requester{}, ranges...))

		require.EqualValues(t, 2, f.disk.GetUsage().SeekCount)
		require.Zero(t, f.timeRead(Requester{}, ranges[0]))
	})
}

func TestSpeedOfTheDiskIsMeasured(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startReaders(Requester{}, 1, extentSize) // samples get only their share of a saturated disk
		for _, speed := range []float64{5, 1, 0.02, 5} {
			f.disk.SetSpeed(speed)
			time.Sleep(6 * time.Second)
			require.Equal(t, speed <= 1, f.IsSlow(), "speed %v", speed)
			require.InEpsilon(t, speed*disktest.HardDiskRate, f.GetLoad().BytesPerSecond, 0.5, "speed %v", speed)
		}
	})
}

func TestWaitIsReportedOnlyWhileTheDiskAdvances(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var reportCount atomic.Int64
		countReports := func(duration time.Duration) int64 {
			reportCount.Store(0)
			time.Sleep(duration)
			return reportCount.Load()
		}
		f.disk.SetSpeed(0.001)
		f.startReaders(Requester{}, 30, extentSize)
		f.startReaders(Requester{OnWait: func(time.Duration) { reportCount.Add(1) }}, 1, extentSize)
		time.Sleep(2 * time.Minute)
		require.Positive(t, countReports(stallTimeout))

		f.disk.SetSpeed(0)
		time.Sleep(2 * stallTimeout)
		require.Zero(t, countReports(time.Minute))
		require.False(t, f.GetLoad().IsAdvancing)
	})
}

func TestCancelledRequestLeavesTheQueue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startReaders(Requester{}, 30, extentSize)
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startedAt := time.Now()

		require.ErrorIs(t, f.Prefetch(Requester{Context: ctx}, f.newRange(extentSize)), context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}

func TestDiskThatIsMostlyPausedStreamsWhileItRuns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const cycleCount = 10
		byteCount := f.startReaders(Requester{}, 30, extentSize)
		for range cycleCount {
			f.disk.SetSpeed(0)
			time.Sleep(3 * maxStepTime)
			f.disk.SetSpeed(1)
			time.Sleep(time.Second)
		}

		require.Greater(t, computeShare(byteCount, cycleCount*time.Second), 0.75)
	})
}

// blockedFile is a file with an unwritable sector.
type blockedFile struct {
	disk.File
	ctx context.Context
}

func (blockedFile) StartWriteback(_, _ int64) {}

func (f blockedFile) WriteBack(_, _ int64) error {
	<-f.ctx.Done()
	return f.ctx.Err()
}

func TestBlockedRequestDelaysOthersOnlyOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.readers.Go(func() { assert.Error(t, f.WriteBack(Requester{}, blockedFile{ctx: f.ctx}, 0, 4*extentSize)) })
		synctest.Wait()
		byteCount := f.startReaders(Requester{}, 4, extentSize)
		time.Sleep(maxStepTime + 10*time.Second)

		require.Greater(t, computeShare(byteCount, 10*time.Second), 0.8)
	})
}

// blockingFileSystem has one file, blockedPath, whose reads and writes do not end before ctx.
type blockingFileSystem struct {
	disk.FileSystem
	ctx context.Context
}

const blockedPath = "blocked"

func (s blockingFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := s.FileSystem.OpenFile(path, flags)
	if path == blockedPath {
		file = blockedFile{file, s.ctx}
	}
	return file, err
}

func (f blockedFile) StartPrefetch(_, _ int64) func() { return func() { <-f.ctx.Done() } }

// Callers count a report as progress, so they would never time out.
func TestBlockedRequestIsNotReportedWhileTheDiskServesOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.Queue = New(blockingFileSystem{f.disk, f.ctx})
		var reportCounts [3]atomic.Int64
		newRequester := func(index int) Requester {
			return Requester{OnWait: func(time.Duration) { reportCounts[index].Add(1) }}
		}
		f.readers.Go(func() { assert.Error(t, f.WriteBack(newRequester(0), blockedFile{ctx: f.ctx}, 0, extentSize)) })
		for _, index := range []int{1, 2} { // one of them shares the other's prefetch
			f.readers.Go(func() {
				assert.NoError(t, f.Prefetch(newRequester(index), Range{Path: blockedPath, Length: extentSize}))
			})
		}
		f.startReaders(Requester{}, 1, extentSize)
		time.Sleep(3 * stallTimeout)
		for index := range reportCounts {
			require.Positive(t, reportCounts[index].Swap(0))
		}

		time.Sleep(stallTimeout)

		require.True(t, f.GetLoad().IsAdvancing)
		for index := range reportCounts {
			assert.Zero(t, reportCounts[index].Load(), "request %d", index)
		}
	})
}
