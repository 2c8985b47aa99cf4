package e2e

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// A busy machine can only make a transfer slower, so these tests check the upper bound of a rate. Tests on a fake clock check the lower one.
func TestRateLimitsOfClientAndDepot(t *testing.T) {
	t.Parallel()
	const fileSize, shortestTime = 3e6, 2500 * time.Millisecond // at 1 MB/s, less one burst
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	user, directory := cluster.AdminAt(cluster.Sites()[0]), t.TempDir()
	source := filepath.Join(directory, "source")
	data := harness.WriteRandomFile(t, source, fileSize)
	runSlowly := func(arguments ...string) harness.Result {
		startedAt := time.Now()
		result := user.MustRun(arguments...)
		require.Greater(t, time.Since(startedAt), shortestTime, "%v", arguments)
		return result
	}
	require.Regexp(t, `by site: site-01 .*/s, site-02 .*/s, site-03 .*/s`, runSlowly("put", source, "/a", "--bwlimit", "1MB", "--verbose").Stderr)
	runSlowly("get", "/a", filepath.Join(directory, "a"), "--bwlimit", "1MB")
	harness.RequireFileContent(t, filepath.Join(directory, "a"), data)

	depot := cluster.Depots()[0]
	cluster.Stop(depot)
	config, err := depot.Directory.LoadConfig()
	require.NoError(t, err)
	config.MaxRate = 1e6
	require.NoError(t, depot.Directory.SaveConfig(config))
	cluster.Start(depot)
	cluster.WaitUntilReady()
	runSlowly("put", source, "/b")

	cluster.Stop(depot)
	runDepot := func(rate string) harness.Result {
		return user.Command("depot", "run", "--dir", string(depot.Directory), "--stop-on-eof", "--bwlimit", rate).WithStdin(bytes.NewReader(nil)).Run()
	}
	require.Contains(t, runDepot("5kB").RequireExitCode(2).Stderr, "expected at least 1MB")
	runDepot("0").RequireExitCode(0)
	config, err = depot.Directory.LoadConfig()
	require.NoError(t, err)
	require.Zero(t, config.MaxRate)
}

func TestCommandsSayThatTheyWaitForAManager(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3})
	user, source := cluster.AdminAt(cluster.Sites()[0]), filepath.Join(t.TempDir(), "source")
	harness.WriteRandomFile(t, source, 10)
	cluster.Kill(cluster.Managers()...)
	var commands []*harness.Command
	for _, arguments := range [][]string{{"ls", "/"}, {"stat", "/a"}, {"put", source, "/a"}, {"get", "/a", t.TempDir()}, {"whoami"}} {
		commands = append(commands, user.Command(append(arguments, "--timeout", "4s")...).Start())
	}
	for _, command := range commands {
		require.Contains(t, command.Wait().Stderr, "Waiting for a manager: ", "%v", command.Args)
	}
}
