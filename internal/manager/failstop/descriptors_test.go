package failstop

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpensOutlastABriefShortageOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shortageEnd time.Time
		retrying := &Monitor{Exit: func(error) {}, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpStat && time.Now().Before(shortageEnd) {
				return syscall.EMFILE
			}
			return nil
		}))}
		for _, open := range []func() (vfs.File, error){
			func() (vfs.File, error) { return retrying.Create("log", vfs.WriteCategoryUnspecified) },
			func() (vfs.File, error) { return retrying.ReuseForWrite("log", "next", vfs.WriteCategoryUnspecified) },
			func() (vfs.File, error) { return retrying.Open("next") },
			func() (vfs.File, error) { return retrying.OpenDir("") },
		} {
			shortageEnd = time.Now().Add(descriptorTimeout * 3 / 2)
			_, err := open()
			require.ErrorIs(t, err, syscall.EMFILE)
			file, err := open()
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	})
}
