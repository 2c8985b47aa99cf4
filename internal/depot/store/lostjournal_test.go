package store

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/journal"
)

// findActiveJournal returns the path and content of the journal file with the later generation.
func (s *testStore) findActiveJournal() (activePath string, activeContent []byte) {
	for _, name := range journal.FileNames {
		content, err := os.ReadFile(s.directory.getPath(name))
		require.NoError(s.t, err)
		if bytes.Compare(content, activeContent) > 0 {
			activePath, activeContent = s.directory.getPath(name), content
		}
	}
	return activePath, activeContent
}

const journalHeaderSize = 4096

func TestZeroedJournalHeaderAndFirstFrameCostOnlyThatFrame(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<30)
	s.restart(func() {})
	allocations := s.storeAllocations(2, largeLength, 0)

	s.restart(func() {
		path, content := s.findActiveJournal()
		clear(content[:journalHeaderSize+16])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	})

	s.requireReadable(allocations...)
}

func TestStoreWithoutItsActiveJournalDeletesNothing(t *testing.T) {
	s := newTestStore(t, t.TempDir(), 1<<30)
	for _, damage := range []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, journalHeaderSize) }} {
		s.restart(func() {})
		allocations := s.storeAllocations(2, largeLength, 0)

		s.restart(func() {
			path, content := s.findActiveJournal()
			require.NoError(t, damage(path))
			_, err := Open(s.config)
			require.ErrorContains(t, err, "neither journal file has an intact frame")
			require.NoError(t, os.WriteFile(path, content, 0o600))
		})

		s.requireReadable(allocations...)
	}
}
