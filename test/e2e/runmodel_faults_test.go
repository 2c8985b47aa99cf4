package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var (
	runSeedCount = flag.Uint64("run-seeds", 4, "number of seeds of TestWatchedRunsKeepTheirInvariants")
	firstRunSeed = flag.Uint64("first-run-seed", 0, "first seed of TestWatchedRunsKeepTheirInvariants")
)

const (
	concurrentRunCount = 8
	modelStepCount     = 5
	modelJobLimit      = 4
	modelMinAge        = 300 * time.Millisecond
)

// runModel is a chain of jobs, each of which restarts from a checkpoint, with a watch on each host and a subscriber.
type runModel struct {
	t                    *testing.T
	user                 harness.User
	client               *client.Client
	random               *rand.Rand
	remotePath, received string
	layouts              []outputLayout
	flags                []string
	removesSource        bool
	hasAttemptID         bool
	shardCount           int // if set, that many watches share the only disk
	startTime            time.Time

	history    runHistory
	localFiles map[localName][]*modelFile

	// These describe the current job.
	jobNumber int
	disks     []string // by host
	watches   []*harness.Command
	untilFile string
	// unsignalled has the last group of each series with the signal "next".
	unsignalled map[outputLayout][]hostPart
	// dueInAttempt has the versions that the current attempt has to publish.
	dueInAttempt map[*modelVersion]bool
	// needsAttempt has those of them that no later attempt completes.
	needsAttempt map[*modelVersion]bool
	// hasScanGap means that the watch of a host other than the first was killed or suspended in the current attempt.
	hasScanGap bool

	staleWatches []*harness.Command // suspended since an earlier job
	resumptions  sync.WaitGroup
	observing    sync.Mutex // orders the observations of the cluster
}

func TestWatchedRunsKeepTheirInvariants(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 3, Replicas: 2, MaxLease: time.Hour})
	isDone, reader := make(chan struct{}), cluster.NewClient(cluster.Sites()[0])
	go func() {
		defer close(isDone)
		var runs sync.WaitGroup
		slots := make(chan struct{}, concurrentRunCount)
		for seed := *firstRunSeed; seed < *firstRunSeed+*runSeedCount; seed++ {
			slots <- struct{}{}
			runs.Go(func() {
				defer func() { <-slots }()
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newRunModel(t, cluster.ForTest(t), reader, seed).runChain() })
			})
			if seed%2 == 0 { // it has one disk
				slots <- struct{}{}
				runs.Go(func() {
					defer func() { <-slots }()
					t.Run(fmt.Sprint("shards of seed ", seed), func(t *testing.T) {
						m := newRunModel(t, cluster.ForTest(t), reader, seed)
						m.shardCount, m.hasAttemptID, m.remotePath = 2+int(seed/2%2), true, m.remotePath+"-shards"
						m.runChain()
					})
				})
			}
		}
		runs.Wait()
	}()
	defer func() { <-isDone }()
	for random := rand.New(rand.NewPCG(*firstRunSeed, 1)); ; {
		select {
		case <-isDone:
			return
		case <-time.After(time.Duration(2+random.IntN(8)) * time.Second):
		}
		nodes := cluster.NodesAt(cluster.Sites()[random.IntN(4)])
		cluster.Kill(nodes...)
		time.Sleep(time.Duration(random.IntN(4)) * time.Second)
		cluster.Start(nodes...)
		cluster.WaitUntilReady()
	}
}

func newRunModel(t *testing.T, user harness.User, reader *client.Client, seed uint64) *runModel {
	m := &runModel{
		t: t, user: user, client: reader, random: rand.New(rand.NewPCG(seed, 0)), remotePath: fmt.Sprint("/model/", seed), received: t.TempDir(),
		history: runHistory{versions: map[string][]*modelVersion{}, seenIndexes: map[string]int{}}, localFiles: map[localName][]*modelFile{},
		disks: make([]string, []int{1, 2, 1, 3}[seed%4]), startTime: time.Now(),
	}
	m.layouts = []outputLayout{amrexPlots, amrexSlices, rollingDumps, markedIterations, flashCheckpoints, athenaBlocks, openPMDSeries}
	if len(m.disks) == 1 { // with parts, a name is published once in an attempt
		m.layouts = append(m.layouts, rollingRestart)
	}
	m.random.Shuffle(len(m.layouts), func(a, b int) { m.layouts[a], m.layouts[b] = m.layouts[b], m.layouts[a] })
	m.layouts, m.removesSource, m.hasAttemptID = m.layouts[:3], m.random.IntN(4) > 0, len(m.disks) > 1 || m.random.IntN(2) == 0
	for _, layout := range m.layouts {
		m.flags = append(m.flags, "--output", layout.signal+":"+layout.pattern)
	}
	if m.removesSource {
		m.flags = append(m.flags, "--remove-source", "--keep-last", fmt.Sprint(m.random.IntN(2)))
	}
	return m
}

func (m *runModel) logEvent(format string, args ...any) {
	m.t.Logf("%6.2f s: %s", time.Since(m.startTime).Seconds(), fmt.Sprintf(format, args...))
}

// runChain runs jobs until one succeeds. The invariants are checked meanwhile.
func (m *runModel) runChain() {
	m.logEvent("%d hosts, %q", len(m.disks), m.flags)
	m.user.Command("subscribe", m.remotePath, m.received).Start()
	ctx, cancel := context.WithCancel(m.t.Context())
	var observer sync.WaitGroup
	defer observer.Wait()
	defer cancel()
	observer.Go(func() {
		for ctx.Err() == nil && assert.NoError(m.t, m.checkInvariants(ctx)) {
			time.Sleep(50 * time.Millisecond)
		}
	})
	for firstStep, endStep, keepsDisks := 0, modelStepCount, false; ; keepsDisks = m.random.IntN(3) > 0 && !m.hasStaleWatchOnDisks() {
		m.startJob(keepsDisks)
		step, err := m.runSteps(firstStep, endStep)
		if err == nil {
			break
		}
		firstStep, endStep = max(0, step-m.random.IntN(3)), modelStepCount
		// The next job may succeed before it reaches the step that was interrupted. Nothing tells the parts of two killed jobs apart.
		if firstStep < step && (len(m.disks) == 1 || m.jobNumber == 1) && m.random.IntN(2) == 0 {
			endStep = step
		}
	}
	m.finishRun()
}

func (m *runModel) hasStaleWatchOnDisks() bool {
	return slices.ContainsFunc(m.staleWatches, func(watch *harness.Command) bool { return slices.Contains(m.disks, watch.Args[2]) })
}

func (m *runModel) runSteps(firstStep, endStep int) (step int, _ error) {
	for step = firstStep; step < endStep; step++ {
		m.appendToLogs(step)
		for _, layout := range m.layouts {
			if err := m.writeStep(layout, step); err != nil {
				return step, err
			}
		}
		time.Sleep(time.Duration(m.random.Int64N(int64(3 * modelMinAge))))
	}
	return step, nil
}

func (m *runModel) startJob(keepsDisks bool) {
	m.jobNumber++
	m.logEvent("start job %d, on the same disks: %t", m.jobNumber, keepsDisks)
	m.beginAttempt(keepsDisks)
	for host := range m.disks {
		if !keepsDisks {
			m.disks[host] = m.t.TempDir()
			m.withHistory(func() { m.history.disks = append(m.history.disks, m.disks[host]) })
		}
	}
	m.untilFile, m.watches = m.t.TempDir()+"/status", nil
	for host := range max(len(m.disks), m.shardCount) {
		m.watches = append(m.watches, m.startWatch(host))
	}
}

// beginAttempt withdraws what the new attempt cannot publish.
func (m *runModel) beginAttempt(keepsDisks bool) {
	m.withHistory(func() {
		for _, versions := range m.history.versions {
			for _, version := range versions {
				version.isDue = version.isDue && keepsDisks && !m.needsAttempt[version]
			}
		}
	})
	m.dueInAttempt, m.needsAttempt, m.unsignalled = map[*modelVersion]bool{}, map[*modelVersion]bool{}, map[outputLayout][]hostPart{}
	m.hasScanGap = false
	time.Sleep(100 * time.Millisecond) // file times are coarse
}

func (m *runModel) recordDue(layout outputLayout, version *modelVersion) {
	m.withHistory(func() { version.isDue = true })
	m.dueInAttempt[version], m.needsAttempt[version] = true, layout.signal == "next" || len(version.disks) < len(m.disks)
}

func (m *runModel) startWatch(host int) *harness.Command {
	disk := m.disks[host%len(m.disks)]
	arguments := []string{"put", disk, m.remotePath, "--watch", "--until-file", m.untilFile, "--min-age", modelMinAge.String()}
	if len(m.disks) > 1 {
		arguments = append(arguments, "--part", fmt.Sprintf("%d/%d", host, len(m.disks)))
	} else if m.shardCount > 0 {
		arguments = append(arguments, "--shard", fmt.Sprintf("%d/%d", host, m.shardCount))
	}
	if m.hasAttemptID {
		arguments = append(arguments, "--attempt", fmt.Sprint("job", m.jobNumber))
	}
	return m.user.Command(append(arguments, m.flags...)...).Start()
}

// injectFault is called at each instant at which the simulation can be interrupted. It returns errJobEnded if it has been.
func (m *runModel) injectFault() error {
	host, faultCount := m.random.IntN(len(m.watches)), 60*len(m.disks)
	choice, pause := m.random.IntN(faultCount), time.Duration(m.random.Int64N(int64(2*modelMinAge)))
	switch mayEnd := m.jobNumber < modelJobLimit; {
	case choice < 6:
		time.Sleep(pause)
	case choice == 6:
		m.logEvent("suspend watch %d for %v", host, 4*pause)
		process := m.watches[host].Process
		m.hasScanGap = m.hasScanGap || host > 0 && 4*pause > 2*time.Second // with the period of the scans, that can be a gap
		require.NoError(m.t, process.Signal(syscall.SIGSTOP))
		if m.random.IntN(2) == 0 {
			time.Sleep(4 * pause)
			require.NoError(m.t, process.Signal(syscall.SIGCONT))
		} else {
			m.resumeLater(process, 4*pause)
		}
	case choice == 7 && m.hasAttemptID:
		m.restartWatch(host, pause)
	case choice == 8 && mayEnd:
		time.Sleep(pause)
		m.endJob()
		return errJobEnded
	}
	return nil
}

func (m *runModel) resumeLater(process *os.Process, delay time.Duration) {
	m.resumptions.Go(func() {
		time.Sleep(delay)
		_ = process.Signal(syscall.SIGCONT) // it may have been killed
	})
}

// restartWatch first waits until the catalog has recorded the attempt's start, which only the killed process would know otherwise.
func (m *runModel) restartWatch(host int, pause time.Duration) {
	harness.WaitUntil(m.t, "the attempt has begun", func() bool {
		uploads, _ := m.client.ListUploads(m.t.Context(), m.remotePath)
		return slices.ContainsFunc(uploads, func(upload client.Upload) bool { return upload.Attempt == m.getAttemptID() })
	})
	time.Sleep(pause)
	m.logEvent("restart watch %d", host)
	m.hasScanGap = m.hasScanGap || host > 0
	m.killWatch(m.watches[host])
	m.watches[host] = m.startWatch(host)
}

// getAttemptID returns the ID of the current job as the catalog lists it.
func (m *runModel) getAttemptID() string {
	if m.shardCount > 0 {
		return fmt.Sprintf("job%d (%d shards)", m.jobNumber, m.shardCount)
	}
	return fmt.Sprint("job", m.jobNumber)
}

func (m *runModel) killWatch(watch *harness.Command) {
	require.NoError(m.t, watch.Process.Kill())
	result := watch.RequireEndBySignal(syscall.SIGKILL)
	m.logEvent("killed watch said: %s", result.Stderr)
}

// endJob kills the job with its watches, or lets the simulation fail, or leaves the watches suspended on hosts that the queue has given up.
func (m *runModel) endJob() {
	m.resumptions.Wait()
	switch choice := m.random.IntN(5); {
	case choice < 2:
		m.logEvent("kill the job")
		for _, watch := range m.watches {
			m.killWatch(watch)
		}
	case choice < 4 || len(m.staleWatches) > 0:
		m.logEvent("the simulation fails")
		require.NoError(m.t, os.WriteFile(m.untilFile, []byte([]string{"1\n", "REQUEUED\n"}[m.random.IntN(2)]), 0o644))
		for _, watch := range m.watches {
			m.logEvent("failed watch said: %s", watch.Wait().RequireExitCode(1).Stderr)
		}
		m.user.Run("get", m.remotePath, m.t.TempDir()).RequireExitCode(6)
	default:
		m.waitForAllUploads()
		m.logEvent("suspend the job's watches")
		for _, watch := range m.watches {
			require.NoError(m.t, watch.Process.Signal(syscall.SIGSTOP))
		}
		require.NoError(m.t, os.WriteFile(m.untilFile, []byte("1"), 0o644))
		m.staleWatches = m.watches
	}
}

// waitForAllUploads returns once each watch has reached the catalog. One that first does so after a later job is that job's successor.
func (m *runModel) waitForAllUploads() {
	harness.WaitUntil(m.t, "each shard has an upload", func() bool {
		uploads, _ := m.client.ListUploads(m.t.Context(), m.remotePath)
		return len(slices.DeleteFunc(uploads, func(upload client.Upload) bool {
			return upload.Attempt != m.getAttemptID() || !upload.Shard.IsDivided()
		})) == m.shardCount
	})
	for host, disk := range m.disks {
		line := fmt.Appendln(nil, "job", m.jobNumber)
		require.NoError(m.t, os.WriteFile(fmt.Sprintf("%s/stale%d.log", disk, host), line, 0o644))
		harness.WaitUntil(m.t, "the watch has saved a log", func() bool {
			return m.user.Run("cat", fmt.Sprintf("%s/stale%d.log", m.remotePath, host)).Stdout == string(line)
		})
	}
}

func (m *runModel) listSavedOutputs(ctx context.Context) (observedOutputs, error) {
	outputs := observedOutputs{}
	for entry, err := range m.client.List(ctx, m.remotePath, client.ListOptions{Recursive: true, IncludeExtents: true, SkipLeaseWait: true}) {
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return nil, err
		} else if entry.Content != 0 {
			outputs.addFile(entry.Path[len(m.remotePath)+1:], newSavedFile(entry))
		}
	}
	return outputs, nil
}

// checkInvariants may run beside the job. A listing of this size is one snapshot.
func (m *runModel) checkInvariants(ctx context.Context) error {
	m.observing.Lock()
	defer m.observing.Unlock()
	var files map[string]*modelFile
	var disks []observedOutputs
	m.withHistory(func() { files = m.history.listUnreleasedFiles() })
	// A rename can hide an entry from one scan of its disk.
	for range 2 {
		m.withHistory(func() {
			for _, disk := range m.history.disks {
				disks = append(disks, readLocalOutputs(disk))
			}
		})
	}
	saved, err := m.listSavedOutputs(ctx)
	if ctx.Err() != nil {
		return nil
	}
	m.withHistory(func() {
		if err == nil {
			err = errors.Join(m.history.checkOutputsAreWhole(saved), m.history.checkNames(saved),
				checkNothingIsLost(files, disks, saved), m.checkSubscriber(saved))
		}
	})
	if err != nil {
		m.logEvent("invariant violated")
	}
	return err
}

// checkSubscriber reads again after a mismatch, because an output may be replaced between the reads of two of its files.
// A NAME.~N~ that is not saved is the subscriber's own backup of the files that a new version has displaced.
func (m *runModel) checkSubscriber(saved observedOutputs) (err error) {
	for range 3 {
		received := readLocalOutputs(m.received)
		maps.DeleteFunc(received, func(name string, _ map[string]observedFile) bool {
			return saved[name] == nil && restoredSuffixPattern.MatchString(name) && !keptNamePattern.MatchString(name)
		})
		if err = m.history.checkOutputsAreWhole(received); err == nil {
			return nil
		}
	}
	return fmt.Errorf("at the subscriber: %w", err)
}

func (m *runModel) waitUntilPublished(version *modelVersion) {
	harness.WaitUntil(m.t, version.name+" is published", func() (isPublished bool) {
		saved, err := m.listSavedOutputs(m.t.Context())
		require.NoError(m.t, err)
		m.withHistory(func() { isPublished = version.isIn(version.name, saved[version.name]) })
		return isPublished || m.t.Failed()
	})
}

// finishRun lets the job succeed.
func (m *runModel) finishRun() {
	m.logEvent("the job succeeds")
	for _, layout := range m.layouts {
		m.signalPreviousGroup(layout)
	}
	logs := map[string]string{}
	for host, disk := range m.disks {
		name := fmt.Sprintf("host%d.log", host)
		content, err := os.ReadFile(disk + "/" + name)
		require.NoError(m.t, err)
		logs[name] = string(content)
	}
	m.withHistory(func() { m.history.isClosing = true })
	require.NoError(m.t, os.WriteFile(m.untilFile, []byte("0\n"), 0o644))
	for host, watch := range m.watches {
		m.logEvent("watch %d said: %s", host, watch.Wait().RequireExitCode(0).Stderr)
	}
	for _, watch := range m.staleWatches {
		require.NoError(m.t, watch.Process.Signal(syscall.SIGCONT))
		require.NotZero(m.t, watch.Wait().ExitCode)
	}
	m.resumptions.Wait()
	require.NoError(m.t, m.checkInvariants(m.t.Context()))
	m.checkDelivery(logs)
	for _, disk := range m.disks {
		m.checkScratch(readLocalOutputs(disk))
	}
}

func (m *runModel) checkDelivery(logs map[string]string) {
	directory := m.t.TempDir()
	m.user.MustRun("get", m.remotePath+"/", directory)
	downloaded := readLocalOutputs(directory)
	m.withHistory(func() {
		m.withdrawUnprovenVersions(downloaded)
		require.NoError(m.t, m.history.checkOutputsAreWhole(downloaded))
		require.Nil(m.t, m.history.findUndeliveredVersion(downloaded), "it is not published")
	})
	m.checkIncompleteOutputs(downloaded)
	for name, content := range logs {
		harness.RequireFileContent(m.t, directory+"/"+name, []byte(content))
	}
	harness.WaitUntil(m.t, "the subscriber has the latest version of every output", func() bool {
		received := readLocalOutputs(m.received)
		m.history.mutex.Lock()
		defer m.history.mutex.Unlock()
		for output := range m.history.versions {
			if m.history.findVersion(output, output, received[output]) != m.history.findVersion(output, output, downloaded[output]) {
				return m.t.Failed()
			}
		}
		return true
	})
}

// withdrawUnprovenVersions accepts a directory that only the first host has written as incomplete, if all of it is saved so. A host with
// a gap in its scans cannot tell that it never had a part. It is called with the history's mutex.
func (m *runModel) withdrawUnprovenVersions(saved observedOutputs) {
	for version := range m.dueInAttempt {
		isSparse := len(version.disks) < len(m.disks) && version.files[version.name] == nil
		for name, files := range saved {
			if m.hasScanGap && isSparse && strings.HasPrefix(name, "."+version.name+".~incomplete") && version.isIn(name, files) {
				version.isDue = false
				delete(m.dueInAttempt, version)
			}
		}
	}
}

// checkIncompleteOutputs requires that what an earlier job has left unsignalled on the last job's disks is kept under another name.
func (m *runModel) checkIncompleteOutputs(saved observedOutputs) {
	for _, disk := range m.disks {
		local := readLocalOutputs(disk)
		for output, versions := range m.history.versions {
			if latest := versions[len(versions)-1]; !latest.isSignalled && latest.isStartedOn[disk] {
				require.Positive(m.t, len(local[output])+len(local[output+".temp"]), "the source of %s is gone", output)
				require.Contains(m.t, slices.Collect(maps.Keys(saved)), "."+output+".~incomplete~")
				m.logEvent("%s is kept as incomplete", output)
			}
		}
	}
}

// checkScratch requires that --remove-source has freed all that the last job has written.
func (m *runModel) checkScratch(remaining observedOutputs) {
	for version := range m.dueInAttempt {
		for path, file := range version.files {
			actual := remaining[version.name][path]
			require.False(m.t, m.removesSource && actual != nil && actual(file.content), "%s is still on scratch", path)
		}
	}
	for name := range remaining {
		require.False(m.t, strings.HasPrefix(name, ".depotfs"), "%s is left on scratch", name)
	}
}
