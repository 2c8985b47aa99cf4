package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/journal"
)

// readJournalFiles returns the content of both journal files by path.
func (s *testStore) readJournalFiles() map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range journal.FileNames {
		content, err := os.ReadFile(s.directory.getPath(name))
		require.NoError(s.t, err)
		contents[s.directory.getPath(name)] = content
	}
	return contents
}

func (s *testStore) writeFiles(contents map[string][]byte) {
	for path, content := range contents {
		require.NoError(s.t, os.WriteFile(path, content, 0o600))
	}
}

// journalDamages return the files that a test writes after it has stored more allocations.
var journalDamages = map[string]func(*testStore) map[string][]byte{
	"truncated": func(s *testStore) map[string][]byte {
		path, content := s.findActiveJournal()
		return map[string][]byte{path: content[:journalHeaderSize+200]} // the header and the snapshot
	},
	"restored from an older copy": func(s *testStore) map[string][]byte {
		path, content := s.findActiveJournal()
		return map[string][]byte{path: content}
	},
	"both files restored from an earlier generation": func(s *testStore) map[string][]byte {
		defer s.restart(func() {})
		return s.readJournalFiles()
	},
}

func TestStoreWithoutTheTailOfItsJournalDeletesNothing(t *testing.T) {
	for name, prepareDamage := range journalDamages {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, t.TempDir(), 1<<30)
			older := s.storeAllocations(1, largeLength, 0)
			s.restart(func() {})
			damaged := prepareDamage(s)
			newer := append(s.storeAllocations(2, largeLength, 0), s.storeAllocations(2, 100, 0)...)

			s.restart(func() {
				intact := s.readJournalFiles()
				s.writeFiles(damaged)
				for range 2 {
					_, err := Open(s.config)
					require.ErrorIs(t, err, journal.ErrFramesMissing)
				}
				s.writeFiles(intact)
			})
			s.requireReadable(append(newer, older...)...)

			s.restart(func() {
				require.NoError(t, os.Remove(s.directory.getPath(journal.EndFileName)))
				s.writeFiles(damaged)
			})
			s.requireReadable(older...)
		})
	}
}

func TestJournalThatIsOverwrittenWhileTheStoreRunsIsWrittenAgain(t *testing.T) {
	for name, prepareDamage := range journalDamages {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, t.TempDir(), 1<<30)
			s.restart(func() {})
			damaged := prepareDamage(s)
			allocations := s.storeAllocations(4, largeLength, 0)

			s.writeFiles(damaged)
			allocations = append(allocations, s.storeAllocations(1, largeLength, 0)...)
			s.restart(func() {})

			s.requireReadable(allocations...)
		})
	}
}
