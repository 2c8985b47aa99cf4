package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func restartNodesInTurn(ctx context.Context, cluster *localcluster.Cluster) error {
	for _, node := range cluster.Nodes() {
		if err := cluster.Stop(node); err != nil {
			return err
		}
		if err := cluster.Start(ctx, node); err != nil {
			return err
		}
		if err := cluster.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func TestRollingRestartFailsNoTransfer(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 5}), t.TempDir()
	require.NoError(t, sampledata.Generate(source, sampledata.PlanRun(8<<20, 1), 1))

	restarting, finishRestarts := context.WithCancel(t.Context())
	var restarts errgroup.Group
	restarts.Go(func() error {
		defer finishRestarts()
		return restartNodesInTurn(restarting, cluster.Cluster)
	})
	defer func() { assert.NoError(t, restarts.Wait()) }()

	for round := 0; round == 0 || restarting.Err() == nil; round++ {
		remotePath, destination := fmt.Sprintf("/runs/%d", round), t.TempDir()
		// Each site's client starts at a different manager.
		runAtEverySite := func(buildArguments func(site string) []string) {
			var commands []*harness.Command
			for _, site := range cluster.Sites() {
				commands = append(commands, cluster.AdminAt(site).Command(buildArguments(string(site))...).Start())
			}
			for _, command := range commands {
				command.Wait().RequireExitCode(0)
			}
		}
		runAtEverySite(func(site string) []string { return []string{"put", source, remotePath + "/" + site} })
		runAtEverySite(func(site string) []string {
			return []string{"get", remotePath + "/" + site, filepath.Join(destination, site)}
		})
		for _, site := range cluster.Sites() {
			require.NoError(t, sampledata.Compare(source, filepath.Join(destination, string(site))))
		}
		cluster.MustRun("rm", "-r", remotePath)
		require.NoError(t, os.RemoveAll(destination))
	}
}
