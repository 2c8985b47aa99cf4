//go:build interop

package interop

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestKilledProcessDoesNotWaitForTheCluster(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, smallCluster), t.TempDir()
	harness.WriteRandomFile(t, source+"/file", 2<<20)
	cluster.MustRun("put", source, "/run")
	mount := startMount(t, cluster.User, "--timeout", "1h")
	file, err := os.Open(mount.directory + "/file")
	require.NoError(t, err)
	defer file.Close()
	directory, err := os.Open(mount.directory)
	require.NoError(t, err)
	defer directory.Close()
	cluster.Kill(cluster.SelectNodes(func(localcluster.Node) bool { return true })...)

	// A lookup blocks once the mount's read lease has expired. timeout then kills the program, waits for it, and exits 124.
	for _, test := range []struct {
		arguments []string
		stdin     *os.File
	}{
		{[]string{"stat", mount.directory + "/file"}, file},
		{[]string{"head", "-c", "1"}, file},
		{[]string{"perl", "-e", fmt.Sprintf(`$buffer = " " x 4096; syscall(%d, 0, $buffer, 4096)`, syscall.SYS_GETDENTS64)}, directory},
	} {
		_, err := directory.Seek(0, io.SeekStart)
		require.NoError(t, err)
		results := make(chan error, 1)
		go func() {
			var err error
			for err == nil {
				command := exec.CommandContext(t.Context(), "timeout", append([]string{"1"}, test.arguments...)...)
				command.Stdin = test.stdin
				err = command.Run()
			}
			results <- err
		}()
		harness.WaitUntil(t, "the killed process has ended", func() bool { return len(results) > 0 })
		require.EqualError(t, <-results, "exit status 124", test.arguments)
	}
}
