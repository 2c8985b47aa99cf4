package s3

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testDeletionKeepsUnfinishedTree(t *testing.T, f fixture) {
	source, root := t.TempDir(), "/"+f.plain.bucket
	harness.WriteRandomFile(t, source+"/data", 1)
	finishWatch := f.cli.StartWatch(source, root+"/watched", root+"/watched/data")
	f.plain.mustSend("DELETE", "watched/data", "")
	finishWatch()
	f.cli.MustRun("rm", "-r", root+"/watched")

	partialSource := t.TempDir()
	harness.WriteRandomFile(t, partialSource+"/data", 1)
	f.cli.MustRun("put", "--partial", partialSource, root+"/partial")
	f.plain.mustSend("DELETE", "partial/data", "")
	f.plain.send("DELETE", "", "").requireError(409, "BucketNotEmpty")
	f.plain.requireKeys("", "partial/!UNFINISHED")
	f.cli.MustRun("trash", "restore", root+"/partial/data")
	f.cli.Run("get", root+"/partial", t.TempDir()).RequireExitCode(6)
}

func testDeletionKeepsOtherDirectories(t *testing.T, f fixture) {
	source, root := t.TempDir(), "/"+f.plain.bucket
	require.NoError(t, os.Mkdir(source+"/empty", 0o755))
	for _, directory := range []string{"foreign", "group", "own"} {
		harness.WriteRandomFile(t, source+"/"+directory+"/data", 1)
	}
	f.cli.MustRun("put", source, root)
	f.cli.LogInNewUser("colleague")
	f.cli.MustRun("group", "add", "team", "colleague")
	f.cli.MustRun("chmod", "-R", "755", root)
	f.cli.MustRun("chown", "colleague", root+"/foreign")
	f.cli.MustRun("chown", ":team", root+"/group")
	f.cli.MustRun("chmod", "775", root+"/group")
	for _, directory := range []string{"empty", "foreign", "group", "own"} {
		f.plain.mustSend("DELETE", directory+"/data", "")
	}
	f.plain.requireKeys("delimiter=/", "empty/", "foreign/", "group/")
	f.plain.mustSend("DELETE", "", "")
}
