package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRemoveSource(t *testing.T) {
	t.Parallel()
	cluster := harness.NewSharedCluster(t, localcluster.Options{})
	for name, test := range map[string]func(*testing.T, harness.User){
		"only closed files":        testRemoveClosedFiles,
		"watch waits for a writer": testWatchWaitsForWriter,
		"name is used again":       testRemovedNameIsUsedAgain,
		"plain put keeps the copy": testPlainPutKeepsOnlyCopy,
		"hard links":               testRemoveHardLinks,
		"watch of file arguments":  testWatchRemovesFileArguments,
		"new file repeats the old": testRemovedContentIsRepeated,
		"two hosts use one name":   testRemovalsShareAName,
		"racing writers and kills": testRemoveUnderRacesAndKills,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster.ForTest(t))
		})
	}
}

func downloadFiles(t *testing.T, user harness.User, remotePath string) map[string]string {
	destination := t.TempDir()
	user.MustRun("get", "--partial", remotePath, destination)
	return readFiles(t, destination)
}

func testRemoveClosedFiles(t *testing.T, user harness.User) {
	source := t.TempDir()
	for name, size := range map[string]int{"skipped": 10, "empty": 0, "open": 10, "excluded": 10, "plots/new": 5 << 20} {
		harness.WriteRandomFile(t, source+"/"+name, size)
	}
	require.NoError(t, os.Symlink("plots/new", source+"/link"))
	runPut(user, source+"/skipped", "/moved/")
	writer, err := os.OpenFile(source+"/open", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	expected, arguments := readFiles(t, source), []string{"put", source, "/moved", "--remove-source", "--exclude", "excluded"}

	require.Contains(t, user.MustRun(append(arguments, "--dry-run")...).Stdout, "would remove "+source+"/skipped\n")
	require.Equal(t, expected, readFiles(t, source))
	user.Run(append(arguments, "--replicas", "5", "--timeout", "1s")...).RequireExitCode(4)
	require.Equal(t, expected, readFiles(t, source))

	require.Contains(t, user.MustRun(arguments...).Stderr, "kept "+source+"/open: it is still open for writing")
	names, err := os.ReadDir(source)
	require.NoError(t, err)
	require.Equal(t, "[- excluded - open d plots/]", fmt.Sprint(names))
	require.NoFileExists(t, source+"/plots/new")
	delete(expected, "excluded")
	require.Equal(t, expected, downloadFiles(t, user, "/moved"))
}

func testWatchWaitsForWriter(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/paused")
	run.untilFile = run.source + "/DONE"
	writer, err := os.Create(run.source + "/checkpoint")
	require.NoError(t, err)
	_, err = writer.WriteString("first half, ")
	require.NoError(t, err)
	watch := run.startWatch("--remove-source")
	for _, name := range []string{"earlier", "later"} {
		run.waitUntilSaved(name, harness.WriteRandomFile(t, run.source+"/"+name, 10))
	}
	user.Run("stat", "/paused/checkpoint").RequireExitCode(3)

	_, err = writer.WriteString("second half")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	run.waitUntilSaved("checkpoint", []byte("first half, second half"))
	require.EqualValues(t, 4, run.endWatch(watch).Files)
	require.Equal(t, map[string]string{"DONE": "0\n"}, readFiles(t, run.source))
}

func testRemoveHardLinks(t *testing.T, user harness.User) {
	source := t.TempDir()
	harness.WriteRandomFile(t, source+"/checkpoint", 100)
	for _, name := range []string{"latest", "restart"} {
		require.NoError(t, os.Link(source+"/checkpoint", source+"/"+name))
	}
	expected := readFiles(t, source)
	runPut(user, source, "/linked")
	runPut(user, source, "/linked", "--remove-source")
	require.Empty(t, readFiles(t, source))
	require.Equal(t, expected, downloadFiles(t, user, "/linked"))
}

func testWatchRemovesFileArguments(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/arguments")
	logPath, linkPath := run.source+"/log", run.source+"/link"
	content := harness.WriteRandomFile(t, logPath, 10)
	harness.WriteRandomFile(t, run.source+"/target", 10)
	require.NoError(t, os.Symlink("target", linkPath))
	watch := user.Command("put", logPath, linkPath, run.remotePath, "--json", "--watch", "--min-age", "0", "--until-file", run.untilFile, "--remove-source").Start()
	run.waitUntilSaved("log", content)
	require.EqualValues(t, 2, run.endWatch(watch).Files)
	require.NoFileExists(t, logPath)
	require.FileExists(t, linkPath)
}

func testRemovedNameIsUsedAgain(t *testing.T, user harness.User) {
	path := t.TempDir() + "/log"
	require.NoError(t, os.WriteFile(path, []byte("draft"), 0o644))
	runPut(user, path, "/reused/")
	for _, line := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(path, []byte(line), 0o644))
		runPut(user, path, "/reused/", "--remove-source")
		require.NoFileExists(t, path)
	}
	saved := downloadFiles(t, user, "/reused")
	require.Equal(t, "second", saved["log"])
	require.ElementsMatch(t, []string{"first", "second"}, slices.Collect(maps.Values(saved)))
}

func testPlainPutKeepsOnlyCopy(t *testing.T, user harness.User) {
	source := t.TempDir()
	saveFiles := func(contents map[string]string, flags ...string) {
		for name, content := range contents {
			require.NoError(t, os.WriteFile(source+"/"+name, []byte(content), 0o644))
		}
		runPut(user, append(flags, source, "/only-copy")...)
	}
	saveFiles(map[string]string{"shorter": "first job", "equal": "first job", "longer": "first job", "link": "target of none"}, "--remove-source")
	require.NoError(t, os.Symlink("equal", source+"/link"))
	saveFiles(map[string]string{"shorter": "restart", "equal": "first job", "longer": "first job, continued"})
	// The source of the second "shorter" was never removed, so it is replaced as usual.
	saveFiles(map[string]string{"shorter": "second restart", "equal": "edited"})

	saved := downloadFiles(t, user, "/only-copy")
	require.Equal(t, "second restart", saved["shorter"])
	require.ElementsMatch(t, []string{"first job", "first job", "first job", "second restart", "edited", "first job, continued", "target of none"}, slices.Collect(maps.Values(saved)))
}

func testRemovedContentIsRepeated(t *testing.T, user harness.User) {
	source, contents := t.TempDir(), []string{"tick", "tick", "tick tock"}
	for _, content := range contents {
		require.NoError(t, os.WriteFile(source+"/log", []byte(content), 0o644))
		runPut(user, source, "/repeated", "--remove-source")
	}
	require.ElementsMatch(t, contents, slices.Collect(maps.Values(downloadFiles(t, user, "/repeated"))))
}

func testRemovalsShareAName(t *testing.T, user harness.User) {
	run, otherSource := newWatchedRun(t, user, "/two-hosts"), t.TempDir()
	watch := run.startWatch("--remove-source")
	run.waitUntilSaved("started", harness.WriteRandomFile(t, run.source+"/started", 0))
	require.NoError(t, os.WriteFile(otherSource+"/log", []byte("other host"), 0o644))
	runPut(user, otherSource+"/log", "/two-hosts/", "--remove-source")
	require.NoError(t, os.WriteFile(run.source+"/log", []byte("this host"), 0o644))
	run.waitUntilSaved("log", []byte("this host"))
	run.endWatch(watch)
	require.ElementsMatch(t, []string{"", "other host", "this host"}, slices.Collect(maps.Values(downloadFiles(t, user, "/two-hosts"))))
}

// Writers append numbered lines to files that a watch keeps removing, and the watch is killed at random moments.
func testRemoveUnderRacesAndKills(t *testing.T, user harness.User) {
	const fileCount, killCount = 400, 5
	run, lineCount := newWatchedRun(t, user, "/raced"), 0
	writerRandom, killRandom := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
	stopWriter := repeatInBackground(t, func(index int) error {
		lineCount = index + 1
		return appendToFile(fmt.Sprint(run.source, "/", writerRandom.IntN(fileCount)), fmt.Appendln(nil, index))
	})
	listHidden := func() []string {
		paths, _ := filepath.Glob(run.source + "/.depotfs-unlinking-*")
		return paths
	}
	for range killCount {
		leftOver := listHidden()
		watch := run.startWatch("--remove-source", "--by-age", "--keep-last", "0", "--min-age", "0")
		harness.WaitUntil(t, "a removal is in progress", func() bool {
			return slices.ContainsFunc(listHidden(), func(path string) bool { return !slices.Contains(leftOver, path) })
		})
		time.Sleep(time.Duration(killRandom.IntN(800)) * time.Millisecond)
		require.NoError(t, watch.Process.Kill())
		watch.Wait()
	}
	stopWriter()
	run.endWatch(run.startWatch("--remove-source", "--by-age"))

	require.Empty(t, readFiles(t, run.source))
	isSaved := map[string]bool{}
	for name, content := range downloadFiles(t, user, run.remotePath) {
		require.NotContains(t, name, "depotfs-removing")
		for line := range strings.FieldsSeq(content) {
			isSaved[line] = true
		}
	}
	require.Equal(t, lineCount, len(isSaved))
}
