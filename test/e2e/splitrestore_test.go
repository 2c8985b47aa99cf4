package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRestoreOfTheRestOfARemoval(t *testing.T) {
	t.Parallel()
	admin, source := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User, writeSmallTree(t, 3)
	user := logInNewUser(t, admin, "rosa")
	interruptRestore := func(root string) {
		user.MustRun("put", source, root)
		user.MustRun("rm", root+"/0/0", root+"/1/1", root+"/2/2")
		admin.MustRun("user", "quota", "rosa", "15") // one of the files
		user.Run("trash", "restore", root).RequireExitCode(4)
		admin.MustRun("user", "quota", "rosa", "unlimited")
	}
	requirePartialRestore := func(root, destination string) {
		require.Contains(t, user.Run("trash", "restore", root, destination).RequireExitCode(1).Stderr, "restored only a part")
		require.Equal(t, 2, countRemoteFiles(user, destination))
		user.Run("get", destination, t.TempDir()).RequireExitCode(6)
	}

	interruptRestore("/moved")
	user.MustRun("mv", "/moved", "/aside")
	requirePartialRestore("/moved", "/moved")
	user.MustRun("rm", "-r", "/moved", "/aside")

	interruptRestore("/split")
	requirePartialRestore("/split", "/other")
	user.MustRun("rm", "-r", "/split", "/other")

	interruptRestore("/returned")
	user.MustRun("mv", "/returned", "/aside")
	user.MustRun("mv", "/aside", "/returned")
	user.MustRun("trash", "restore", "/returned")
	require.Equal(t, 3, countRemoteFiles(user, "/returned"))
	user.MustRun("rm", "-r", "/returned")

	interruptRestore("/continued")
	admin.MustRun("trash", "restore", "/continued")
	require.Equal(t, 3, countRemoteFiles(user, "/continued"))
	user.MustRun("rm", "-r", "/continued")

	interruptRestore("/accepted")
	user.MustRun("uploads", "abort", "/accepted")
	user.MustRun("trash", "restore", "/accepted")
	requireDownloadedContents(t, user, "/accepted", source)
}

func TestRestoreOfATreeIsRepeatedAfterANameConflict(t *testing.T) {
	t.Parallel()
	user := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User
	putText(user, "/run/a", "first").RequireExitCode(0)
	putText(user, "/run/b", "second").RequireExitCode(0)
	user.MustRun("rm", "/run/a", "/run/b")
	putText(user, "/run/b", "newer").RequireExitCode(0)
	require.Contains(t, user.Run("trash", "restore", "/run").RequireExitCode(1).Stderr, "move it away")

	user.MustRun("mv", "/run/b", "/newer")
	user.MustRun("trash", "restore", "/run")

	user.MustRun("get", "/run", t.TempDir())
	require.Equal(t, "second", user.MustRun("cat", "/run/b").Stdout)
}
