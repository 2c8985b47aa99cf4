package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

func testFollowerBelowAWatchWaitsForIt(t *testing.T, user harness.User) {
	source, output, untilFile := t.TempDir(), t.TempDir(), t.TempDir()+"/finished"
	harness.WriteRandomFile(t, source+"/plots/plt1", 100)
	harness.WriteRandomFile(t, source+"/chk1/data", 100)
	user.MustRun("put", source, "/chain", "--output", "rename:chk#")
	harness.WriteRandomFile(t, source+"/log", 100)
	watch := user.Command("put", "--watch", "--output", "rename:{plt,chk}#", "--min-age", "10ms", "--until-file", untilFile, source, "/chain").Start()
	harness.WaitUntil(t, "the watch has saved a file", func() bool { return user.Run("stat", "/chain/log").ExitCode == 0 })

	follower := user.Command("get", "--follow", "/chain/plots", output).Start()
	waitForFile(t, output+"/plt1")
	user.MustRun("get", "--follow", "/chain/chk1", t.TempDir()) // a published output does not wait
	expected := harness.WriteRandomFile(t, source+"/plots/plt2", 100)
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o600))
	watch.Wait().RequireExitCode(0)
	follower.Wait().RequireExitCode(0)
	harness.RequireFileContent(t, output+"/plt2", expected)
}
