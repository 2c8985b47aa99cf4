package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depoterr"
)

func runWithStore(t *testing.T, test func(t *testing.T, s *testStore)) {
	synctest.Test(t, func(t *testing.T) { test(t, newTestStore(t, t.TempDir(), 16<<20)) })
}

func TestLeaseEndsExactlyAndIsLogged(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		emptySize := s.measureDiskUse()
		allocations := slices.Concat(s.storeAllocations(1, 100, time.Minute), s.storeAllocations(1, largeLength, time.Minute))
		time.Sleep(time.Minute - time.Nanosecond)
		s.requireReadable(allocations...)
		time.Sleep(time.Nanosecond)
		s.requireReadError(depoterr.ErrAbsent, allocations...)
		require.Equal(t, emptySize+2*idPrefixSize, s.measureDiskUse())
		synctest.Wait()
		require.Contains(t, s.log.String(), fmt.Sprintf(`"msg":"allocations expired","allocations":["%s","%s"]`, allocations[0].id, allocations[1].id))
	})
}

func TestLeaseTimeAcrossRestart(t *testing.T) {
	const uptime, downtime, year = 5 * time.Minute, 10 * time.Minute, 365 * 24 * time.Hour
	const lastWrite, bootDuration = time.Minute, 2 * time.Minute
	for name, test := range map[string]struct {
		newUptime                  time.Duration // zero without a reboot
		clockStep, expectedElapsed time.Duration
	}{
		"restart, clock stepped forward":  {0, year, uptime + downtime},
		"restart, clock stepped backward": {0, -year, uptime + downtime},
		"reboot":                          {bootDuration, 0, lastWrite},
		"reboot, clock stepped forward":   {bootDuration, year, lastWrite},
		"reboot, clock stepped backward":  {bootDuration, -year, lastWrite},
		"disk moved to a running machine": {year, 0, lastWrite},
		"disk moved, clock ahead":         {year, 3 * time.Hour, lastWrite},
	} {
		runWithStore(t, func(t *testing.T, s *testStore) {
			kept, expired := s.storeAllocations(1, 100, time.Hour), s.storeAllocations(1, 100, lastWrite)
			time.Sleep(uptime)
			s.restart(func() {
				time.Sleep(downtime)
				s.wallOffset = test.clockStep
				if test.newUptime > 0 {
					s.rebootMachine(test.newUptime)
				}
			})
			require.Equal(t, time.Hour-test.expectedElapsed, time.Until(s.Describe(collectIDs(kept))[0].Deadline), name)
			s.requireReadError(depoterr.ErrAbsent, expired...)
		})
	}
}

func TestIdleStoreForgetsDespiteRepeatedReboots(t *testing.T) {
	runWithStore(t, func(_ *testing.T, s *testStore) {
		allocations := s.storeAllocations(1, 100, testMaxLease)
		for range 3 {
			s.requireReadable(allocations...)
			time.Sleep(testMaxLease/3 + time.Minute)
			s.restart(func() { s.rebootMachine(0) })
		}
		s.requireReadError(depoterr.ErrAbsent, allocations...)
	})
}

func TestSparseSegmentsAreCompacted(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		var kept, freed []testAllocation
		for group := range slices.Chunk(s.storeAllocations(10_000, 1000, 0), 20) {
			kept, freed = append(kept, group[0]), append(freed, group[1:]...)
		}
		require.NoError(t, s.Free(collectIDs(freed)))
		require.Less(t, s.measureDiskUse(), int64(2*len(kept)*1000))
		s.restart(func() {})
		s.requireReadable(kept...)
	})
}

func TestCompactionKeepsDamageVisible(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		allocations := s.storeAllocations(100, 5000, 0)
		path, offset, err := s.Locate(allocations[1].id)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, offset+10))
		require.NoError(t, s.Free(collectIDs(allocations[2:])))
		time.Sleep(time.Second)
		s.requireReadable(allocations[0])
		s.requireReadError(depoterr.ErrCorrupt, allocations[1])
		require.NoError(t, s.Free(collectIDs(allocations[1:2])))
		time.Sleep(2 * retryInterval)
		require.NoFileExists(t, path)
		s.requireReadable(allocations[0])
	})
}

func TestConcurrentWritersReadersAndCompaction(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		var workers sync.WaitGroup
		var kept []testAllocation
		for range 8 {
			batches := slices.Collect(slices.Chunk(s.generateAllocations(200, 10_000), 10))
			for _, batch := range batches {
				kept = append(kept, batch[0])
			}
			workers.Go(func() {
				for index, batch := range batches {
					results, _ := s.buildBatch(batch...).Commit(0)
					assert.Equal(t, make([]error, len(batch)), results)
					assert.NoError(t, s.Free(collectIDs(batch[1:])))
					time.Sleep(minPassInterval) // wakes together with the next maintenance pass
					for _, earlier := range batches[:index] {
						_, err := s.readAllocation(earlier[0].id)
						assert.NoError(t, err)
					}
				}
			})
		}
		workers.Wait()
		s.restart(func() {})
		s.requireReadable(kept...)
	})
}

func TestConcurrentAttemptsStoreOneCopy(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		allocation := s.generateAllocations(1, largeLength)[0]
		for _, batch := range []*Batch{s.buildBatch(allocation), s.buildBatch(allocation, allocation)} {
			results, _ := batch.Commit(0)
			require.NoError(t, errors.Join(results...))
		}
		require.Less(t, s.measureDiskUse(), int64(2*largeLength))
		require.EqualValues(t, largeLength, s.GetUsage().UsedBytes)
		s.requireReadable(allocation)
	})
}

func TestUnfinishedWritesLeaveNothing(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		emptySize := s.measureDiskUse()
		allocations := slices.Concat(s.generateAllocations(1, largeLength), s.generateAllocations(3, maxSmallLength))
		batch := s.NewBatch(0)
		for _, allocation := range allocations {
			require.ErrorIs(t, batch.Add(allocation.id, int64(len(allocation.data)), &memorySource{allocation.data[1:]}), io.ErrUnexpectedEOF)
		}
		batch.Commit(0)
		require.Zero(t, s.GetUsage().UsedBytes)
		require.Equal(t, emptySize, s.measureDiskUse())

		s.buildBatch(allocations...)
		s.requireReadError(depoterr.ErrAbsent, allocations...)
		s.restart(func() {})
		require.Equal(t, emptySize, s.measureDiskUse())
	})
}

func TestOpenRefusesUnsafeDirectoriesAndDeletesNothing(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<20)
	allocations := s.storeAllocations(1, largeLength, 0)
	_, err := Open(s.config)
	require.ErrorContains(t, err, "another depot process")
	for _, test := range []struct{ name, replacement, expected string }{
		{manifestName, "", "depot.json is missing"},
		{manifestName, `{"format": 3}`, `"format" is 3, expected 2`},
		{"journal.1", "damaged", "neither journal file"},
	} {
		config := s.config
		config.Directory = t.TempDir()
		require.NoError(t, os.CopyFS(config.Directory, os.DirFS(s.config.Directory)))
		path := filepath.Join(config.Directory, test.name)
		require.NoError(t, os.Remove(path))
		if test.replacement != "" {
			require.NoError(t, os.WriteFile(path, []byte(test.replacement), 0o600))
		}
		_, err := Open(config)
		require.ErrorContains(t, err, test.expected)
		files, err := os.ReadDir(filepath.Join(config.Directory, allocationsName))
		require.NoError(t, err)
		require.Len(t, files, len(allocations))
	}
}

func TestRefreshRecordOfConsecutiveSlotsIsSmall(t *testing.T) {
	slots := make([]slot, 50_000)
	for index := range slots {
		slots[index] = slot(len(slots) - index)
	}
	require.Less(t, len(appendExtendRecord(nil, 1, slots)), 20)
}

func FuzzApplyFrame(f *testing.F) {
	frame := appendPutRecord(appendClockRecord(nil, clockStamp{lease: 5}), 3, &entry{id: [16]byte{1}, length: 9})
	frame = appendPutRecord(frame, 1, &entry{id: [16]byte{2}, length: 1, location: location{kind: inSegment, number: 1}})
	f.Add(appendRemoveRecord(appendExtendRecord(frame, 7, []slot{1, 3, 900}), []slot{0, 3}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		original, restored := replayer{index: newIndex(), slotLimit: 1000}, replayer{index: newIndex(), slotLimit: 1000}
		if original.applyFrame(payload) != nil {
			return
		}
		snapshot := encodeSnapshot(original.index, original.stamp)
		for _, frame := range snapshot {
			require.NoError(t, restored.applyFrame(frame))
		}
		require.Equal(t, original.index.slots, restored.index.slots)
		require.Equal(t, snapshot, encodeSnapshot(restored.index, restored.stamp))
	})
}

func TestSourceFailureBeforeTheFirstByteDoesNotFailTheNextBatch(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		synctest.Wait() // maintenance now pauses, so it does not delete the empty segment
		batch := s.buildBatch()
		require.ErrorIs(t, batch.Add(s.generateAllocations(1, 1)[0].id, 1, &memorySource{}), io.ErrUnexpectedEOF)
		batch.Commit(0)
		s.requireReadable(s.storeAllocations(1, 100, 0)...)
	})
}
