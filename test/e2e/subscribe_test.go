package e2e

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// subscriber is one subscription, whose processes append to the same two logs.
type subscriber struct {
	t                            *testing.T
	user                         harness.User
	localDirectory, logDirectory string
	arguments                    []string
	command                      *harness.Command
}

func startSubscriber(t *testing.T, user harness.User, remotePath string, flags ...string) *subscriber {
	s := &subscriber{t: t, user: user, localDirectory: t.TempDir() + "/local", logDirectory: t.TempDir()}
	s.arguments = append([]string{"subscribe", "--json", remotePath, s.localDirectory}, flags...)
	s.startProcess()
	t.Cleanup(func() {
		_ = s.command.Cmd.Wait() // the end of the test has killed it
		t.Logf("outputs: %q\nnotices: %s", s.listDelivered(), s.readLog("stderr"))
	})
	waitForFile(t, s.localDirectory+"/.depotfs-subscription/position.json")
	return s
}

func (s *subscriber) startProcess() {
	openLog := func(name string) io.Writer {
		log, err := os.OpenFile(s.logDirectory+"/"+name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		require.NoError(s.t, err)
		s.t.Cleanup(func() { log.Close() })
		return log
	}
	s.command = s.user.Command(s.arguments...)
	s.command.Stdout, s.command.Stderr = openLog("stdout"), openLog("stderr")
	s.command.Start()
}

func (s *subscriber) stopProcess(signal syscall.Signal) harness.Result {
	require.NoError(s.t, s.command.Process.Signal(signal))
	return s.command.Wait()
}

func (s *subscriber) readLog(name string) string {
	content, _ := os.ReadFile(s.logDirectory + "/" + name)
	return string(content)
}

func (s *subscriber) listDelivered() (names []string) {
	for line := range strings.Lines(s.readLog("stdout")) {
		var event struct{ Event, Path string }
		if json.Unmarshal([]byte(line), &event) == nil && event.Event == "delivered" {
			names = append(names, strings.TrimPrefix(event.Path, s.localDirectory+"/"))
		}
	}
	return names
}

// requireDelivered waits for as many announcements as expected has, counting those of earlier processes.
func (s *subscriber) requireDelivered(expected ...string) {
	s.t.Helper()
	harness.WaitUntil(s.t, fmt.Sprintf("%q are delivered", expected), func() bool { return len(s.listDelivered()) >= len(expected) })
	require.ElementsMatch(s.t, expected, s.listDelivered())
}

func (s *subscriber) waitForNotice(expression string) {
	harness.WaitUntil(s.t, "a notice matches "+expression, func() bool { return regexp.MustCompile(expression).MatchString(s.readLog("stderr")) })
}

func (s *subscriber) countMatches(glob string) int {
	matches, _ := filepath.Glob(s.localDirectory + "/" + glob)
	return len(matches)
}

func TestSubscribe(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{Sites: 4})
	t.Run("healthy", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T, harness.User){
			"files":         testSubscriptionToFiles,
			"directories":   testSubscriptionToDirectories,
			"dead upload":   testSubscriptionOutlastsDeadUpload,
			"omissions":     testSubscriptionReportsOmissions,
			"exec":          testProgramRunsAtLeastOnce,
			"replaced":      testProgramGetsOutputsOfAReplacedRun,
			"follower":      testFollowerRepeatsRename,
			"below a watch": testFollowerBelowAWatchWaitsForIt,
			"orphan":        testInterruptedProgramEndsBeforeItsRepetition,
			"watched run":   testSubscriptionToWatchedRun,
			"kept version":  testKeptVersionIsNoNewOutput,
			"refusals":      testSubscriptionRefusals,
			"guide":         testSubscriptionRecipe,
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, cluster.ForTest(t))
			})
		}
	})
	t.Run("kills", func(t *testing.T) { testSubscriptionsOutlastKills(t, cluster.GetCluster(t)) })
}

func testSubscriptionToFiles(t *testing.T, user harness.User) {
	putText(user, "/files/old", "old").RequireExitCode(0)
	s := startSubscriber(t, user, "/files", "--from-now", "--exclude", "*.tmp")
	for _, name := range []string{"a.tmp", ".depotfs-subscription/position.json", "sub/deleted", "log"} {
		putText(user, "/files/"+name, "first").RequireExitCode(0)
	}
	s.requireDelivered("sub/deleted", "log")
	require.NoError(t, os.RemoveAll(s.localDirectory+"/sub"))
	putText(user, "/files/sub/next", "first").RequireExitCode(0)
	s.requireDelivered("sub/deleted", "log", "sub/next")
	s.stopProcess(syscall.SIGTERM).RequireExitCode(0)

	user.MustRun("chmod", "-R", "g+w", "/files")
	putText(user, "/files/log", "second").RequireExitCode(0)
	s.startProcess()
	s.requireDelivered("sub/deleted", "log", "sub/next", "log")
	harness.RequireFileContent(t, s.localDirectory+"/log", []byte("second"))
	user.MustRun("mv", "/files/sub", "/files/moved")
	s.requireDelivered("sub/deleted", "log", "sub/next", "log", "moved/next")
	s.stopProcess(syscall.SIGTERM).RequireExitCode(0)
	require.Equal(t, 1, s.countMatches("[sm]*/*"))
	require.Empty(t, s.readLog("stderr"))
}

func testSubscriptionToDirectories(t *testing.T, user harness.User) {
	s, source := startSubscriber(t, user, "/directories", "--include", "plt*"), writeSmallTree(t, 6)
	output := s.localDirectory + "/run/plt0"
	user.MustRun("put", source, "/directories/run/plt0")
	s.requireDelivered("run/plt0")
	require.NoError(t, sampledata.Compare(source, output))

	harness.WriteRandomFile(t, output+"/analysis", 5)
	harness.WriteRandomFile(t, source+"/1/added", 100)
	unchanged, err := os.Stat(output + "/0/0")
	require.NoError(t, errors.Join(err, os.Remove(source+"/2/2")))
	user.MustRun("rm", "/directories/run/plt0/2/2")
	user.MustRun("put", source, "/directories/run/plt0")
	s.requireDelivered("run/plt0", "run/plt0")
	require.NoError(t, sampledata.Compare(source, output))
	require.Equal(t, 1, s.countMatches("run/plt0.~*~/analysis"))
	kept, err := os.Stat(output + "/0/0")
	require.NoError(t, err)
	require.True(t, os.SameFile(unchanged, kept), "an unchanged file is not downloaded again")

	require.NoError(t, os.RemoveAll(s.localDirectory+"/run"))
	harness.WriteRandomFile(t, source+"/1/added", 200)
	user.MustRun("put", source, "/directories/run/plt0")
	s.requireDelivered("run/plt0", "run/plt0", "run/plt0")
	require.NoError(t, sampledata.Compare(source, output))

	replacement := writeSmallTree(t, 1)
	user.MustRun("rm", "-r", "/directories/run/plt0")
	user.MustRun("put", replacement, "/directories/run/plt0")
	s.requireDelivered("run/plt0", "run/plt0", "run/plt0", "run/plt0")
	require.NoError(t, sampledata.CompareContents(replacement, output))
	require.Equal(t, 1, s.countMatches("run/plt0.~*~/1/added"))

	user.MustRun("rm", "-r", "/directories/run/plt0")
	putText(user, "/directories/run/plt0", "a file").RequireExitCode(0)
	s.requireDelivered(slices.Repeat([]string{"run/plt0"}, 5)...)
	harness.RequireFileContent(t, output, []byte("a file"))
	require.Equal(t, 1, s.countMatches("run/plt0.~*~/0/0"))
}

func testSubscriptionOutlastsDeadUpload(t *testing.T, user harness.User) {
	s, source := startSubscriber(t, user, "/dead", "--include", "plt*", "--timeout", "5s"), t.TempDir()
	harness.WriteRandomFile(t, source+"/Header", 100)
	for index, output := range []string{"/dead/plt0.temp", "/dead/plt1"} {
		watch := user.Command("put", "--watch", "--min-age", "10ms", source, output).Start()
		harness.WaitUntil(t, output+" is prefetched", func() bool { return s.countMatches(".depotfs-*/Header") == index+1 })
		require.NoError(t, watch.Process.Kill())
		watch.Wait()
	}
	user.MustRun("put", source, "/dead/plt2")
	s.requireDelivered("plt2")
	require.Equal(t, 1, s.countMatches("plt*"))

	user.MustRun("rm", "-r", "/dead/plt1")
	s.waitForNotice(`"/dead/plt1" was moved, removed`)
	user.MustRun("mv", "/dead/plt0.temp", "/dead/plt0")
	harness.WriteRandomFile(t, source+"/data", 1<<20)
	user.MustRun("put", source, "/dead/plt0", "--watch", "--until-file", ".")
	s.requireDelivered("plt2", "plt0")
	require.NoError(t, sampledata.Compare(source, s.localDirectory+"/plt0"))
	require.Equal(t, 3, s.countMatches("*"), "two outputs and the state")
}

func testSubscriptionReportsOmissions(t *testing.T, user harness.User) {
	source := writeSmallTree(t, 1)
	require.NoError(t, os.Chmod(source, 0o700))
	user.MustRun("put", source, "/omissions/private")
	s := startSubscriber(t, logInNewUser(t, user, "omar"), "/omissions", "--quiet")
	s.waitForNotice(`"/omissions/private": permission denied`)
	s.stopProcess(syscall.SIGTERM).RequireExitCode(0)

	putText(user, "/omissions/removed", "text").RequireExitCode(0)
	user.MustRun("rm", "/omissions/removed")
	user.MustRun("chmod", "-R", "a+rX", "/omissions/private")
	s.startProcess()
	s.waitForNotice(`"/omissions/removed" was moved, removed`)
	s.requireDelivered("private/0/0")
}

func testProgramRunsAtLeastOnce(t *testing.T, user harness.User) {
	const name, script = "a $(b) \xff;", "#!/bin/sh\necho \"$# $1\"\n[ -e \"$0.resume\" ] && exit 3\nexec sleep 60\n"
	program := t.TempDir() + "/program"
	require.NoError(t, os.WriteFile(program, []byte(script), 0o755))
	putText(user, "/exec/"+name, "text").RequireExitCode(0)
	s := startSubscriber(t, user, "/exec", "--exec", program)
	s.waitForNotice("^1 ")
	putText(user, "/exec/later", "text").RequireExitCode(0)
	s.requireDelivered(strings.ToValidUTF8(name, "\ufffd"), "later")
	s.stopProcess(syscall.SIGTERM).RequireExitCode(0)

	require.NoError(t, os.WriteFile(program+".resume", nil, 0o644))
	s.startProcess()
	s.waitForNotice("later: exit status 3")
	require.Equal(t, 2, strings.Count(s.readLog("stderr"), "1 "+s.localDirectory+"/"+name+"\n"))
	require.Len(t, s.listDelivered(), 2)
	require.Contains(t, s.readLog("stdout"), base64.StdEncoding.EncodeToString([]byte(s.localDirectory+"/"+name)))
}

func testProgramGetsOutputsOfAReplacedRun(t *testing.T, user harness.User) {
	program := t.TempDir() + "/program"
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\nwhile [ -e \"$0.pause\" ]; do sleep 0.05; done\ncat \"$1\"\n"), 0o755))
	require.NoError(t, os.WriteFile(program+".pause", nil, 0o644))
	putText(user, "/replaced/run/output", "first run\n").RequireExitCode(0)
	s := startSubscriber(t, user, "/replaced", "--exec", program)
	s.requireDelivered("run/output")
	user.MustRun("rm", "-r", "/replaced/run")
	putText(user, "/replaced/run/output", "second run\n").RequireExitCode(0)
	s.waitForNotice("replaced or moved entry is now")
	require.NoError(t, os.Remove(program+".pause"))
	s.requireDelivered("run/output", "run/output")
	s.waitForNotice("first run")
	s.waitForNotice("second run")
}

func testSubscriptionRefusals(t *testing.T, user harness.User) {
	user.Run("subscribe", "/refusals", t.TempDir(), "--exec", "no-such-program").RequireExitCode(2)
	user.Run("subscribe", "/refusals", t.TempDir(), "--include", "[").RequireExitCode(2)
	s := startSubscriber(t, user, "/refusals")
	require.Contains(t, user.Run(s.arguments...).RequireExitCode(1).Stdout, "another subscription")
	s.stopProcess(syscall.SIGINT).RequireExitCode(0)
	require.Contains(t, user.Run("subscribe", "/other", s.localDirectory).RequireExitCode(2).Stderr, `subscribed to "/refusals"`)
	for content, expected := range map[string]string{`{"version": 3, "backlog": 1}`: "has version 3, expected 1 to 2", `{"version": 1`: "end of JSON"} {
		require.NoError(t, os.WriteFile(s.localDirectory+"/.depotfs-subscription/position.json", []byte(content), 0o600))
		require.Contains(t, user.Run("subscribe", "/refusals", s.localDirectory).RequireExitCode(1).Stderr, expected)
	}
}

func testSubscriptionRecipe(t *testing.T, user harness.User) {
	guide, err := os.ReadFile("../../docs/guide.md")
	require.NoError(t, err)
	recipe, depotfs := regexp.MustCompile(`## Subscribing\n(?s:.*?)\n((?:    .*\n)+)`).FindSubmatch(guide), user.Command()
	require.NotNil(t, recipe)
	shell := exec.CommandContext(t.Context(), "bash", "-e", "-c", strings.ReplaceAll(string(recipe[1]), "\n    ", "\n"))
	shell.Dir, shell.Env = t.TempDir(), append(depotfs.Environ(), "PATH="+filepath.Dir(depotfs.Path)+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() })
	user.MustRun("put", writeSmallTree(t, 3), "/runs/42/plt0001")
	harness.WaitUntil(t, "the output is analyzed and deleted", func() bool {
		sizes, _ := os.ReadFile(shell.Dir + "/sizes.txt")
		_, err := os.Stat(shell.Dir + "/runs/42/plt0001")
		return strings.Contains(string(sizes), "runs/42/plt0001") && err != nil
	})
}

func testSubscriptionsOutlastKills(t *testing.T, cluster *harness.Cluster) {
	user, source := cluster.ForTest(t), t.TempDir()
	subscribers := []*subscriber{
		startSubscriber(t, cluster.AdminAt("site-02").ForTest(t), "/kills", "--include", "plt*", "--timeout", "2s", "--bwlimit", "20MB"),
		startSubscriber(t, cluster.AdminAt("site-04").ForTest(t), "/kills", "--include", "plt*", "--timeout", "2s"),
	}
	var outputs []string
	saveOutput := func() {
		output := fmt.Sprint("plt", len(outputs))
		for index := range 4 {
			harness.WriteRandomFile(t, fmt.Sprintf("%s/%s/level%d/data", source, output, index), 1<<20)
		}
		user.MustRun("put", source, "/kills")
		outputs = append(outputs, output)
	}
	requireOnlyWholeOutputs := func(s *subscriber) {
		for _, output := range outputs {
			if s.countMatches(output) > 0 {
				require.NoError(t, sampledata.Compare(source+"/"+output, s.localDirectory+"/"+output))
			}
		}
	}
	for step := range 6 {
		if step == 3 {
			cluster.Kill(slices.DeleteFunc(slices.Concat(cluster.Depots(), cluster.Managers()), func(node localcluster.Node) bool { return node.Site != "site-04" })...)
		}
		saveOutput()
		subscribers[step%2].stopProcess(syscall.SIGKILL)
		requireOnlyWholeOutputs(subscribers[step%2])
		subscribers[step%2].startProcess()
	}
	cluster.Kill(cluster.Managers()...)
	subscribers[0].waitForNotice("Cannot follow")
	cluster.Start(cluster.Managers()...)
	saveOutput()
	for _, s := range subscribers {
		harness.WaitUntil(t, "every output is announced", func() bool {
			return slices.Equal(outputs, slices.Compact(slices.Sorted(slices.Values(s.listDelivered()))))
		})
		require.Equal(t, len(outputs), s.countMatches("plt*"))
		requireOnlyWholeOutputs(s)
		require.NotContains(t, s.readLog("stderr"), "removed")
	}
}

func testFollowerRepeatsRename(t *testing.T, user harness.User) {
	source, output := writeSmallTree(t, 1), t.TempDir()
	user.MustRun("put", source, "/renamed/plt0.temp")
	follower := user.Command("get", "--follow", "--linger", "1h", "/renamed", output).Start()
	waitForFile(t, output+"/plt0.temp/0/0")
	user.MustRun("mv", "/renamed/plt0.temp", "/renamed/plt0")
	waitForFile(t, output+"/plt0/0/0")
	require.NoDirExists(t, output+"/plt0.temp")
	require.NoError(t, follower.Process.Kill())
	follower.Wait()
}

// The writer fills each output under a temporary name for longer than --min-age, as AMReX does.
func testSubscriptionToWatchedRun(t *testing.T, user harness.User) {
	s, source, followed := startSubscriber(t, user, "/watched", "--include", "plt*"), t.TempDir(), t.TempDir()
	untilFile := t.TempDir() + "/done"
	watch := user.Command("put", "--watch", "--output", "rename:plt*", "--min-age", "100ms", "--until-file", untilFile, source, "/watched").Start()
	follower := user.Command("get", "--follow", "/watched", followed).Start()
	var outputs []string
	for _, output := range []string{"plt10", "plt20"} {
		harness.WriteRandomFile(t, source+"/"+output+".temp/Level_0/data", 1<<20)
		harness.WaitUntil(t, output+" is prefetched", func() bool {
			followerCopies, _ := filepath.Glob(followed + "/.depotfs-*/Level_0/data")
			return s.countMatches(".depotfs-*/Level_0/data") == 1 && len(followerCopies) == 1
		})
		require.NoDirExists(t, followed+"/"+output)
		harness.WriteRandomFile(t, source+"/"+output+".temp/Header", 100)
		require.NoError(t, os.Rename(source+"/"+output+".temp", source+"/"+output))
		outputs = append(outputs, output)
		s.requireDelivered(outputs...)
		require.NoError(t, sampledata.CompareContents(source+"/"+output, s.localDirectory+"/"+output))
		waitForFile(t, followed+"/"+output)
	}
	user.MustRun("chmod", "g+w", "/watched/plt10/Header")
	harness.WriteRandomFile(t, source+"/plt.log", 100)
	s.requireDelivered(append(outputs, "plt.log")...)
	require.Zero(t, s.countMatches(".depotfs-*.staging"), "a new mode stages no part of a delivered output")
	require.NoError(t, os.WriteFile(untilFile, []byte("0\n"), 0o644))
	watch.Wait().RequireExitCode(0)
	follower.Wait().RequireExitCode(0)
	require.NoError(t, sampledata.CompareContents(source, followed))
	require.Empty(t, s.readLog("stderr"))
}

func testKeptVersionIsNoNewOutput(t *testing.T, user harness.User) {
	s, source, followed := startSubscriber(t, user, "/kept"), t.TempDir(), t.TempDir()
	follower := user.Command("get", "--follow", "--linger", "1h", "/kept", followed).Start()
	var contents [][]byte
	for version := range 2 {
		contents = append(contents, harness.WriteRandomFile(t, source+"/chk/data", 100))
		harness.WriteRandomFile(t, fmt.Sprint(source, "/chk/", version), 1)
		user.MustRun("put", "--atomic", source+"/chk", "/kept/chk", "--remove-source")
		s.requireDelivered(slices.Repeat([]string{"chk"}, version+1)...)
		waitForFile(t, fmt.Sprint(followed, "/chk/", version))
	}
	putText(user, "/kept/last", "text").RequireExitCode(0)
	s.requireDelivered("chk", "chk", "last")
	waitForFile(t, followed+"/last")
	for _, localDirectory := range []string{s.localDirectory, followed} {
		harness.RequireFileContent(t, localDirectory+"/chk/data", contents[1])
		require.NoFileExists(t, localDirectory+"/chk/0")
	}
	keptPaths, _ := filepath.Glob(followed + "/.chk.~*~/data")
	require.Len(t, keptPaths, 1)
	harness.RequireFileContent(t, keptPaths[0], contents[0])
	require.NoError(t, follower.Process.Kill())
	follower.Wait()
}
