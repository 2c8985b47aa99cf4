package subscription

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/download"
)

// positionOfVersion1 has the fields that the fourth release stores. plt2 is in its backlog.
const positionOfVersion1 = `{"version":1,"cluster":"","remote":"/run","include":["plt*"],"exclude":null,
"resolved_root":"/run","revision":%[1]d,
"backlog":[{"path":"/run/a/plt2","after":0}],"scans":null,"spans":null,"last_change":%[1]d,"base_revision":3,"unprocessed":null,
"started_at":"2000-01-01T00:00:00Z"}`

func TestVersion1ContinuesWithoutRepeatingOrSkippingAnOutput(t *testing.T) {
	for _, isRenamedWhileStopped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, config := newFixture(t), Config{Include: []string{"plt*"}, LocalDirectory: t.TempDir()}
			f.saveFiles("/run/a/plt0", "/run/a/plt1/x", "/run/a/plt2/y", "/run/a/plt3/z")
			require.NoError(t, download.CreateStateDirectory(config.LocalDirectory))
			position := fmt.Appendf(nil, positionOfVersion1, f.GetView().Revision())
			positionPath := filepath.Join(config.LocalDirectory, download.StateDirectoryName, "position.json")
			require.NoError(t, os.WriteFile(positionPath, position, 0o600))
			f.saveFiles("/run/a/plt3/grown", "/run/a/plt4")
			directory := "/run/a"
			if isRenamedWhileStopped {
				directory = "/run/b"
				f.moveEntry("/run/a", directory)
			}
			f.subscribeDuring(config, func() {})
			expected := []string{"plt2", "y", "plt3", "grown", "z", "plt4"}
			require.ElementsMatch(t, expected, f.processed)

			f.moveEntry(directory, "/run/c")
			f.moveEntry("/run/c/plt1", "/run/c/plt5")
			f.subscribeDuring(config, func() {})
			require.ElementsMatch(t, expected, f.processed)
		})
	}
}

func TestRenameRepeatsNoSkippedOrProcessedOutput(t *testing.T) {
	for _, losesRecords := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, config := newFixture(t), Config{FromNow: true, LocalDirectory: t.TempDir()}
			f.saveFiles("/run/a/skipped")
			f.subscribeDuring(config, func() { f.saveFiles("/run/a/processed") })
			if losesRecords {
				require.NoError(t, os.Remove(filepath.Join(config.LocalDirectory, download.StateDirectoryName, "records-0")))
			}
			f.subscribeDuring(config, func() {})
			f.saveFiles("/run/a/new")
			f.moveEntry("/run/a", "/run/b")
			f.moveEntry("/run/b", "/run/c")
			f.subscribeDuring(config, func() {})
			require.Equal(t, []string{"processed", "new"}, f.processed)
			logs, _ := filepath.Glob(filepath.Join(config.LocalDirectory, download.StateDirectoryName, recordsPrefix+"*"))
			require.Len(t, logs, 1)
		})
	}
}

func TestLaterSubscriptionTakesOverWithoutLocks(t *testing.T) {
	config := Config{RemoteRoot: "/run", LocalDirectory: t.TempDir()}
	first, _, err := openStore(config)
	require.NoError(t, err)
	defer first.close()
	require.NoError(t, first.checkOwnership())
	require.NoError(t, first.lock.Unlock())
	second, _, err := openStore(config)
	require.NoError(t, err)
	defer second.close()
	require.ErrorIs(t, first.checkOwnership(), errTakenOver)
	require.NoError(t, second.checkOwnership())
}
