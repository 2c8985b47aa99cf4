package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// watchedRun is a local directory that "put --watch" saves at remotePath.
type watchedRun struct {
	t                             *testing.T
	user                          harness.User
	source, untilFile, remotePath string
	log                           *sharedLog // the standard error of its watches
}

// sharedLog can be read while a command writes it.
type sharedLog struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *sharedLog) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(data)
}

func (l *sharedLog) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

// runSubtests runs tests in parallel on one cluster.
func runSubtests(t *testing.T, options localcluster.Options, tests map[string]func(*testing.T, harness.User)) {
	cluster := harness.NewSharedCluster(t, options)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
}

func newWatchedRun(t *testing.T, user harness.User, remotePath string) watchedRun {
	return watchedRun{t: t, user: user, source: t.TempDir(), untilFile: t.TempDir() + "/DONE", remotePath: remotePath, log: &sharedLog{}}
}

// withNewScratch returns the same run as another job or host sees it.
func (r watchedRun) withNewScratch() watchedRun { return newWatchedRun(r.t, r.user, r.remotePath) }

// startWatch separates what was written before the attempt from what is written afterwards by more than a tick of any clock.
func (r watchedRun) startWatch(flags ...string) *harness.Command {
	const clockMargin = 50 * time.Millisecond
	arguments := []string{"put", r.source, r.remotePath, "--json", "--watch", "--min-age", "200ms", "--until-file", r.untilFile}
	watch := r.user.Command(append(arguments, flags...)...)
	watch.Stderr = io.MultiWriter(watch.Stderr, r.log)
	time.Sleep(clockMargin)
	return watch.Start()
}

func (r watchedRun) writeStatus(status string) {
	require.NoError(r.t, os.WriteFile(r.untilFile, []byte(status+"\n"), 0o644))
}

func (r watchedRun) endWatch(watch *harness.Command) client.PutResult {
	r.t.Helper()
	if status, _ := os.ReadFile(r.untilFile); string(status) != "0\n" { // another watch would fail if it saw the file truncated
		r.writeStatus("0")
	}
	return harness.DecodeLastLine[client.PutResult](watch.Wait().RequireExitCode(0))
}

func (r watchedRun) waitForMessage(text string) {
	r.t.Helper()
	harness.WaitUntil(r.t, "the watch says "+text, func() bool { return strings.Contains(r.log.String(), text) })
}

func (r watchedRun) waitUntilSaved(name string, expected []byte) {
	r.t.Helper()
	harness.WaitUntil(r.t, name+" is saved", func() bool {
		return r.user.Run("cat", r.remotePath+"/"+name, "--length", fmt.Sprint(len(expected)+1)).Stdout == string(expected) &&
			r.user.Run("stat", r.remotePath+"/"+name).ExitCode == 0
	})
}

// writeAndStage is writeAndWait for the files of outputs that are not complete.
func (r watchedRun) writeAndStage(names ...string) {
	r.t.Helper()
	for _, name := range names {
		message := "saved " + r.source + "/" + name + " as "
		earlierCount := strings.Count(r.log.String(), message)
		r.writeFile(name, name)
		harness.WaitUntil(r.t, name+" is staged", func() bool { return strings.Count(r.log.String(), message) > earlierCount })
	}
}

// renameIntoPlace writes a version of output as writeVersion does, under its temporary name.
func (r watchedRun) renameIntoPlace(output, names, content string) map[string]string {
	files := r.writeVersion(output+".temp", names, content)
	require.NoError(r.t, os.RemoveAll(r.source+"/"+output))
	r.renameEntry(output+".temp", output)
	return files
}

// waitUntilPublished returns once a download of the directory output succeeds with exactly the expected files.
func (r watchedRun) waitUntilPublished(output string, expected map[string]string) {
	r.t.Helper()
	harness.WaitUntil(r.t, output+" is published", func() bool {
		destination := r.t.TempDir()
		return r.user.Run("get", r.remotePath+"/"+output, destination).ExitCode == 0 && maps.Equal(expected, readFiles(r.t, destination))
	})
}

// requireWhole fails the test unless a download of the directory succeeds with exactly the expected files.
func (r watchedRun) requireWhole(directory string, expected map[string]string) {
	r.t.Helper()
	destination := r.t.TempDir()
	r.user.MustRun("get", r.remotePath+"/"+directory, destination)
	require.Equal(r.t, expected, readFiles(r.t, destination))
}

// waitUntilRemoved also waits for the hidden names of a removal.
func (r watchedRun) waitUntilRemoved(name string) {
	r.t.Helper()
	harness.WaitUntil(r.t, name+" is removed", func() bool {
		matches, err := filepath.Glob(filepath.Dir(r.source+"/"+name) + "/*" + filepath.Base(name))
		return err == nil && len(matches) == 0
	})
}

// waitForScan returns once the watch has seen all earlier changes. It leaves a file that no pattern of an output matches.
func (r watchedRun) waitForScan() {
	name, content := "note-"+filepath.Base(r.source), time.Now().String()
	r.writeFile(name, content)
	r.waitUntilSaved(name, []byte(content))
}

// readFiles returns the content of each regular file below directory, by relative path.
func readFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			contents[strings.TrimPrefix(path, directory+"/")] = string(content)
		}
		return err
	}))
	return contents
}

func (r watchedRun) writeFile(name, content string) {
	r.t.Helper()
	require.NoError(r.t, os.MkdirAll(filepath.Dir(r.source+"/"+name), 0o755))
	require.NoError(r.t, os.WriteFile(r.source+"/"+name, []byte(content), 0o644))
}

// writeAndWait writes each file with its name as its content, once the one before is saved and thus older than the minimum age.
func (r watchedRun) writeAndWait(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.writeFile(name, name)
		r.waitUntilSaved(name, []byte(name))
	}
}

// writeVersion gives the files of a directory one content, and returns them by name. names is separated by spaces.
func (r watchedRun) writeVersion(directory, names, content string) map[string]string {
	files := map[string]string{}
	for name := range strings.FieldsSeq(names) {
		r.writeFile(directory+"/"+name, content)
		files[name] = content
	}
	return files
}

func (r watchedRun) requireLocalNames(expected ...string) {
	r.t.Helper()
	require.ElementsMatch(r.t, expected, slices.Collect(maps.Keys(readFiles(r.t, r.source))))
}

func (r watchedRun) runGet(name string) harness.Result {
	return r.user.Run("get", r.remotePath+"/"+name, r.t.TempDir())
}

func killCommand(t *testing.T, command *harness.Command) {
	require.NoError(t, command.Process.Kill())
	command.Wait()
}

func (r watchedRun) crashJob(watch *harness.Command) {
	r.t.Helper()
	require.NoError(r.t, os.WriteFile(r.untilFile, []byte("139\n"), 0o644))
	watch.Wait().RequireExitCode(1)
	require.NoError(r.t, os.Remove(r.untilFile))
}

func (r watchedRun) renameEntry(oldName, newName string) {
	r.t.Helper()
	require.NoError(r.t, os.Rename(r.source+"/"+oldName, r.source+"/"+newName))
}

func (r watchedRun) deleteEntries(names ...string) {
	r.t.Helper()
	for _, name := range names {
		require.NoError(r.t, os.RemoveAll(r.source+"/"+name))
	}
}

func (r watchedRun) exchangeEntries(first, second string) {
	r.renameEntry(first, "exchanging")
	r.renameEntry(second, first)
	r.renameEntry("exchanging", second)
}

func (r watchedRun) requireExitCodes(expectedByName map[string]int) {
	r.t.Helper()
	for name, expected := range expectedByName {
		require.Equal(r.t, expected, r.runGet(name).ExitCode, "get of %q", name)
	}
}

func (r watchedRun) suspendUntilInterrupted(watch *harness.Command) {
	require.NoError(r.t, watch.Process.Signal(syscall.SIGSTOP))
	harness.WaitUntil(r.t, "the upload is interrupted", func() bool {
		return strings.Contains(r.user.MustRun("uploads", "ls", r.remotePath).Stdout, "interrupted")
	})
}

// changeWithinOneScan calls change while the watch is stopped.
func (r watchedRun) changeWithinOneScan(watch *harness.Command, change func()) {
	require.NoError(r.t, watch.Process.Signal(syscall.SIGSTOP))
	change()
	require.NoError(r.t, watch.Process.Signal(syscall.SIGCONT))
	r.waitForScan()
}

// writeUnsavedFile returns once the watch has seen a file that it cannot save, because the file stays open for writing.
func (r watchedRun) writeUnsavedFile(name string) (closeFile func()) {
	writer, err := os.Create(r.source + "/" + name)
	require.NoError(r.t, err)
	closeFile = func() { writer.Close() }
	r.t.Cleanup(closeFile)
	r.waitForScan()
	return closeFile
}
