package failstop

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMonitorReportsOnlyFilesThatAnotherProgramDeletes(t *testing.T) {
	for _, pattern := range []string{"*.log", "*.sst", "MANIFEST-*", "marker.manifest.*"} {
		monitor, directory := &Monitor{FS: vfs.Default}, t.TempDir()
		db, err := OpenDatabase(directory, &pebble.Options{FS: monitor})
		require.NoError(t, err)
		for range 4 {
			require.NoError(t, db.Set([]byte("key"), nil, pebble.NoSync))
			require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("z"), false))
			require.NoError(t, monitor.CheckFiles())
		}
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
		require.ErrorIs(t, monitor.CheckFiles(), ErrDamaged, pattern)
		require.NoError(t, db.Close())
	}
}

func TestMonitorReportsAWriteOnlyWhileItIsStalled(t *testing.T) {
	for _, kind := range []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpFilePreallocate, errorfs.OpFileSyncData, errorfs.OpFileSyncTo, errorfs.OpRename, errorfs.OpFileSync,
		errorfs.OpRemove,
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor := &Monitor{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					time.Sleep(2 * stallTimeout)
				}
				return nil
			}))}
			go func() {
				file, _ := monitor.Create("file", vfs.WriteCategoryUnspecified)
				directory, _ := monitor.OpenDir("/")
				_, err := file.SyncTo(0)
				assert.NoError(t, errors.Join(err, file.Preallocate(0, 1), file.SyncData(), file.Close()))
				assert.NoError(t, errors.Join(monitor.Rename("file", "renamed"), directory.Sync(), monitor.Remove("renamed")))
			}()
			for _, isStalled := range []bool{false, true, false} {
				time.Sleep(stallTimeout * 3 / 4)
				require.Equal(t, isStalled, monitor.CheckWrites() != nil, "operation %d", kind)
			}
		})
	}
}

func TestMonitorReportsAReadOnlyWhileItIsStalled(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpFileReadAt} {
		synctest.Test(t, func(t *testing.T) {
			monitor := &Monitor{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					time.Sleep(2 * readStallTimeout)
				}
				return nil
			}))}
			_, err := monitor.Create("table.sst", vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			go func() {
				table, _ := monitor.Open("table.sst")
				_, _ = table.Read(make([]byte, 1))
				_, _ = table.ReadAt(make([]byte, 1), 0)
			}()
			for _, isStalled := range []bool{false, true, false} {
				time.Sleep(readStallTimeout * 3 / 4)
				require.Equal(t, isStalled, monitor.CheckReads() != nil)
			}
		})
	}
}
