package node

import (
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/identity"
)

func TestOnlyChangedLimitsMayWaitForDiskSpace(t *testing.T) {
	stored := Config{Role: identity.RoleDepot, Address: "127.0.0.1:7101", Capacity: 2, MaxLease: DefaultMaxLease}
	lowered, moved := stored, stored
	lowered.Capacity, moved.DataDirectory = 1, "/other"
	require.True(t, MayRunUnsaved(stored, lowered, &fs.PathError{Err: syscall.ENOSPC}))
	require.False(t, MayRunUnsaved(stored, lowered, syscall.EACCES))
	require.False(t, MayRunUnsaved(stored, moved, syscall.ENOSPC))

	directory := Directory(t.TempDir())
	synctest.Test(t, func(t *testing.T) { directory.RetrySaveConfig(t.Context(), lowered, slog.New(slog.DiscardHandler)) })
	loaded, err := directory.LoadConfig()
	require.NoError(t, err)
	require.Equal(t, lowered.Capacity, loaded.Capacity)
}
