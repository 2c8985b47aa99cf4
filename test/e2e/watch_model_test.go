package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

var runSeedCount = flag.Uint64("run-seeds", 3, "number of seeds of the model of a watched run")

// rewrittenOutput is in a series of its own, and any job may write it again.
const rewrittenOutput = "plt-slice1"

// runModel is a simulation whose outputs a watch saves and removes, while its job fails and other users interfere.
// It knows what the simulation has written, and nothing of how depotfs decides.
type runModel struct {
	watchedRun
	colleague harness.User
	random    *rand.Rand
	variants  *rand.Rand         // chooses within an operation, and leaves the sequence of operations to random
	hosts     []watchedRun       // each has a part of every output; the embedded one is the first, and has the logs too
	watches   []*harness.Command // by host; nil between two jobs
	flags     []string

	written map[string]string // the content by relative path
	// deleted has the files of each output whose source is gone. Such an output may be absent or unfinished.
	deleted map[string]map[string]string
	// abandoned has those of them that their job never completed. They must be absent or unfinished.
	abandoned map[string]bool
	// partlySaved has the abandoned outputs of which the cluster is known to have a file. They must fail the run.
	partlySaved map[string]bool
	// rewritten has the files of the last version of rewrittenOutput.
	rewritten map[string]string
	// temporarySuffix ends the name of an output until it is complete.
	temporarySuffix string
	outputCount     int // all but the last are complete
}

func testRunsAgainstModel(t *testing.T, admin harness.User) {
	owner, colleague := admin.LogInNewUser("mira"), admin.LogInNewUser("omar")
	for seed := range *runSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &runModel{
				watchedRun: newWatchedRun(t, owner.ForTest(t), fmt.Sprint("/model-", seed)), colleague: colleague.ForTest(t), random: rand.New(rand.NewPCG(seed, 0)),
				written: map[string]string{}, deleted: map[string]map[string]string{}, abandoned: map[string]bool{}, temporarySuffix: []string{"", ".temp", ".temp"}[seed%3],
				variants: rand.New(rand.NewPCG(seed, 1)), partlySaved: map[string]bool{},
				flags: [][]string{{"--remove-source"}, nil, {"--remove-source", "--exclude", "*.lock"}}[seed/3%3],
			}
			if m.hosts = []watchedRun{m.watchedRun}; seed%3 == 2 {
				m.hosts = append(m.hosts, newWatchedRun(t, m.user, m.remotePath))
			}
			for _, host := range m.hosts {
				require.NoError(t, os.Chmod(host.source, 0o777))
			}
			m.addOutput()
			m.startJob()
			operations := []func(){
				m.addOutputFile, m.addOutputFile, m.startNextOutput, m.startNextOutput, m.appendToLog, m.rewriteRestartFile, m.compute, m.compute,
				m.startJob, m.startJob, m.killJob, m.crashSimulation, m.putUnrelatedFiles, m.damageRemoteCopy,
				m.waitForScans, m.deleteCurrentOutput, m.loseScratch, m.replaceBackup,
				m.renameFileAfterKill, m.rewriteOutputInNextJob, m.closeRunByUnrelatedPut, m.removeAbandonedOutput,
			}
			for range 30 {
				operations[m.random.IntN(len(operations))]()
				m.checkNothingIsLost()
				m.checkNoPartReadsAsWhole()
			}
			m.finishRun()
		})
	}
}

func (m *runModel) getCurrentOutput() string {
	return fmt.Sprint("plt", m.outputCount, m.temporarySuffix)
}

func (m *runModel) setContent(host watchedRun, name string) {
	m.t.Log("write", name)
	m.written[name] = fmt.Sprint(m.random.Uint64())
	host.writeFile(name, m.written[name])
}

func (m *runModel) addOutputFile() {
	for _, host := range m.hosts {
		m.setContent(host, fmt.Sprint(m.getCurrentOutput(), "/level", m.random.IntN(2), "/data", len(m.written)))
	}
}

func (m *runModel) addOutput() {
	m.outputCount++
	m.addOutputFile()
}

func (m *runModel) rewriteRestartFile() { m.setContent(m.watchedRun, "restart.h5") }

func (m *runModel) appendToLog() {
	line := fmt.Sprintln(m.random.Uint64())
	m.written["energy.dat"] += line
	require.NoError(m.t, appendToFile(m.source+"/energy.dat", []byte(line)))
}

// compute pauses for up to four times the minimum age.
func (m *runModel) compute() { time.Sleep(time.Duration(m.random.IntN(800)) * time.Millisecond) }

func (m *runModel) completeOutput() {
	temporary, final := m.getCurrentOutput(), fmt.Sprint("plt", m.outputCount)
	if temporary == final {
		return
	}
	for index, host := range m.hosts {
		if index > 0 && m.watches != nil && m.random.IntN(2) == 0 { // this host is slower
			m.waitForScan()
			m.setContent(host, temporary+"/late")
			host.waitForScan()
		}
		require.NoError(m.t, os.Rename(host.source+"/"+temporary, host.source+"/"+final))
	}
	for name, content := range m.selectWritten(temporary) {
		delete(m.written, temporary+"/"+name)
		m.written[final+"/"+name] = content
	}
}

func (m *runModel) startNextOutput() {
	m.completeOutput()
	m.compute()
	m.addOutput()
}

func (m *runModel) deleteOutput(output string) {
	m.t.Log("delete", output)
	m.deleted[output] = m.selectWritten(output)
	maps.DeleteFunc(m.written, func(name, _ string) bool { return strings.HasPrefix(name, output+"/") })
	for _, host := range m.hosts {
		require.NoError(m.t, os.RemoveAll(host.source+"/"+output))
	}
}

// abandonCurrentOutput may have a part of the current output saved, so that its deletion must leave the run unfinished. Otherwise that depends on timing.
func (m *runModel) abandonCurrentOutput() {
	if m.abandoned[m.getCurrentOutput()] = true; m.variants.IntN(3) == 0 {
		m.startJob()
		return
	}
	m.waitForScans()
	name := m.getCurrentOutput() + "/saved"
	m.writeAndWait(name)
	m.written[name], m.partlySaved[m.getCurrentOutput()] = name, true
}

func (m *runModel) deleteCurrentOutput() {
	m.abandonCurrentOutput()
	m.waitForScans()
	m.written[m.getCurrentOutput()+"/unsaved"] = ""
	m.writeUnsavedFile(m.getCurrentOutput() + "/unsaved")
	if m.random.IntN(2) == 0 { // the deletion is slow
		require.NoError(m.t, os.Remove(m.source+"/"+m.getCurrentOutput()+"/unsaved"))
		time.Sleep(1800 * time.Millisecond)
	}
	m.deleteOutput(m.getCurrentOutput())
	m.addOutput()
}

// stopJob ends a job whose watches have seen the current output.
func (m *runModel) stopJob() {
	if m.waitForScans(); m.random.IntN(2) == 0 {
		m.killJob()
	} else {
		m.crashSimulation()
	}
}

// loseScratch may let the simulation outlive its watches for a moment. The next job gets only the logs back, perhaps at another path.
func (m *runModel) loseScratch() {
	m.abandonCurrentOutput()
	if m.stopJob(); m.random.IntN(2) == 0 {
		m.addOutputFile()
	}
	for name := range m.written {
		if output, _, isInOutput := strings.Cut(name, "/"); isInOutput {
			m.deleteOutput(output)
		}
	}
	if m.random.IntN(2) == 0 {
		m.t.Log("move to a new scratch directory")
		for index := range m.hosts {
			moved := m.t.TempDir() + "/" + filepath.Base(m.hosts[index].source)
			require.NoError(m.t, os.Rename(m.hosts[index].source, moved))
			m.hosts[index].source = moved
		}
		m.watchedRun = m.hosts[0]
	}
	m.addOutput()
}

// closeRunByUnrelatedPut states that no more is to come, which must not finish the current output.
func (m *runModel) closeRunByUnrelatedPut() {
	m.stopJob()
	notes := newWatchedRun(m.t, m.user, m.remotePath)
	notes.writeFile("note-c", "")
	require.NoError(m.t, os.Chmod(notes.source, 0o777))
	m.t.Log("unrelated put:", m.user.MustRun("put", notes.source, m.remotePath).Stderr)
}

// removeAbandonedOutput is what the owner does about an output that keeps the run unfinished. A job may be running.
func (m *runModel) removeAbandonedOutput() {
	for _, output := range slices.Sorted(maps.Keys(m.abandoned)) {
		m.checkOutput(output, nil)
		m.waitForScans()
		m.t.Log("remove", output, "exits", m.user.Run("rm", "-r", m.remotePath+"/"+output).ExitCode)
		delete(m.abandoned, output)
		delete(m.partlySaved, output)
		m.waitForScans()
	}
}

// renameFileAfterKill gives a saved or an unsaved file its final name while no watch is running.
func (m *runModel) renameFileAfterKill() {
	m.startJob()
	name := []string{"", m.getCurrentOutput() + "/"}[m.random.IntN(2)] + "dump-" + string(rune('a'+m.random.IntN(3)))
	if m.random.IntN(2) == 0 {
		m.setContent(m.watchedRun, name+".tmp")
		m.waitUntilSaved(name+".tmp", []byte(m.written[name+".tmp"]))
	} else {
		closeFile := m.writeUnsavedFile(name + ".tmp")
		defer closeFile()
	}
	m.killJob()
	m.t.Log("rename", name+".tmp")
	m.renameEntry(name+".tmp", name)
	m.written[name] = m.written[name+".tmp"]
	delete(m.written, name+".tmp")
}

// rewriteOutputInNextJob has all hosts write a finished output again, whose source is gone. With the same or fewer names it
// replaces the earlier version. With other names too, that may be a host's part: it stays until the owner removes it.
func (m *runModel) rewriteOutputInNextJob() {
	m.killJob()
	m.deleteOutput(rewrittenOutput)
	delete(m.deleted, rewrittenOutput)
	m.waitForScans()
	content := fmt.Sprint(m.random.Uint32())
	names := [][]string{{"Header"}, {"Header", "data"}, {"Header", "data" + content}}[m.variants.IntN(3)]
	for index, host := range m.hosts {
		for _, name := range names {
			name = "/" + name + strings.Repeat("b", index)
			host.writeFile(rewrittenOutput+".temp"+name, content)
			host.waitUntilSaved(rewrittenOutput+".temp"+name, []byte(content))
			m.written[rewrittenOutput+name] = content
		}
	}
	for _, host := range m.hosts {
		host.renameEntry(rewrittenOutput+".temp", rewrittenOutput)
		m.waitUntilSaved(rewrittenOutput+"/Header", []byte(content))
	}
	earlier, expected := m.rewritten, m.selectWritten(rewrittenOutput)
	m.rewritten = expected
	if stale := subtractNames(earlier, expected); len(stale) > 0 && len(subtractNames(expected, earlier)) > 0 {
		m.removeStaleFiles(stale, earlier)
	}
	harness.WaitUntil(m.t, rewrittenOutput+" is finished", func() bool { return m.runGet(rewrittenOutput).ExitCode == 0 })
	m.checkOutput(rewrittenOutput, expected)
}

func subtractNames(files, others map[string]string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return others[name] != "" })
}

// removeStaleFiles requires that rewrittenOutput has kept names and is unfinished. It then does what the watch advises.
func (m *runModel) removeStaleFiles(names []string, earlier map[string]string) {
	m.waitForScans()
	m.waitForScans()
	for _, name := range names {
		m.runGet(rewrittenOutput).RequireExitCode(6)
		requireRemoteContent(m.t, m.user, m.remotePath+"/"+rewrittenOutput+"/"+name, []byte(earlier[name]))
		m.user.MustRun("rm", m.remotePath+"/"+rewrittenOutput+"/"+name)
	}
	m.user.MustRun("uploads", "abort", m.remotePath+"/"+rewrittenOutput)
	m.waitForScans()
}

// replaceBackup deletes a backup of the next output just before that appears, and perhaps gets its inode.
func (m *runModel) replaceBackup() {
	m.completeOutput()
	backup := fmt.Sprint("plt", m.outputCount+1, m.temporarySuffix, ".bak")
	m.setContent(m.watchedRun, backup+"/stale")
	m.waitForScans()
	m.deleteOutput(backup)
	m.addOutput()
}

func (m *runModel) selectWritten(output string) map[string]string {
	contents := map[string]string{}
	for path, content := range m.written {
		if name, isBelow := strings.CutPrefix(path, output+"/"); isBelow {
			contents[name] = content
		}
	}
	return contents
}

func (m *runModel) startJob() {
	if m.watches == nil {
		m.t.Log("start a job")
		for _, host := range m.hosts {
			require.NoError(m.t, os.RemoveAll(host.untilFile))
			m.watches = append(m.watches, host.startWatch(m.flags...))
		}
		harness.WaitUntil(m.t, "the run exists", func() bool { return m.user.Run("stat", m.remotePath).ExitCode == 0 })
	}
}

func (m *runModel) waitForScans() {
	m.startJob()
	for _, host := range m.hosts {
		host.waitForScan()
	}
}

func (m *runModel) killJob() {
	for _, watch := range m.watches {
		require.NoError(m.t, watch.Process.Kill())
		m.t.Log("killed:", watch.Wait().Stderr)
	}
	m.watches = nil
}

func (m *runModel) crashSimulation() {
	for index, watch := range m.watches {
		require.NoError(m.t, os.WriteFile(m.hosts[index].untilFile, []byte("1\n"), 0o644))
		result := watch.Wait()
		m.t.Log("crashed:", result.Stderr)
		assert.NotZero(m.t, result.ExitCode, "the watch of a failed run succeeds")
	}
	m.watches = nil
}

func (m *runModel) putUnrelatedFiles() {
	notes := newWatchedRun(m.t, m.colleague, m.remotePath)
	notes.writeFile("note-a", "")
	notes.writeFile("note-b", "")
	runPut(m.colleague, notes.source+"/note-a", notes.source+"/note-b", m.remotePath+"/")
	runPut(m.user, notes.source+"/", m.t.TempDir()+"/", m.remotePath+"/", "--exclude", "note-*")
	m.user.MustRun("chmod", "777", m.remotePath)
}

// damageRemoteCopy purges the copy of a file that the simulation still needs.
func (m *runModel) damageRemoteCopy() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.written)), func(name string) bool {
		return strings.HasPrefix(name, "plt") && !strings.HasPrefix(name, m.getCurrentOutput()+"/")
	})
	name := names[m.random.IntN(len(names))]
	m.t.Log("purge", name, "exits", m.user.Run("rm", "--purge", m.remotePath+"/"+name).ExitCode)
}

// checkNothingIsLost requires each file to be on the disk or in the cluster. Only outputs before the last complete one may be off the disk.
func (m *runModel) checkNothingIsLost() {
	for name, expected := range m.written {
		if slices.ContainsFunc(m.hosts, func(host watchedRun) bool {
			content, _ := os.ReadFile(host.source + "/" + name)
			return string(content) == expected
		}) {
			continue
		}
		var number int
		_, _ = fmt.Sscanf(name, "plt%d", &number)
		require.True(m.t, 0 < number && number < m.outputCount-1, "the simulation still needs %s", name)
		requireRemoteContent(m.t, m.user, m.remotePath+"/"+name, []byte(expected))
	}
}

// checkNoPartReadsAsWhole leaves the outputs of several hosts to the end, since no watch can know of a host that has not begun its part.
func (m *runModel) checkNoPartReadsAsWhole() {
	export := m.colleague.Run("export", m.remotePath, "-")
	assert.Equal(m.t, 6, export.ExitCode, "the run is not complete: %s", export.Stderr)
	assert.NotZero(m.t, m.colleague.Run("export", m.remotePath+"/"+m.getCurrentOutput(), "-").ExitCode, "%s is not complete", m.getCurrentOutput())
	if output := fmt.Sprint("plt", m.outputCount-1-m.random.IntN(2)); len(m.hosts) == 1 && m.deleted[output] == nil {
		m.checkOutput(output, m.selectWritten(output))
	}
}

// checkOutput requires a successful download to have all files.
func (m *runModel) checkOutput(output string, expected map[string]string) {
	if destination := m.t.TempDir(); m.colleague.Run("get", m.remotePath+"/"+output, destination).ExitCode == 0 {
		assert.False(m.t, m.abandoned[output], "%s reads as whole, but was never completed", output)
		assert.Equal(m.t, expected, readFiles(m.t, destination), "%s reads as whole", output)
	}
}

// hasUnfinishedDeletedOutput asks the cluster, because timing decides how much of an output was saved before its deletion.
func (m *runModel) hasUnfinishedDeletedOutput() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m.deleted)), func(output string) bool {
		return m.user.Run("stat", m.remotePath+"/"+output).ExitCode == 0 && m.runGet(output).ExitCode == 6
	})
}

func (m *runModel) finishRun() {
	if m.startJob(); len(m.hosts) > 1 {
		m.hosts[1].waitForScan() // a watch fails for the unfinished part of a host that has not started
	}
	m.completeOutput()
	for index, host := range m.hosts {
		require.NoError(m.t, os.WriteFile(host.untilFile, nil, 0o644))
		result, expectedExitCode := m.watches[index].Wait(), 0
		if index == len(m.hosts)-1 && (len(m.partlySaved) > 0 || m.hasUnfinishedDeletedOutput()) {
			expectedExitCode = 6
		}
		if result.RequireExitCode(expectedExitCode); m.flags != nil {
			host.requireLocalNames()
		}
	}
	for output, expected := range m.deleted {
		m.checkOutput(output, expected)
		m.user.Run("rm", "-r", m.remotePath+"/"+output)
	}
	destination := m.t.TempDir()
	m.colleague.MustRun("get", m.remotePath, destination, "--exclude", "note-*", "--exclude", "."+rewrittenOutput+".~*")
	require.Equal(m.t, m.written, readFiles(m.t, destination), "the finished run")
}
