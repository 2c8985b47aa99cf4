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
	first, socketPath, err := Listen(".", "name", "")
	require.NoError(t, err)
	second, secondPath, err := Listen(".", "name", "")
	require.NoError(t, err)
	require.Nil(t, second)
	require.Equal(t, socketPath, secondPath)

	first.(*net.UnixListener).SetUnlinkOnClose(false)
	require.NoError(t, first.Close())
	third, _, err := Listen(".", "name", "")
	require.NoError(t, err)
	require.NoError(t, third.Close())
}

func TestSocketInADirectoryThatOthersCanEnterIsNotUsed(t *testing.T) {
	t.Chdir(t.TempDir())
	exposed, exposedPath, err := Listen(".", "name", "")
	require.NoError(t, err)
	defer exposed.Close()
	require.NoError(t, os.Chmod(filepath.Dir(exposedPath), 0o777))

	private, privatePath, err := Listen(".", "name", "")
	require.NoError(t, err)
	require.NotEqual(t, exposedPath, privatePath)
	require.NoError(t, private.Close())
}

func TestOnlyTasksOfOneJobShareASocket(t *testing.T) {
	t.Chdir(t.TempDir())
	getSocketPath := func(identity, controlGroups string) string {
		listener, socketPath, err := Listen(".", identity, controlGroups)
		require.NoError(t, err)
		if listener != nil {
			t.Cleanup(func() { listener.Close() })
		}
		return socketPath
	}
	first := getSocketPath("mira", "0::/job_1/step_0/user/task_0\n")
	require.Equal(t, first, getSocketPath("mira", "0::/job_1/step_0/user/task_17\n"))
	require.NotEqual(t, first, getSocketPath("mira", "0::/job_2/step_0/user/task_0\n"))
	require.NotEqual(t, first, getSocketPath("omar", "0::/job_1/step_0/user/task_0\n"))
}
