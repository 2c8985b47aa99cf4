package failstop

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlySystemErrorsCauseAnExit(t *testing.T) { synctest.Test(t, checkExits) }

func checkExits(t *testing.T) {
	var injectedErr, exitErr error
	failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return injectedErr }))
	wrapped := &Monitor{FS: failing, Exit: func(err error) { exitErr = err }}
	log, err := wrapped.Create("log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	directory, err := wrapped.OpenDir("")
	require.NoError(t, err)

	getError := func(_ any, err error) error { return err }
	for name, operation := range map[string]func() error{
		"create":         func() error { return getError(wrapped.Create("table", vfs.WriteCategoryUnspecified)) },
		"reuse":          func() error { return getError(wrapped.ReuseForWrite("log", "next", vfs.WriteCategoryUnspecified)) },
		"write":          func() error { return getError(log.Write([]byte{1})) },
		"sync":           log.Sync,
		"sync data":      log.SyncData,
		"sync range":     func() error { return getError(log.SyncTo(1)) },
		"sync directory": directory.Sync,
	} {
		for cause, expected := range map[error]error{syscall.ENOSPC: syscall.ENOSPC, syscall.EIO: syscall.EIO, syscall.EMFILE: syscall.EMFILE, syscall.ESTALE: syscall.ESTALE, errorfs.ErrInjected: nil} {
			injectedErr, exitErr = cause, nil
			require.ErrorIs(t, operation(), cause, name)
			require.ErrorIs(t, exitErr, expected, name)
		}
	}
}
