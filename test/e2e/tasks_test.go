package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestTaskOutlivesItsClientAndTheLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 3, DepotsPerSite: 1})
	mira, omar := logInNewUser(t, cluster.User, "mira"), logInNewUser(t, cluster.User, "omar")
	const size = 64 << 20
	source := t.TempDir()
	harness.WriteRandomFile(t, filepath.Join(source, "file"), size)
	require.NoError(t, os.Chmod(source, 0o700))
	mira.MustRun("put", source, "/secret/run")
	mira.MustRun("trim", "/secret/run", "--site", "site-04")
	getSiteBytes := func() int64 {
		return harness.DecodeLastLine[client.SiteUsage](mira.MustRun("du", "--by-site", "--json", "/secret")).SiteBytes["site-04"]
	}
	require.Zero(t, getSiteBytes())
	require.Contains(t, omar.MustRun("du", "--by-site", "/secret").Stderr, "may not read")
	target := cluster.Depots()[3]
	restartTarget := func(maxRate units.Size) {
		cluster.Stop(target)
		config, err := target.Directory.LoadConfig()
		require.NoError(t, err)
		config.MaxRate = maxRate
		require.NoError(t, target.Directory.SaveConfig(config))
		cluster.Start(target)
		cluster.WaitUntilReady()
	}
	startAugment := func() string {
		result := mira.MustRun("augment", "/secret/run", "--site", "site-04", "--no-wait", "--json")
		return fmt.Sprint(harness.DecodeLastLine[struct{ Task uint64 }](result).Task)
	}
	restartTarget(1e6) // the copy then takes a minute

	cancelledID := startAugment()
	omar.Run("tasks", "cancel", cancelledID).RequireExitCode(1)
	mira.MustRun("tasks", "cancel", cancelledID)
	mira.Run("tasks", "wait", cancelledID).RequireExitCode(6)
	require.Contains(t, mira.MustRun("stat", "--json", "/secret/run/file").Stdout, `"target_replicas":3`)

	id := startAugment()
	cluster.Kill(target)
	harness.WaitUntil(t, "the task says why it waits", func() bool { return strings.Contains(mira.MustRun("tasks", "ls").Stdout, "is down") })
	require.Contains(t, omar.MustRun("status").Stdout, "1 open, with ")
	require.NotContains(t, omar.MustRun("tasks", "ls", "--all", "--json").Stdout, "secret")
	for _, manager := range cluster.Managers() {
		cluster.Kill(manager)
		cluster.Start(manager)
	}
	restartTarget(0)
	task := harness.DecodeLastLine[client.Task](mira.MustRun("tasks", "wait", id, "--json"))
	require.Equal(t, []any{"done", "/secret/run", int64(1), int64(size)}, []any{task.State, task.Path, task.Files, task.DoneBytes})
	require.EqualValues(t, size, getSiteBytes())
	mira.Run("tasks", "wait", "999999").RequireExitCode(3)
	mira.Run("tasks", "wait", "first").RequireExitCode(2)
}
