package agent

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketIsSharedUntilItsAgentDies(t *testing.T) {
	t.Chdir(t.TempDir())
	first, socketPath, err := Listen(".", "name")
	require.NoError(t, err)
	second, secondPath, err := Listen(".", "name")
	require.NoError(t, err)
	require.Nil(t, second)
	require.Equal(t, socketPath, secondPath)

	first.(*net.UnixListener).SetUnlinkOnClose(false)
	require.NoError(t, first.Close())
	third, _, err := Listen(".", "name")
	require.NoError(t, err)
	require.NoError(t, third.Close())
}

func TestSocketInADirectoryThatOthersCanEnterIsNotUsed(t *testing.T) {
	t.Chdir(t.TempDir())
	exposed, exposedPath, err := Listen(".", "name")
	require.NoError(t, err)
	defer exposed.Close()
	require.NoError(t, os.Chmod(filepath.Dir(exposedPath), 0o777))

	private, privatePath, err := Listen(".", "name")
	require.NoError(t, err)
	require.NotEqual(t, exposedPath, privatePath)
	require.NoError(t, private.Close())
}
