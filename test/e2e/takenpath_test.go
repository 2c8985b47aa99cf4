package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func testSymlinkAtTakenPrivatePath(t *testing.T, f treesFixture) {
	source, links := writeSmallTree(t, 1), t.TempDir()
	f.mira.MustRun("put", source, "/taken")
	f.mira.MustRun("chmod", "700", "/taken")
	f.mira.MustRun("mv", "/taken", "/taken-archive")
	f.omar.MustRun("put", source, "/taken-target")
	f.omar.MustRun("chmod", "777", "/taken-target")
	require.NoError(t, os.Chmod(links, 0o755))
	for _, name := range []string{"0", "new"} { // the former directory had a subdirectory 0
		require.NoError(t, os.Symlink("/taken-target", links+"/"+name))
	}
	require.Contains(t, f.omar.Run("put", links, "/taken").RequireExitCode(1).Stderr, "trash release")
	require.Contains(t, f.omar.Run("trash", "release", "/taken").RequireExitCode(1).Stderr, "reserved for another user")
	require.Contains(t, f.mira.MustRun("trash", "release", "/taken").Stdout, "Released 1 path")
	f.omar.MustRun("put", links, "/taken")
	for _, arguments := range [][]string{
		{"put", source, "/taken/0"}, {"put", source + "/0/0", "/taken/new/file"}, {"put", source + "/0/0", "/taken/new"},
		{"put", source + "/0/0", "/taken/new/0/../file"}, {"put", "-", "/taken/new/file"}, {"mv", "/taken-archive/0/0", "/taken/new/file"},
	} {
		require.Contains(t, f.mira.Run(arguments...).RequireExitCode(1).Stderr, "refusing to save through", arguments)
	}
	require.Equal(t, "0/\n0/0\n", f.mira.MustRun("ls", "-r", "/taken-target").Stdout)
	f.mira.MustRun("cat", "/taken/new/0/0")
	f.mira.MustRun("get", "/taken", t.TempDir())
	f.omar.MustRun("put", source+"/0/0", "/taken/new/file")
}

func testRestoreBesidePrivateData(t *testing.T, f treesFixture) {
	source := writeSmallTree(t, 1)
	f.mira.MustRun("put", source, "/reused")
	f.mira.MustRun("rm", "-r", "/reused")
	f.mira.MustRun("put", source, "/reused")
	f.mira.MustRun("chmod", "777", "/reused")
	f.omar.MustRun("put", source, "/reused/private")
	f.omar.MustRun("chmod", "700", "/reused/private")
	f.mira.MustRun("rm", "/reused/0/0")
	require.Contains(t, f.mira.Run("trash", "restore", "/reused").Stderr, "exists; move it away")
}
