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

// interruptRestoreOfFourFiles leaves the oldest directory of /parent/run half restored, and the newest file in the trash.
func interruptRestoreOfFourFiles(t *testing.T) harness.User {
	admin := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User
	user := logInNewUser(t, admin, "rosa")
	putText(user, "/parent/run/old/small", "1").RequireExitCode(0)
	largePaths := []string{"/parent/run/old/large", "/parent/run/new/a", "/parent/run/new/b"}
	putText(user, "/parent/run/old/earlier", "of an earlier removal").RequireExitCode(0)
	for index, path := range largePaths {
		putText(user, path, "more than the quota").RequireExitCode(0)
		if index == 0 {
			user.MustRun("rm", "/parent/run/old/earlier")
		}
	}
	user.MustRun(append([]string{"rm", "/parent/run/old/small"}, largePaths...)...)
	admin.MustRun("user", "quota", "rosa", "5")
	user.Run("trash", "restore", "/parent/run").RequireExitCode(4)
	admin.MustRun("user", "quota", "rosa", "unlimited")
	require.Equal(t, 1, countRemoteFiles(user, "/parent/run"))
	return user
}

func TestRestoreOfASubdirectoryContinuesAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)

	user.MustRun("trash", "restore", "/parent/run/new")
	user.MustRun("trash", "restore", "/parent/run")

	require.Equal(t, 4, countRemoteFiles(user, "/parent/run"))
	user.MustRun("get", "/parent/run", t.TempDir())
}

func TestRestoreOfTheRestToASubdirectoryFails(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)

	result := user.Run("trash", "restore", "/parent/run", "/parent/run/run")

	require.Contains(t, result.RequireExitCode(1).Stderr, "restored only a part")
}

func TestRestoreOfASubdirectoryFailsIfItsRestoredPartWasMoved(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)
	user.MustRun("mv", "/parent/run", "/aside")

	user.Run("trash", "restore", "/parent/run/old").RequireExitCode(1)

	require.Equal(t, 1, countRemoteFiles(user, "/parent/run/old"))
	user.Run("get", "/parent/run/old", t.TempDir()).RequireExitCode(6)
}

func TestRestoreOfTheParentFinishesAnInterruptedRestore(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)

	user.MustRun("trash", "restore", "/parent")

	require.Equal(t, 4, countRemoteFiles(user, "/parent"))
	user.MustRun("get", "/parent", t.TempDir())
}

func TestRestoreOfTheRestElsewhereFailsAfterARestoreOfASubdirectory(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)
	user.MustRun("trash", "restore", "/parent/run/new")

	user.Run("trash", "restore", "/parent/run", "/other").RequireExitCode(1)

	require.Equal(t, 1, countRemoteFiles(user, "/other"))
	user.Run("get", "/other", t.TempDir()).RequireExitCode(6)
	user.Run("get", "/parent/run", t.TempDir()).RequireExitCode(6)
}

func TestRestoreOfTheRestFailsIfTheRestoredPartWasPurged(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)
	user.MustRun("rm", "-r", "--purge", "/parent/run")

	user.Run("trash", "restore", "/parent/run").RequireExitCode(1)

	require.Equal(t, 3, countRemoteFiles(user, "/parent/run"))
	user.Run("get", "/parent/run", t.TempDir()).RequireExitCode(6)
}

func TestRestoreContinuesInAMovedDestination(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)
	user.MustRun("mv", "/parent/run", "/aside")

	user.MustRun("trash", "restore", "/parent/run", "/aside")

	require.Equal(t, 4, countRemoteFiles(user, "/aside"))
	user.MustRun("get", "/aside", t.TempDir())
}

// The subdirectory's own newest file is older than the removal of "earlier".
func TestRestoresOfAllPartsFinishTheTreeWithoutAnEarlierRemoval(t *testing.T) {
	t.Parallel()
	user := interruptRestoreOfFourFiles(t)

	user.MustRun("trash", "restore", "/parent/run/new/a")
	user.MustRun("trash", "restore", "/parent/run/new/b")
	user.Run("get", "/parent/run", t.TempDir()).RequireExitCode(6)
	user.MustRun("trash", "restore", "/parent/run/old")

	require.Equal(t, 4, countRemoteFiles(user, "/parent/run"))
	user.MustRun("get", "/parent/run", t.TempDir())
}
