package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
)

func TestOnlyExpiredAllocationsAreFoundAcrossRestart(t *testing.T) {
	runWithStore(t, func(t *testing.T, s *testStore) {
		expired, freed, live := s.storeAllocations(1, 100, time.Minute), s.storeAllocations(1, 100, time.Minute), s.storeAllocations(1, 100, time.Hour)
		require.NoError(t, s.Free(collectIDs(freed)))
		time.Sleep(time.Minute)
		for range 2 {
			results, err := s.FindExpired(collectIDs(slices.Concat(expired, freed, live, s.generateAllocations(1, 1))))
			require.NoError(t, err)
			require.Equal(t, []bool{true, false, false, false}, results)
			s.restart(func() {})
		}
	})
}

func TestExpiryLogSurvivesFailedWritesAndIsBounded(t *testing.T) {
	log := expiryLog{fileSystem: disk.OS, path: filepath.Join(t.TempDir(), "missing", expiryLogName)}
	requireLogged := func(expected ...bool) {
		t.Helper()
		results, err := log.findIDs([]exnode.AllocationID{{1}, {2}, {3}})
		require.NoError(t, err)
		require.Equal(t, expected, results)
	}
	require.Error(t, log.addLocked([]exnode.AllocationID{{1}}))
	requireLogged(true, false, false)

	require.NoError(t, os.Mkdir(filepath.Dir(log.path), 0o700))
	require.NoError(t, os.WriteFile(log.path, make([]byte, expiryLogRotationSize-1), 0o600)) // ends in a torn write
	require.NoError(t, log.addLocked(nil))
	require.NoError(t, log.addLocked([]exnode.AllocationID{{2}}))
	requireLogged(true, true, false)

	require.NoError(t, os.Truncate(log.path, expiryLogRotationSize))
	require.NoError(t, log.addLocked([]exnode.AllocationID{{3}}))
	requireLogged(false, true, true)
}
