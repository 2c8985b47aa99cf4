package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// Each prepare function leaves some state with the release's program, and returns the check to run after the upgrade.
func TestStateOfEachReleaseOpensWhole(t *testing.T) {
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, r, "--max-lease=1h")
			checks := []func(){c.prepareSavedTree(), c.prepareInterruptedUpload(r)}
			if r.hasTrash {
				checks = append(checks, c.prepareTrash())
			}
			if r.hasWatches {
				checks = append(checks, c.prepareWatch(r, "killed", true))
			}
			if r.mayWatchDuringUpgrade {
				checks = append(checks, c.prepareWatch(r, "running", false))
			}
			if r.hasSubscriptions {
				checks = append(checks, c.prepareSubscription())
			}

			c.upgradeNodes(c.Managers()...)
			c.requireNoDamage()
			c.upgradeNodes(c.Depots()...)
			require.NoError(t, c.WaitUntilReady(t.Context()))
			for _, check := range checks {
				check()
			}
			c.requireNoDamage()
			require.Empty(t, c.MustRun("uploads", "ls", "--json").Stdout)
			harness.WaitUntil(t, "doctor finds no problem", func() bool { return c.Run("doctor").ExitCode == 0 })
		})
	}
}

func (c *cluster) prepareSavedTree() (check func()) {
	source := writeTree(c.t, filepath.Join(c.t.TempDir(), "saved"), 300, 20_000)
	harness.WriteRandomFile(c.t, source+"/large", 70<<20)
	harness.WriteRandomFile(c.t, source+"/empty", 0)
	require.NoError(c.t, os.Mkdir(source+"/private", 0o700))
	require.NoError(c.t, os.Symlink("large", source+"/link"))
	c.mustRunRelease("put", source, "/saved")
	exported := filepath.Join(c.t.TempDir(), "saved.exnode")
	c.mustRunRelease("export", "/saved", exported)
	return func() {
		expected := describeTree(c.t, source)
		c.requireRemoteTree("/saved", expected)
		c.MustRun("import", exported, "/imported")
		c.requireRemoteTree("/imported", expected)
		result := harness.DecodeLastLine[map[string]any](c.MustRun("put", source, "/saved", "--json"))
		require.EqualValues(c.t, 0, result["transferred_bytes"], "a repeated put sends saved files again")
	}
}

func (c *cluster) prepareInterruptedUpload(r release) (check func()) {
	source := writeTree(c.t, filepath.Join(c.t.TempDir(), "interrupted"), 20_000, 20_000)
	put := c.newReleaseCommand("put", source, "/interrupted").Start()
	harness.WaitUntil(c.t, "a file is saved", func() bool {
		return strings.Contains(c.newReleaseCommand("ls", "/interrupted/level").Run().Stdout, "data")
	})
	require.NoError(c.t, put.Process.Kill())
	put.RequireEndBySignal(syscall.SIGKILL)
	return func() {
		if r.hasTrash { // the first release did not mark unfinished trees
			c.Run("get", "/interrupted", c.t.TempDir()).RequireExitCode(6)
		}
		c.MustRun("put", source, "/interrupted")
		c.requireRemoteTree("/interrupted", describeTree(c.t, source))
	}
}

func (c *cluster) prepareTrash() (check func()) {
	source := writeTree(c.t, filepath.Join(c.t.TempDir(), "removed"), 20, 1<<20)
	c.mustRunRelease("put", source, "/removed")
	c.mustRunRelease("rm", "-r", "/removed")
	for _, content := range []string{"first", "second"} {
		c.newReleaseCommand("put", "-", "/overwritten").WithStdin(strings.NewReader(content)).Run().RequireExitCode(0)
	}
	return func() {
		c.MustRun("trash", "restore", "/removed")
		c.requireRemoteTree("/removed", describeTree(c.t, source))
		c.MustRun("trash", "restore", "/overwritten", "/rescued")
		require.Equal(c.t, "first", c.MustRun("cat", "/rescued").Stdout)
		require.Equal(c.t, "second", c.MustRun("cat", "/overwritten").Stdout)
	}
}

// prepareWatch saves outputs with a watch, and has a new watch finish the run.
func (c *cluster) prepareWatch(r release, name string, isKilled bool) (check func()) {
	scratch, remoteRoot, expected := c.t.TempDir(), "/"+name, map[string]string{}
	source, untilFile := scratch+"/run", scratch+"/done"
	require.NoError(c.t, os.Mkdir(source, 0o755))
	writeOutput := func(step int) {
		staging, output := c.t.TempDir(), fmt.Sprintf("plt%04d", step)
		writeTree(c.t, filepath.Join(staging, output), 5, 1<<20)
		maps.Copy(expected, describeTree(c.t, staging))
		require.NoError(c.t, os.Rename(filepath.Join(staging, output), filepath.Join(source, output)))
	}
	arguments := []string{"put", source, remoteRoot, "--watch", "--until-file", untilFile, "--min-age=1s"}
	if r.mayWatchDuringUpgrade {
		arguments = append(arguments, "--remove-source")
	}
	watch := c.newReleaseCommand(arguments...).Start()
	for step := range 4 {
		writeOutput(step)
		lastFile := fmt.Sprintf("%s/plt%04[2]d/level/plt%04[2]d-data-4", remoteRoot, step)
		harness.WaitUntil(c.t, lastFile+" is saved", func() bool { return c.newReleaseCommand("stat", lastFile).Run().ExitCode == 0 })
	}
	harness.WaitUntil(c.t, "a source is removed", func() bool {
		_, err := os.Stat(source + "/plt0000/level/plt0000-data-0")
		return err != nil || !r.mayWatchDuringUpgrade
	})
	if isKilled {
		require.NoError(c.t, watch.Process.Kill())
	}
	return func() {
		writeOutput(4)
		defer time.AfterFunc(harness.Timeout, func() { _ = watch.Process.Kill() }).Stop()
		if result := watch.Wait(); !isKilled {
			require.Contains(c.t, result.RequireExitCode(1).Stderr, "upgrade")
		}
		c.Run("get", remoteRoot, c.t.TempDir()).RequireExitCode(6)
		successor := c.Command(append(arguments, "--output", "rename:plt*")...).Start()
		writeOutput(5)
		require.NoError(c.t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
		successor.Wait().RequireExitCode(0)
		c.requireRemoteTree(remoteRoot, expected)
	}
}

func (c *cluster) prepareSubscription() (check func()) {
	local := c.t.TempDir()
	arguments := []string{"subscribe", "/subscribed", local, "--include", "plt*", "--json"}
	deliverOutput := func(newCommand func(...string) *harness.Command, name string) string {
		source := writeTree(c.t, filepath.Join(c.t.TempDir(), name), 5, 1<<20)
		newCommand("put", source, "/subscribed/"+name).Run().RequireExitCode(0)
		log, err := os.Create(filepath.Join(c.t.TempDir(), "log"))
		require.NoError(c.t, err)
		defer log.Close()
		subscribe := newCommand(arguments...)
		subscribe.Stdout = log
		subscribe.Start()
		var announcements []byte
		harness.WaitUntil(c.t, name+" is announced", func() bool {
			announcements, _ = os.ReadFile(log.Name())
			return strings.Contains(string(announcements), name)
		})
		require.NoError(c.t, subscribe.Process.Signal(syscall.SIGTERM))
		subscribe.Wait().RequireExitCode(0)
		require.Equal(c.t, describeTree(c.t, source), describeTree(c.t, filepath.Join(local, name)))
		return string(announcements)
	}
	deliverOutput(c.newReleaseCommand, "plt0001")
	require.NoError(c.t, os.RemoveAll(local+"/plt0001"))
	missed := writeTree(c.t, filepath.Join(c.t.TempDir(), "plt0002"), 5, 1<<20)
	c.mustRunRelease("put", missed, "/subscribed/plt0002")
	return func() {
		require.NotContains(c.t, deliverOutput(c.Command, "plt0003"), "plt0001")
		deliverOutput(c.Command, "plt0004")
		require.NoDirExists(c.t, local+"/plt0001")
		require.Equal(c.t, describeTree(c.t, missed), describeTree(c.t, local+"/plt0002"))
	}
}
