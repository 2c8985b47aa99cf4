package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

var runSeedCount = flag.Uint64("run-seeds", 2, "number of seeds of the model of a watched run")

// runModel is a simulation whose outputs a watch saves and removes, while its job fails and other users interfere.
// It knows what the simulation has written, and nothing of how depotfs decides.
type runModel struct {
	watchedRun
	colleague harness.User
	random    *rand.Rand
	watch     *harness.Command // nil between two jobs

	written map[string]string // the content by relative path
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
				written: map[string]string{}, temporarySuffix: []string{"", ".temp"}[seed%2], outputCount: 1,
			}
			require.NoError(t, os.Chmod(m.source, 0o777))
			m.addOutputFile()
			m.startJob()
			operations := []func(){
				m.addOutputFile, m.addOutputFile, m.startNextOutput, m.startNextOutput, m.appendToLog, m.rewriteRestartFile, m.compute, m.compute,
				m.startJob, m.startJob, m.killJob, m.crashSimulation, m.putUnrelatedFiles, m.damageRemoteCopy,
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

func (m *runModel) setContent(name string) {
	m.t.Log("write", name)
	m.written[name] = fmt.Sprint(m.random.Uint64())
	m.writeFile(name, m.written[name])
}

func (m *runModel) addOutputFile() {
	m.setContent(fmt.Sprint(m.getCurrentOutput(), "/level", m.random.IntN(2), "/data", len(m.written)))
}

func (m *runModel) rewriteRestartFile() { m.setContent("restart.h5") }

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
	require.NoError(m.t, os.Rename(m.source+"/"+temporary, m.source+"/"+final))
	for name, content := range m.selectWritten(temporary) {
		delete(m.written, temporary+"/"+name)
		m.written[final+"/"+name] = content
	}
}

func (m *runModel) startNextOutput() {
	m.completeOutput()
	m.compute()
	m.outputCount++
	m.addOutputFile()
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
	if m.watch == nil {
		m.t.Log("start a job")
		require.NoError(m.t, os.RemoveAll(m.untilFile))
		m.watch = m.startWatch("--remove-source")
		harness.WaitUntil(m.t, "the run exists", func() bool { return m.user.Run("stat", m.remotePath).ExitCode == 0 })
	}
}

func (m *runModel) killJob() {
	if m.watch != nil {
		require.NoError(m.t, m.watch.Process.Kill())
		m.t.Log("killed:", m.watch.Wait().Stderr)
		m.watch = nil
	}
}

func (m *runModel) crashSimulation() {
	if m.watch != nil {
		require.NoError(m.t, os.WriteFile(m.untilFile, []byte("1\n"), 0o644))
		m.t.Log("crashed:", m.watch.Wait().Stderr)
		m.watch = nil
	}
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
		if content, _ := os.ReadFile(m.source + "/" + name); string(content) == expected {
			continue
		}
		var number int
		_, _ = fmt.Sscanf(name, "plt%d", &number)
		require.True(m.t, 0 < number && number < m.outputCount-1, "the simulation still needs %s", name)
		requireRemoteContent(m.t, m.user, m.remotePath+"/"+name, []byte(expected))
	}
}

func (m *runModel) checkNoPartReadsAsWhole() {
	m.colleague.Run("export", m.remotePath, "-").RequireExitCode(6)
	require.NotZero(m.t, m.colleague.Run("export", m.remotePath+"/"+m.getCurrentOutput(), "-").ExitCode, "%s is not complete", m.getCurrentOutput())
	output, destination := fmt.Sprint("plt", m.outputCount-1-m.random.IntN(2)), m.t.TempDir()
	if m.colleague.Run("get", m.remotePath+"/"+output, destination).ExitCode == 0 {
		require.Equal(m.t, m.selectWritten(output), readFiles(m.t, destination), output)
	}
}

func (m *runModel) finishRun() {
	m.startJob()
	m.completeOutput()
	m.endWatch(m.watch)
	m.requireLocalNames()
	destination := m.t.TempDir()
	m.colleague.MustRun("get", m.remotePath, destination, "--exclude", "note-*")
	require.Equal(m.t, m.written, readFiles(m.t, destination))
}
