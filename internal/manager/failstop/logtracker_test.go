package failstop

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMonitorReportsALogThatAnotherProgramReplaces(t *testing.T) {
	for name, replaceFile := range map[string]func(path string, content []byte) error{
		"in place": func(path string, content []byte) error { return os.WriteFile(path, content, 0o600) },
		"by rename": func(path string, content []byte) error {
			return errors.Join(os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path))
		},
	} {
		monitor, directory := &Monitor{FS: vfs.Default}, t.TempDir()
		db, err := OpenDatabase(directory, &pebble.Options{FS: monitor})
		require.NoError(t, err)
		writeRow := func() { require.NoError(t, db.Set([]byte("key"), []byte(rand.Text()), pebble.Sync)) }
		writeRow()
		paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
		require.NoError(t, err)
		older, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		writeRow()
		require.NoError(t, monitor.CheckFiles())

		require.NoError(t, replaceFile(paths[0], older))
		writeRow()

		require.ErrorIs(t, monitor.CheckFiles(), ErrDamaged, name)
		require.NoError(t, db.Close())
	}
}

func TestMonitorAcceptsLogsThatAreRotatedAndReused(t *testing.T) {
	monitor := &Monitor{FS: vfs.Default}
	db, err := OpenDatabase(t.TempDir(), &pebble.Options{FS: monitor, MemTableSize: 256 << 10, MaxManifestFileSize: 1})
	require.NoError(t, err)
	writeErr := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 300 && err == nil; index++ {
			err = db.Set([]byte(rand.Text()), make([]byte, 50*index), pebble.NoSync)
		}
		writeErr <- errors.Join(err, db.Close())
	}()
	for len(writeErr) == 0 {
		require.NoError(t, monitor.CheckFiles())
	}
	require.NoError(t, <-writeErr)
}
