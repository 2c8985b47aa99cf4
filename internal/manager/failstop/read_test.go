package failstop

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableTableCausesAnExit(t *testing.T) {
	badSector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})}
	var exitErr error
	options := &pebble.Options{FS: &Monitor{FS: errorfs.Wrap(vfs.NewMem(), badSector), Exit: func(err error) { exitErr = err }}, DisableTableStats: true}
	db, err := OpenDatabase("catalog", options)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Set([]byte("key"), nil, pebble.Sync))
	require.NoError(t, db.Flush())
	require.NoError(t, exitErr)

	badSector.On()
	defer badSector.Off()
	_, _, err = db.Get([]byte("key"))
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, exitErr, ErrUnreadable)
}

func TestWriteThatFindsItsFileMissingCausesAnExit(t *testing.T) {
	var exitErr error
	wrapped, path := &Monitor{FS: vfs.Default, Exit: func(err error) { exitErr = err }}, filepath.Join(t.TempDir(), "deleted", "000004.log")
	_, err := wrapped.Open(path)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, exitErr, "Pebble decides whether a file that it reads must exist")

	_, err = wrapped.Create(path, vfs.WriteCategoryUnspecified)
	require.Error(t, err)
	require.True(t, IsDamage(exitErr))

	exitErr = nil
	_, err = wrapped.ReuseForWrite(path, path+".next", vfs.WriteCategoryUnspecified)
	require.Error(t, err)
	require.True(t, IsDamage(exitErr))
}
