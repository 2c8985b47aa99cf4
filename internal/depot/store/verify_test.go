package store

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

// storeWithModTime stores an allocation whose file has the modification time of synctest's clock.
func (s *testStore) storeWithModTime(t *testing.T) (id exnode.AllocationID, path string) {
	time.Sleep(time.Second) // a lease time of zero means unknown
	id = s.storeAllocations(1, 100, 0)[0].id
	path, _, err := s.Locate(id)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
	return id, path
}

func (s *testStore) verifyOlderThan(id exnode.AllocationID, maxAge time.Duration) (wasRead bool, err error) {
	reader := s.NewReader()
	defer reader.Close()
	err = reader.Verify(id, maxAge, func(int) error {
		wasRead = true
		return nil
	})
	return wasRead, err
}

func TestVerifySkipsOnlyRecentlyVerifiedAllocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t, t.TempDir(), 1<<20)
		id, _ := s.storeWithModTime(t)
		isReadAfter := func(delay, maxAge time.Duration) bool {
			time.Sleep(delay)
			wasRead, err := s.verifyOlderThan(id, maxAge)
			require.NoError(t, err)
			return wasRead
		}
		require.False(t, isReadAfter(40*time.Second, time.Minute))
		require.True(t, isReadAfter(40*time.Second, time.Minute), "a skipped read must not reset the age")
		require.False(t, isReadAfter(40*time.Second, time.Minute))
		require.True(t, isReadAfter(0, 0))
		s.restart(func() {})
		require.True(t, isReadAfter(0, time.Hour))
	})
}

func TestVerifyFindsRecentChangesToTheFile(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"remove":    os.Remove,
		"truncate":  func(path string) error { return os.Truncate(path, 10) },
		"overwrite": func(path string) error { return os.WriteFile(path, make([]byte, 200), 0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestStore(t, t.TempDir(), 1<<20)
			id, path := s.storeWithModTime(t)
			require.NoError(t, damage(path))
			_, err := s.verifyOlderThan(id, time.Minute)
			require.ErrorIs(t, err, depoterr.ErrCorrupt, name)

			// Known damage is reported whatever the modification time.
			_ = os.Chtimes(path, time.Time{}, time.Now())
			_, err = s.verifyOlderThan(id, time.Minute)
			require.ErrorIs(t, err, depoterr.ErrCorrupt, name)
		})
	}
}
