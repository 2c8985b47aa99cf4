package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/test/harness"
)

func listRemoteNames(user harness.User, root string) []string {
	return strings.Fields(user.MustRun("ls", "-r", root).Stdout)
}

func testPutDirectoryName(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/plt1/Header", 10)
	harness.WriteRandomFile(t, source+"/plt2/Header", 20)
	runPut(user, source+"/plt1", "/named/")
	runPut(user, source+"/plt2", "/named/")
	requireRemoteTree(t, user, "/named", source)
	for index, arguments := range [][2]string{{"/plt1", "/contents/0"}, {"/plt1/", "/contents/1/"}, {"/plt1/.", "/contents/2/"}} {
		runPut(user, source+arguments[0], arguments[1])
		require.Equal(t, []string{"Header"}, listRemoteNames(user, arguments[1]), index)
	}

	require.NoError(t, os.Symlink("plt2", source+"/latest"))
	runPut(user, source, "/named")
	runPut(user, source+"/plt1", "/named/latest/")
	user.MustRun("stat", "/named/plt2/plt1/Header")
}

func testPutSelection(t *testing.T, user harness.User, _ *client.Client) {
	source := t.TempDir()
	for _, name := range []string{"a/plots/1.h5", "a/plots/1.tmp", "a/logs/out", "b/out", "log"} {
		harness.WriteRandomFile(t, source+"/"+name, 10)
	}
	arguments := []string{source + "/a", source + "/b/", source + "/log", "/several", "--exclude", "*.tmp", "--exclude", "logs/"}
	require.Contains(t, user.MustRun(append([]string{"put", "--dry-run"}, arguments...)...).Stdout, "1.h5 as /several/a/plots/1.h5\n")
	user.Run("stat", "/several").RequireExitCode(3)
	require.EqualValues(t, 3, runPut(user, arguments...).Files)
	require.Equal(t, []string{"a/", "a/plots/", "a/plots/1.h5", "log", "out"}, listRemoteNames(user, "/several"))
	require.Equal(t, client.PutResult{Files: 3, Bytes: 30}, runPut(user, append(arguments, "--checksum")...))
	require.Zero(t, runPut(user, append(arguments, "--dry-run")...))

	runPut(user, source+"/a", source+"/log", "/parent/named")
	require.Contains(t, user.MustRun("ls", "-l", "/parent").Stdout, "drwxr-xr-x")

	runPut(user, source, "/included", "--include", "*.h5")
	require.Equal(t, []string{"a/", "a/plots/", "a/plots/1.h5"}, listRemoteNames(user, "/included"))
	user.Run("put", source, "/refused", "--include", "*.hdf").RequireExitCode(3)
	require.Contains(t, user.Run("put", source+"/a/logs/out", source+"/b/out", "/refused").RequireExitCode(2).Stderr, "would both be saved")
	user.Run("put", source+"/log", "-", "/refused").RequireExitCode(2)
	user.Run("stat", "/refused").RequireExitCode(3)
}

func testPutStreamUmask(t *testing.T, user harness.User, _ *client.Client) {
	user.Command("put", "-", "/umask/file").WithShellPrelude("umask 077").WithStdin(strings.NewReader("private")).Run().RequireExitCode(0)
	require.Contains(t, user.MustRun("ls", "-l", "/umask/file").Stdout, "-rw-------")
}
