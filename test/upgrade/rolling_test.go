package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// load has clients that each save a new tree and download it, over and over. No command may fail.
type load struct {
	c          *cluster
	clients    sync.WaitGroup
	isStopping atomic.Bool
	mutex      sync.Mutex
	savedTrees map[string]map[string]string
}

func (l *load) startClient(name string, newCommand func(...string) *harness.Command) {
	t, directory := l.c.t, l.c.t.TempDir()
	runCommand := func(arguments ...string) bool {
		result := newCommand(arguments...).Run()
		return assert.Zero(t, result.ExitCode, "%q: %s", arguments, result.Stderr)
	}
	l.clients.Go(func() {
		for index := 0; !l.isStopping.Load(); index++ {
			remotePath := fmt.Sprintf("/%s-%d", name, index)
			source := writeTree(t, filepath.Join(directory, remotePath), 1+index%20, 1<<20)
			expected := describeTree(t, source)
			if !runCommand("put", source, remotePath) || !assert.NoError(t, os.RemoveAll(source)) || !runCommand("get", remotePath, source) {
				return
			}
			assert.Equal(t, expected, describeTree(t, source), remotePath)
			assert.NoError(t, os.RemoveAll(source))
			l.mutex.Lock()
			l.savedTrees[remotePath] = expected
			l.mutex.Unlock()
			time.Sleep(500 * time.Millisecond) // bounds the disk space of the test
		}
	})
}

func (l *load) getSavedTrees() map[string]map[string]string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.savedTrees)
}

func (l *load) waitForTrees(count int) {
	count += len(l.getSavedTrees())
	harness.WaitUntil(l.c.t, "more trees are saved", func() bool { return len(l.getSavedTrees()) >= count || l.c.t.Failed() })
}

func (l *load) stopClients() {
	l.isStopping.Store(true)
	l.clients.Wait()
}

// The upgrade takes several leases, and a site is lost while depots of both releases must repair it.
func TestUpgradeUnderLoadLosesNothing(t *testing.T) {
	const maxLease = 30 * time.Second
	c := startCluster(t, releases[len(releases)-1], "--max-lease="+maxLease.String())
	l := &load{c: c, savedTrees: map[string]map[string]string{}}
	defer l.stopClients()
	l.startClient("release-a", c.newReleaseCommand)
	l.startClient("release-b", c.newReleaseCommand)
	l.waitForTrees(20)

	c.upgradeNodes(c.Managers()...)
	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Contains(t, c.newReleaseCommand("augment", "/release-a-0").Run().RequireExitCode(1).Stderr, "upgrade it")
	l.startClient("present-a", c.Command)
	l.startClient("present-b", c.Command)
	depots := c.Depots()
	lostDepots := depots[len(depots)-2:]
	for index, depot := range depots[:len(depots)-2] {
		if index == 3 {
			require.NoError(t, c.Kill(lostDepots...))
			harness.WaitUntil(t, "the lost site is repaired", func() bool { return c.Run("verify", "/").ExitCode == 0 })
		}
		l.waitForTrees(10)
		time.Sleep(maxLease / 3)
		c.upgradeNodes(depot)
	}
	l.waitForTrees(10)
	l.stopClients()

	c.requireNoDamage()
	savedTrees := l.getSavedTrees()
	for remotePath, expected := range savedTrees {
		c.requireRemoteTree(remotePath, expected)
	}
	t.Logf("%d trees were saved and downloaded during the upgrade", len(savedTrees))
}
