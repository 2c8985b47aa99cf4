package e2e

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// processFixture is a cluster and a large local file.
type processFixture struct {
	cluster harness.SharedCluster
	source  string
	content []byte
}

func TestProcessManners(t *testing.T) {
	t.Parallel()
	f := processFixture{cluster: harness.NewSharedCluster(t, localcluster.Options{}), source: t.TempDir() + "/large"}
	f.content = harness.WriteRandomFile(t, f.source, 12<<20)
	for name, test := range map[string]func(*testing.T){
		"ending signals":          f.testEndingSignals,
		"closed pipe":             f.testClosedPipe,
		"nohup and suspension":    f.testNohupAndSuspension,
		"symlinked configuration": f.testSymlinkedConfiguration,
		"few descriptors":         f.testFewDescriptors,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (f processFixture) putSource(t *testing.T) (remotePath string) {
	remotePath = "/" + filepath.Base(t.Name())
	f.cluster.ForTest(t).MustRun("put", f.source, remotePath)
	return remotePath
}

// startBlockedOnOutput returns once the command has written one byte to a pipe that is not being read.
func startBlockedOnOutput(t *testing.T, command *harness.Command) (output io.ReadCloser) {
	command.Stdout = nil
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Start()
	_, err = io.ReadFull(output, make([]byte, 1))
	require.NoError(t, err)
	return output
}

func (f processFixture) testEndingSignals(t *testing.T) {
	user, remotePath := f.cluster.ForTest(t), f.putSource(t)
	commands := map[*harness.Command]syscall.Signal{}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT} {
		reader, writer := user.Command("cat", remotePath), user.Command("put", "-", "/interrupted-"+signal.String())
		reader.Dir, writer.Dir = t.TempDir(), t.TempDir() // for core files
		startBlockedOnOutput(t, reader)
		input, err := writer.StdinPipe()
		require.NoError(t, err)
		writer.Start()
		_, err = input.Write(f.content[:2<<20])
		require.NoError(t, err)
		commands[reader], commands[writer] = signal, signal
	}
	for command, signal := range commands {
		require.NoError(t, command.Process.Signal(signal))
	}
	for command, signal := range commands {
		require.NotContains(t, command.RequireEndBySignal(signal).Stderr, "goroutine")
		user.Run("cat", "/interrupted-"+signal.String()).RequireExitCode(3)
	}
}

func (f processFixture) testClosedPipe(t *testing.T) {
	command := f.cluster.ForTest(t).Command("cat", f.putSource(t))
	require.NoError(t, startBlockedOnOutput(t, command).Close())
	require.Empty(t, command.RequireEndBySignal(syscall.SIGPIPE).Stderr)
}

func (f processFixture) testNohupAndSuspension(t *testing.T) {
	const timeout = 5 * time.Second
	command := f.cluster.ForTest(t).Command("cat", f.putSource(t), "--timeout", timeout.String()).WithShellPrelude("trap '' HUP")
	output := startBlockedOnOutput(t, command)
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(timeout + time.Second)
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	command.Wait().RequireExitCode(0)
	require.True(t, string(f.content[1:]) == string(rest))
}

func (f processFixture) testSymlinkedConfiguration(t *testing.T) {
	token := strings.TrimSpace(f.cluster.ForTest(t).MustRun("user", "add", "linked", "--site", "site-01").Stdout)
	link, target := t.TempDir()+"/config.json", t.TempDir()+"/cluster.json"
	require.NoError(t, os.Symlink(target, link))
	user := harness.NewUser(t, link)
	user.MustRun("login", token)
	credentialsLink, credentials := filepath.Dir(target)+"/cluster.pem", t.TempDir()+"/key.pem"
	require.NoError(t, os.Rename(credentialsLink, credentials))
	require.NoError(t, os.Symlink(credentials, credentialsLink))
	original, err := os.ReadFile(credentials)
	require.NoError(t, err)

	user.MustRun("login")
	user.MustRun("ls", "/")
	renewed, err := os.ReadFile(credentials)
	require.NoError(t, err)
	require.NotEqual(t, original, renewed)
	for linkPath, expected := range map[string]string{link: target, credentialsLink: credentials} {
		actual, err := os.Readlink(linkPath)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func (f processFixture) testFewDescriptors(t *testing.T) {
	user, source, output := f.cluster.ForTest(t), t.TempDir(), t.TempDir()
	require.NoError(t, sampledata.Generate(source, sampledata.PlanUniform(400, 3000), 1))
	for _, arguments := range [][]string{
		{"put", source, "/whole"}, {"get", "/whole", output + "/whole"},
		{"put", source, "/split", "--extent-size", "2KiB"}, {"get", "/split", output + "/split"},
	} {
		user.Command(arguments...).WithShellPrelude("ulimit -n 64").Run().RequireExitCode(0)
	}
	require.NoError(t, sampledata.Compare(source, output+"/whole"))
	require.NoError(t, sampledata.Compare(source, output+"/split"))
}
