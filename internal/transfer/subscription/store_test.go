package subscription

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download"
)

func TestStoreRefusesSymlinks(t *testing.T) {
	for _, name := range []string{"", "reserve", "lock", "position.json.next", "delivered", "dirty/record"} {
		localDirectory := t.TempDir()
		linkPath := filepath.Join(localDirectory, download.StateDirectoryName, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(linkPath), 0o700))
		require.NoError(t, os.Symlink(t.TempDir(), linkPath))
		_, _, err := openStore(Config{RemoteRoot: "/run", LocalDirectory: localDirectory})
		require.ErrorContains(t, err, linkPath+" is not a regular file")
	}
}

func TestStoreRefusesAnUnprocessedNameOutsideItsDirectory(t *testing.T) {
	config := Config{RemoteRoot: "/run", LocalDirectory: t.TempDir()}
	s, _, err := openStore(config)
	require.NoError(t, err)
	require.NoError(t, s.writeNext(progress{Unprocessed: []changefeed.Path{"../thesis"}}))
	require.NoError(t, s.commitNext(0))
	s.close()
	_, _, err = openStore(config)
	require.ErrorContains(t, err, `"../thesis" is outside`)
}
