package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/disk/disktest"
)

func runWithMemoryStore(t *testing.T, test func(t *testing.T, s *testStore, fileSystem *disktest.FileSystem)) {
	synctest.Test(t, func(t *testing.T) {
		s, fileSystem := newUnopenedStore(t), disktest.New()
		s.open(newMemoryConfig(fileSystem))
		defer func() { s.Close() }()
		test(t, s, fileSystem)
	})
}

func (s *testStore) locateFile(allocation testAllocation) (path string, offset int64) {
	path, offset, err := s.Locate(allocation.id)
	require.NoError(s.t, err)
	return path, offset
}

func (s *testStore) refreshAllocations(allocations []testAllocation) []error {
	exceptions := make([]error, len(allocations))
	_, err := s.Refresh(collectIDs(allocations), 0, func(index int, err error) { exceptions[index] = err })
	require.NoError(s.t, err)
	return exceptions
}

func (s *testStore) probeAllocations(allocations []testAllocation) (results []error) {
	probed, err := s.Probe(collectIDs(allocations))
	require.NoError(s.t, err)
	for _, allocation := range probed {
		results = append(results, allocation.Err)
	}
	return results
}

// storeAndDamage returns allocations of which the last three are truncated, truncated and missing.
func (s *testStore) storeAndDamage() []testAllocation {
	large, small := s.storeAllocations(3, largeLength, time.Minute*30), s.storeAllocations(2, 100, time.Minute*30)
	synctest.Wait() // for the scan at the start
	path, offset := s.locateFile(small[1])
	require.NoError(s.t, os.Truncate(path, offset+100))
	path, _ = s.locateFile(large[1])
	require.NoError(s.t, os.Truncate(path, largeLength))
	path, _ = s.locateFile(large[2])
	require.NoError(s.t, os.Remove(path))
	return []testAllocation{small[0], large[0], small[1], large[1], large[2]}
}

func TestRefreshAndProbeReportMissingAndTruncatedFiles(t *testing.T) {
	expected := []error{nil, nil, depoterr.ErrCorrupt, depoterr.ErrCorrupt, depoterr.ErrCorrupt}
	for _, check := range []func(*testStore, []testAllocation) []error{(*testStore).refreshAllocations, (*testStore).probeAllocations} {
		runWithStore(t, func(t *testing.T, s *testStore) {
			allocations := s.storeAndDamage()
			require.Equal(t, expected, check(s, allocations))
			s.restart(func() {})
			require.Equal(t, expected, check(s, allocations))
		})
	}
}

func TestIdleStoreFindsDamageAndForgetsItAfterAWeek(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		s.storeAndDamage()
		time.Sleep(2 * maxScanInterval)
		require.EqualValues(t, 3, s.GetUsage().Damage.Count)
		damage := s.GetUsage().Damage
		s.Close()
		time.Sleep(damageRetention)
		require.Zero(t, damage.getRecent())
	})
}

func TestAppendDoesNotHideATruncatedSegment(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		allocations := s.storeAndDamage()
		s.requireReadable(s.storeAllocations(1, 100, 0)...)
		require.Equal(t, []error{depoterr.ErrCorrupt}, s.probeAllocations(allocations[2:3]))
	})
}

func TestMissingFileKeepsItsLeaseAndCountsAgainOnceRestored(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		allocations := s.storeAllocations(1, largeLength, time.Minute)
		path, _ := s.locateFile(allocations[0])
		require.NoError(t, os.Rename(path, path+".moved"))
		require.Equal(t, []error{depoterr.ErrCorrupt}, s.refreshAllocations(allocations))
		time.Sleep(2 * time.Minute)
		require.NoError(t, os.Rename(path+".moved", path))
		s.requireReadable(allocations...)
		require.Equal(t, []error{nil}, s.refreshAllocations(allocations))
	})
}

func TestSlowDiskDelaysNoRefreshAndIsCheckedInTheBackground(t *testing.T) {
	runWithMemoryStore(t, func(t *testing.T, s *testStore, fileSystem *disktest.FileSystem) {
		const statDuration = 200 * time.Millisecond
		allocations := s.storeAllocations(10, largeLength, 0)
		time.Sleep(time.Second)
		path, _ := s.locateFile(allocations[9])
		require.NoError(t, fileSystem.Remove(path))
		fileSystem.SetInterceptor(func(_ disktest.Operation, path string, call func() error) error {
			if strings.Contains(path, allocationsName+"/") {
				time.Sleep(statDuration)
			}
			return call()
		})
		startedAt := time.Now()
		s.refreshAllocations(allocations)
		require.Less(t, time.Since(startedAt), refreshCheckTimeout+statDuration)
		time.Sleep(11 * statDuration)
		require.ErrorIs(t, s.refreshAllocations(allocations)[9], depoterr.ErrCorrupt)
	})
}

func TestIOErrorIsNotCorruptionAndCompactionWaitsForIt(t *testing.T) {
	for _, failing := range []disktest.Operation{disktest.Open, disktest.Read, disktest.Stat} {
		runWithMemoryStore(t, func(t *testing.T, s *testStore, fileSystem *disktest.FileSystem) {
			allocations := s.storeAllocations(100, 5000, 0)
			kept := allocations[:2]
			segmentPath, _ := s.locateFile(kept[0])
			var isFailing atomic.Bool
			isFailing.Store(true)
			fileSystem.SetInterceptor(func(operation disktest.Operation, path string, call func() error) error {
				if operation == failing && path == segmentPath && isFailing.Load() {
					return syscall.EIO
				}
				return call()
			})
			_, err := s.readAllocation(kept[0].id)
			require.NotErrorIs(t, err, depoterr.ErrCorrupt)
			require.Equal(t, []error{nil, nil}, s.refreshAllocations(kept))
			require.Positive(t, s.GetUsage().Damage.Count)
			require.NoError(t, s.Free(collectIDs(allocations[2:])))
			time.Sleep(time.Minute)

			isFailing.Store(false)
			time.Sleep(2 * retryInterval)
			s.requireReadable(kept...)
			_, err = fileSystem.Stat(segmentPath)
			require.ErrorIs(t, err, os.ErrNotExist)
		})
	}
}

func TestPurgedMetadataIsRestoredBeforeTheNextAcknowledgement(t *testing.T) {
	for _, name := range metadataNames {
		runWithStore(t, func(t *testing.T, s *testStore) {
			secret, earlier := s.GetSecret(), s.storeAllocations(1, 100, 0)
			require.NoError(t, os.RemoveAll(filepath.Join(s.config.Directory, name)))
			if name == segmentsName {
				earlier = nil
			}
			require.NoError(t, s.CheckHealth())
			allocations := slices.Concat(earlier, s.storeAllocations(1, 100, 0), s.storeAllocations(1, largeLength, 0))
			_, err := Open(s.config)
			require.ErrorContains(t, err, "another depot process", name)
			s.restart(func() {})
			require.Equal(t, secret, s.GetSecret())
			s.requireReadable(allocations...)
		})
	}
}

func TestUnmountedDirectoryIsNeitherDamagedNorWritten(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		allocations, directory := s.storeAllocations(1, largeLength, 0), s.config.Directory
		require.NoError(t, os.Rename(directory, directory+".moved"))
		require.NoError(t, os.Mkdir(directory, 0o700))
		time.Sleep(2 * maxScanInterval)
		require.ErrorContains(t, s.CheckHealth(), "unmounted")
		_, err := s.Probe(collectIDs(allocations))
		require.ErrorContains(t, err, "unmounted")
		_, err = s.readAllocation(allocations[0].id)
		require.ErrorContains(t, err, "unmounted")

		require.NoError(t, os.Remove(directory), "it must still be empty")
		require.NoError(t, os.Rename(directory+".moved", directory))
		require.Equal(t, []error{nil}, s.probeAllocations(allocations))
		require.Zero(t, s.GetUsage().Damage)
	})
}
