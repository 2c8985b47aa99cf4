package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestNamespace(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	t.Run("move and purge a tree of several batches", func(t *testing.T) { testMoveAndRemoveTree(t, cluster) })
	t.Run("conditional puts through every manager", func(t *testing.T) { testConditionalIncrements(t, cluster) })
}

func testMoveAndRemoveTree(t *testing.T, cluster *harness.Cluster) {
	const fileCount = catalog.BatchLimit + 10
	user, source := cluster.ForTest(t), t.TempDir()
	for index := range fileCount {
		harness.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(index%7), fmt.Sprint(index)), 10)
	}
	user.MustRun("put", source, "/old")
	user.MustRun("mv", "/old", "/archive/new")

	other := cluster.AdminAt(cluster.Sites()[1]).ForTest(t)
	other.Run("ls", "/old").RequireExitCode(3)
	require.Equal(t, client.Usage{Files: fileCount, Directories: 7, Bytes: 10 * fileCount}, harness.DecodeLastLine[client.Usage](other.MustRun("du", "--json", "/archive/new")))
	require.Equal(t, string(sampledata.GenerateBytes("8", 10)), other.MustRun("cat", "/archive/new/1/8").Stdout)

	other.Run("rm", "/archive").RequireExitCode(1)
	other.MustRun("rm", "-r", "--purge", "/archive")
	c := cluster.NewClient(cluster.Sites()[0])
	harness.WaitUntil(t, "every allocation is freed", func() bool {
		depots, err := c.ListDepots(t.Context())
		require.NoError(t, err)
		status, err := c.GetStatus(t.Context())
		require.NoError(t, err)
		allocationCount := status.Allocations
		for _, depot := range depots {
			allocationCount += depot.Allocations
		}
		return allocationCount == 0
	})
}

// testConditionalIncrements would lose an increment if two puts replaced the same version.
func testConditionalIncrements(t *testing.T, cluster *harness.Cluster) {
	const incrementsPerSite = 10
	user := cluster.ForTest(t)
	user.Command("put", "-", "/counter").WithStdin(strings.NewReader("")).Run().RequireExitCode(0)
	var group errgroup.Group
	for _, site := range cluster.Sites() {
		c := cluster.NewClient(site)
		group.Go(func() error {
			for remaining := incrementsPerSite; remaining > 0; {
				if incremented, err := incrementCounter(t, c); err != nil {
					return err
				} else if incremented {
					remaining--
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, user.MustRun("cat", "/counter").Stdout, incrementsPerSite*len(cluster.Sites()))
}

// incrementCounter replaces /counter by a file that is one byte longer, unless it changes meanwhile.
func incrementCounter(t *testing.T, c *client.Client) (incremented bool, err error) {
	entry, err := c.Stat(t.Context(), "/counter")
	if err != nil {
		return false, err
	}
	var options client.PutStreamOptions
	options.IfVersion = &entry.Version
	_, err = c.PutStream(t.Context(), bytes.NewReader(make([]byte, entry.Size+1)), "/counter", options)
	if errors.Is(err, client.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}

// The other two managers are a quorum, and have not yet noticed the failure.
func TestPutRightAfterAManagerFailsLeavesNoUnsavedFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{})
	cluster.Kill(cluster.Managers()[2])
	cluster.Command("put", "--timeout", "10s", "-", "/file").WithStdin(strings.NewReader("data")).Run().RequireExitCode(4)
	cluster.Run("stat", "/file").RequireExitCode(3)
}
