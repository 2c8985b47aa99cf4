package node

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/jsonfile"
)

func TestReusedPIDIsNotTakenForTheNode(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	directory := Directory(t.TempDir())
	require.NoError(t, os.WriteFile(directory.resolvePath(lockFile), nil, 0o600))
	running, found := directory.describeProcess(os.Getppid())
	require.True(t, found)
	earlier, ofEarlierBoot, copied := running, running, running
	copied.LockInode++
	earlier.StartTicks--
	ofEarlierBoot.BootID[0]++
	for record, isRunning := range map[processRecord]bool{running: true, earlier: false, ofEarlierBoot: false, copied: false} {
		require.NoError(t, jsonfile.Write(directory.resolvePath(processFile), record))
		process, err := directory.InspectProcess()
		require.NoError(t, err)
		require.Equal(t, isRunning, process.Running, "%+v", record)
	}
}
