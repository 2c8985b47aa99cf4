package e2e

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// This file generates the history of one run over many commands, between which the hosts' disks change.
// runmodel_disks_test.go has those changes, and runmodel_commands_test.go the commands.

var (
	historySeedCount = flag.Uint64("history-seeds", 6, "number of seeds of TestRunHistoriesPublishOnlyWholeVersions")
	firstHistorySeed = flag.Uint64("first-history-seed", 0, "first seed of TestRunHistoriesPublishOnlyWholeVersions")
)

const (
	historyCommandCount = 8
	historyRunPath      = "/run"
	historyArchivePath  = "/archive"
)

// historyNames are written in any order.
var historyNames = []string{"chk1", "chk2", "chk3", "chk5", "chk8", "chk13"}

// historyVersion is a version of an output with the paths that each host has of it.
type historyVersion struct {
	*modelVersion
	parts [][]string
	// base is the version from which a change of one part has made it, or nil.
	base *historyVersion
	// isDirectory means that its path may be an ordinary directory, into which commands merge and which any output replaces.
	isDirectory bool
}

// historyModel runs one command at a time, so only its own goroutine uses history.
type historyModel struct {
	t       *testing.T
	cluster *harness.Cluster
	client  *client.Client
	random  *rand.Rand

	history   runHistory
	disks     []string                   // by host
	latest    map[string]*historyVersion // by output: the version from which the disks' files are
	published map[string]*modelVersion   // by output, at the last check

	attemptCount int
	// followsKilledJob means that the catalog knows the hosts of the job that has left the disks as they are.
	followsKilledJob bool
	// hasFailed means that the last command may have left the run unfinished.
	hasFailed bool
}

func TestRunHistoriesPublishOnlyWholeVersions(t *testing.T) {
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1, MaxLease: time.Hour})
			m := &historyModel{
				t: t, cluster: cluster, client: cluster.NewClient(cluster.Sites()[0]), random: rand.New(rand.NewPCG(seed, 2)),
				history: runHistory{versions: map[string][]*modelVersion{}}, latest: map[string]*historyVersion{},
			}
			m.setHostCount(1 + int(seed%3))
			m.runJob(jobPlan{names: m.chooseNames(2), removesSource: m.hasChance(3), status: "0"})
			for range historyCommandCount {
				m.changeDisks()
				m.runCommand()
			}
		})
	}
}

// hasChance returns true once in count times.
func (m *historyModel) hasChance(count int) bool { return m.random.IntN(count) == 0 }

func (m *historyModel) chooseNames(count int) []string {
	names := slices.Clone(historyNames)
	m.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return names[:count]
}

// choosePublishedVersion returns a published version from which the disks' files are, or nil.
func (m *historyModel) choosePublishedVersion() *historyVersion {
	for _, name := range m.chooseNames(len(historyNames)) {
		if version := m.latest[name]; version != nil && !version.isDirectory && m.published[name] == version.modelVersion {
			return version
		}
	}
	return nil
}

func (m *historyModel) runCommand() {
	switch choice := m.random.IntN(20); {
	case choice < 10 || m.followsKilledJob && choice < 15:
		m.runJob(m.planJob())
	case choice < 15:
		m.runPuts()
	case choice < 17:
		m.runAtomicPut()
	case choice < 18:
		m.importUnfinishedOutput()
	default:
		m.savePartAsDirectory()
	}
	if m.hasFailed && m.hasChance(4) {
		m.t.Log("abort the run")
		m.cluster.Run("uploads", "abort", historyRunPath)
		m.followsKilledJob = false
		m.checkRun()
	}
	if !m.hasFailed && m.hasChance(2) {
		m.archiveRun()
	}
}

func (m *historyModel) listOutputs(root string) observedOutputs {
	outputs := observedOutputs{}
	for entry, err := range m.client.List(m.t.Context(), root, client.ListOptions{Recursive: true, IncludeExtents: true, SkipLeaseWait: true}) {
		if !errors.Is(err, client.ErrNotFound) {
			require.NoError(m.t, err)
		}
		if entry.Content != 0 {
			outputs.addFile(entry.Path[len(root)+1:], newSavedFile(entry))
		}
	}
	return outputs
}

// checkRun requires that each output is one whole version, that none has vanished, and that nothing is lost. No source may be in removal.
func (m *historyModel) checkRun() observedOutputs {
	m.t.Helper()
	var disks []observedOutputs
	for _, disk := range m.disks {
		disks = append(disks, readLocalOutputs(disk))
	}
	saved := m.listOutputs(historyRunPath)
	require.NoError(m.t, errors.Join(m.history.checkOutputsAreWhole(saved), checkNothingIsLost(m.history.listUnreleasedFiles(), disks, saved)))
	for name := range m.published {
		require.NotEmpty(m.t, saved[name], "%s has vanished", name)
	}
	m.published = map[string]*modelVersion{}
	for name, versions := range m.history.versions {
		if index := m.history.findVersion(name, name, saved[name]); index >= 0 {
			m.published[name] = versions[index]
		}
	}
	return saved
}

// requirePublished compares files, because two versions may have the same.
func (m *historyModel) requirePublished(version *historyVersion, saved observedOutputs) {
	m.t.Helper()
	require.True(m.t, version.isIn(version.name, saved[version.name]), "%s is not the latest version: it has %v", version.name, m.history.describeFiles(version.name, saved[version.name]))
}

// archiveRun copies the run with export and import, in half of the cases through a symlink.
func (m *historyModel) archiveRun() {
	source, exported := historyRunPath, m.t.TempDir()+"/run.exnode"
	if m.hasChance(2) {
		directory := m.t.TempDir()
		require.NoError(m.t, os.Symlink(historyRunPath, directory+"/latest"))
		m.cluster.MustRun("put", directory+"/", "/links")
		source = "/links/latest/"
	}
	m.t.Log("archive", source)
	if m.cluster.Run("export", source, exported).ExitCode != 0 {
		return // the run is unfinished
	}
	result, archived := m.cluster.Run("import", exported, historyArchivePath), m.listOutputs(historyArchivePath)
	require.NoError(m.t, m.history.checkOutputsAreWhole(archived), "in the archive")
	for _, name := range slices.Sorted(maps.Keys(m.published)) {
		require.True(m.t, result.ExitCode != 0 || m.published[name].isIn(name, archived[name]), "import exited 0, but the archive has another version of %s", name)
	}
}
