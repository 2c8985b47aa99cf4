package store

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestStoreWithoutTheTailOfItsJournalDeletesNothing(t *testing.T) {
	for name, isTruncated := range map[string]bool{"truncated": true, "restored from an older copy": false} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t, t.TempDir(), 1<<30)
			s.restart(func() {})
			path, content := s.findActiveJournal()
			allocations := s.storeAllocations(2, largeLength, 0)

			s.restart(func() {
				if isTruncated {
					content = content[:2*journalHeaderSize] // the header and the snapshot
				}
				require.NoError(t, os.WriteFile(path, content, 0o600))
			})

			paths, err := s.directory.listDataFiles()
			require.NoError(t, err)
			knownbug.ExpectFailure(t, len(paths) >= len(allocations), "a depot deletes the data files that a shortened journal omits")
		})
	}
}
