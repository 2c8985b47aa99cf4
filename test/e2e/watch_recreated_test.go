package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestOutputThatIsCreatedAgainIsPublishedWithItsNewMode(t *testing.T) {
	t.Parallel()
	user := harness.NewSharedCluster(t, localcluster.Options{Sites: 3}).ForTest(t)
	run, reader := newWatchedRun(t, user, "/recreated"), user.LogInNewUser("reader")
	output := run.source + "/plt1"
	require.NoError(t, os.Chmod(run.source, 0o755))
	require.NoError(t, os.Mkdir(output, 0o700))
	watch := run.startWatch("--output", "marker:plt#")
	run.writeAndStage("plt1/old")
	require.NoError(t, os.RemoveAll(output))
	require.NoError(t, os.Mkdir(output, 0o755))
	run.writeAndStage("plt1/new")
	destination := t.TempDir()
	reader.Run("get", "--partial", run.remotePath, destination)
	require.NoFileExists(t, destination+"/plt1/old")

	run.writeFile("plt1.done", "")
	run.endWatch(watch)
	require.Equal(t, "plt1/new", reader.MustRun("cat", "/recreated/plt1/new").Stdout)
	reader.Run("cat", "/recreated/plt1/old").RequireExitCode(3)
}
