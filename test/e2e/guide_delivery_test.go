package e2e

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var (
	deliverySeedCount = flag.Uint64("delivery-seeds", 0, "number of seeds of the guide's recipes under faults")
	deliveryFirstSeed = flag.Uint64("delivery-first-seed", 0, "the first of those seeds")
	deliveryMinAge    = flag.Duration("delivery-min-age", time.Second, "their --min-age; a step of the simulation takes three times as long")
	deliveryPython    = flag.String("delivery-python", "", "an interpreter with the depotfs package, h5py and pandas, for the guide's notebook")
	deliveryLossCount = flag.Int("delivery-lost-sites", 1, "the number of sites that each fault kills")
	deliveryUsesWAN   = flag.Bool("delivery-wan", false, "give the sites the addresses of bench/wan")
)

const (
	deliveryStepCount  = 16
	deliveryOutputSize = 4 << 20
	// deliverySimulation copies the outputs of each step from $EXPECTED, and restarts from $CHECKPOINT, or else from its last renamed one.
	// It waits until a step fits into $SCRATCH_BYTES, and pauses when each file is half written. There it fails in step $CRASH, and waits
	// to be killed in step $HANG. It records that step in $PROGRESS.
	deliverySimulation = `#!/bin/bash -e
cd "$1"
[ -z "$SUFFIX" ] || CHECKPOINT=${CHECKPOINT:-$(ls | grep -x 'chk[0-9]*' | tail -1)}
last=0
for ((step = 1; step <= STEP_COUNT; step++)); do
	[ -n "$CHECKPOINT" ] && [ -e "$EXPECTED/$step/$CHECKPOINT" ] || continue
	diff -r "$EXPECTED/$step/$CHECKPOINT" "$CHECKPOINT" || exit 99
	last=$step
done
touch energy.dat && truncate -s $((last * 5)) energy.dat
measure() { find "$1" -type f -printf '%s\n' 2>/dev/null | awk '{ sum += $1 } END { print sum + 0 }'; }
for ((step = last + 1; step <= STEP_COUNT; step++)); do
	while (($(measure .) + $(measure $EXPECTED/$step) > SCRATCH_BYTES)); do
		for ((later = step; later <= STEP_COUNT; later++)); do
			for name in $(ls $EXPECTED/$later); do rm -rf $name$SUFFIX; done
		done
		sleep 0.2
	done
	for size in 100000 1G; do
		for name in $(ls $EXPECTED/$step); do
			for file in $(cd $EXPECTED/$step; find $name -type f); do
				target=$name$SUFFIX${file#$name}
				mkdir -p $(dirname $target) && head -c $size $EXPECTED/$step/$file > $target
			done
		done
		[ $size != 1G ] || break
		sleep $((2 * MIN_AGE_MS))e-3
		echo $step > $PROGRESS
		[ $step != "$CRASH" ] || exit 139
		[ $step != "$HANG" ] || sleep 10000
	done
	printf '%04d\n' $step >> energy.dat
	for name in $([ -z "$SUFFIX" ] || ls -r $EXPECTED/$step); do
		[ ! -d $name ] || mv $name "$(mktemp -d $PROGRESS.XXXXXX)"
		mv $name$SUFFIX $name
	done
	sleep ${MIN_AGE_MS}e-3
done
`
	// recordingAnalysis stands for the guide's "du". It prints one line, with the output and the digest of each of its files.
	recordingAnalysis = `du() { echo "$2" $(find "$2" -type f -exec sha256sum {} + | sed 's/  /:/'); }`
	writePlotsScript  = `import h5py, numpy, sys
for step in range(1, int(sys.argv[2]) + 1):
    with h5py.File(f"{sys.argv[1]}/{step}/plt_{step:04}.h5", "w") as plot:
        plot["density"] = numpy.full((32, 32, 32), step)`
)

// backgroundScript is a script of the guide that may be killed with all its processes.
type backgroundScript struct {
	kill     context.CancelFunc
	exited   chan struct{}
	exitCode int
}

func (s guideShell) startInBackground(script string, variables ...string) *backgroundScript {
	ctx, kill := context.WithCancel(s.t.Context())
	started, waitForExitCode := &backgroundScript{kill: kill, exited: make(chan struct{})}, s.startScript(ctx, script, variables...)
	go func() {
		defer close(started.exited)
		started.exitCode = waitForExitCode()
	}()
	s.t.Cleanup(func() { <-started.exited })
	return started
}

func (b *backgroundScript) hasExited() bool {
	select {
	case <-b.exited:
		return true
	default:
		return false
	}
}

func (b *backgroundScript) killAndWait() {
	b.kill()
	<-b.exited
}

// deliveryScenario is a chain of jobs at one site, subscribers at three others, and a notebook at a fifth. One goroutine injects all faults.
type deliveryScenario struct {
	*harness.Cluster
	t             *testing.T
	random        *rand.Rand
	layout        layout
	hasOwnScratch bool
	// expectedDirectory has the outputs of each step in a directory with its number.
	expectedDirectory string
	subscriberShells  []guideShell
	subscribers       []*backgroundScript
	notebookShell     guideShell
	notebook          *backgroundScript
	killedNodes       []localcluster.Node
	nextSiteFaultAt   time.Time
	eventCounts       map[string]int
}

func TestGuideDeliversARunUnderFaults(t *testing.T) {
	if *deliverySeedCount == 0 {
		t.Skip("needs -delivery-seeds")
	}
	for seed := *deliveryFirstSeed; seed < *deliveryFirstSeed+*deliverySeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newDeliveryScenario(t, seed)
			s.runJobChain()
			s.checkDelivery()
		})
	}
}

func newDeliveryScenario(t *testing.T, seed uint64) *deliveryScenario {
	topology := &localcluster.Topology{Sites: make([]localcluster.Site, 6)}
	for index := range topology.Sites {
		topology.Sites[index] = localcluster.Site{Name: localcluster.FormatSiteName(index), Depots: make([]localcluster.Depot, 1)}
		if *deliveryUsesWAN {
			topology.Sites[index].Address = netip.AddrFrom4([4]byte{192, 0, 2, byte(int(seed-*deliveryFirstSeed)*len(topology.Sites) + index + 1)})
		}
	}
	s := &deliveryScenario{
		Cluster: harness.StartCluster(t, localcluster.Options{Topology: topology}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		expectedDirectory: t.TempDir(), eventCounts: map[string]int{},
		layout: simulationLayouts[seed%4], hasOwnScratch: seed/4%2 == 1,
	}
	t.Logf("%s; each job has its own scratch disk: %t", s.layout.code, s.hasOwnScratch)
	for step := 1; step <= deliveryStepCount; step++ {
		for _, names := range [][]string{s.layout.plotFiles, s.layout.checkpointFiles}[:2-step%2] {
			for _, name := range names {
				name = fmt.Sprintf(name, step)
				watchedRun{t: t, source: s.getStepDirectory(step)}.writeFile(name,
					string(sampledata.GenerateBytes(name, deliveryOutputSize/len(names))))
			}
		}
	}
	s.notebookShell = newGuideShell(t, s.AdminAt(s.Sites()[4]))
	if s.hasNotebook() {
		require.Zero(t, s.notebookShell.startScript(t.Context(), fmt.Sprintf(`%s -c "$CODE" %s %d`, *deliveryPython, s.expectedDirectory, deliveryStepCount), "CODE="+writePlotsScript)())
	}
	for index, siteIndex := range []int{1, 2, 5} {
		s.subscriberShells, s.subscribers = append(s.subscriberShells, newGuideShell(t, s.AdminAt(s.Sites()[siteIndex]))), append(s.subscribers, nil)
		s.startSubscriber(index)
	}
	return s
}

func (s *deliveryScenario) getStepDirectory(step int) string {
	return fmt.Sprint(s.expectedDirectory, "/", step)
}

// hasNotebook reports whether the run also has the HDF5 files that the guide's notebook reads. The flags of AMReX match them.
func (s *deliveryScenario) hasNotebook() bool { return *deliveryPython != "" && s.layout.isRenamed }

// readExpectedFiles returns the contents of the outputs of all steps, by their paths below the run.
func (s *deliveryScenario) readExpectedFiles() map[string]string {
	files := map[string]string{}
	for step := 1; step <= deliveryStepCount; step++ {
		maps.Copy(files, readFiles(s.t, s.getStepDirectory(step)))
	}
	return files
}

func (s *deliveryScenario) recordEvent(event string) {
	s.t.Log(event)
	s.eventCounts[event]++
}

func (s *deliveryScenario) startSubscriber(index int) {
	shell := s.subscriberShells[index]
	recipe := strings.ReplaceAll(strings.TrimSpace(shell.readScript("## Subscribing")), "\n    ", "\n")
	recipe = strings.Replace(recipe, "'plt*'", "'"+s.layout.plotPattern+"'", 1)
	s.subscribers[index] = shell.startInBackground(strings.Replace(recipe, "#!/bin/sh\n", "#!/bin/sh\n"+recordingAnalysis+"\n", 1))
}

// injectFaults keeps sites down most of the time, kills a subscriber every three seconds on average, and keeps the notebook running.
func (s *deliveryScenario) injectFaults() {
	time.Sleep(200 * time.Millisecond)
	for index, subscriber := range s.subscribers {
		require.False(s.t, subscriber.hasExited(), "subscriber %d has exited", index)
		if s.random.IntN(45) == 0 {
			s.recordEvent("subscriber killed")
			subscriber.killAndWait()
			s.startSubscriber(index)
		}
	}
	if time.Now().After(s.nextSiteFaultAt) {
		if s.nextSiteFaultAt = time.Now().Add(time.Duration(3+s.random.IntN(10)) * time.Second); s.killedNodes != nil {
			s.Start(s.killedNodes...)
			s.killedNodes, s.nextSiteFaultAt = nil, time.Now().Add(3*time.Second)
		} else {
			var sites []exnode.Site
			for len(sites) < *deliveryLossCount {
				if site := s.Sites()[s.random.IntN(len(s.Sites()))]; !slices.Contains(sites, site) {
					sites = append(sites, site)
				}
			}
			s.killedNodes = slices.DeleteFunc(s.Nodes(), func(node localcluster.Node) bool { return !slices.Contains(sites, node.Site) })
			s.Kill(s.killedNodes...)
			s.recordEvent("site killed")
		}
	}
	// The notebook's file must be at a subscriber, and thus saved.
	if s.hasNotebook() && (s.notebook == nil || s.notebook.hasExited()) && s.readAnalyses(0)["plt_0002.h5"] != nil {
		s.waitForNotebook()
		guide, err := os.ReadFile("../../docs/guide.md")
		require.NoError(s.t, err)
		_, code, _ := strings.Cut(string(guide), "```python\n")
		code, _, _ = strings.Cut(code, "```")
		s.notebook = s.notebookShell.startInBackground(*deliveryPython+` -c "$CODE"`, "CODE="+code)
	}
}

func (s *deliveryScenario) waitForNotebook() {
	if s.notebook != nil {
		<-s.notebook.exited
		require.Zero(s.t, s.notebook.exitCode, "the notebook has failed")
		s.recordEvent("notebook run")
	}
}

// runJobChain lets three jobs crash or be killed, and the fourth succeed. Their scratch disk holds a third of the run.
func (s *deliveryScenario) runJobChain() {
	shell, scratch, progressPath, runBytes := newGuideShell(s.t, s.User), s.t.TempDir(), s.t.TempDir()+"/step", 0
	for _, content := range s.readExpectedFiles() {
		runBytes += len(content)
	}
	batchScript := shell.readScript("## From a batch script")
	require.Contains(s.t, batchScript, simulationLayouts[0].readFlags(s.t))
	script := "cat > simulation <<'END'\n" + deliverySimulation + "END\n" +
		strings.Replace(batchScript, simulationLayouts[0].readFlags(s.t), s.layout.readFlags(s.t), 1)
	// Otherwise the next job finds every complete output on its disk, and publishes it.
	restartsFromCluster := s.hasOwnScratch || !s.layout.isRenamed
	if restartsFromCluster {
		recipe := strings.Replace(shell.readScript("restart from the newest published one"), "chk[0-9]*", s.layout.checkpointPattern, 1)
		script = strings.Replace(script, "depotfs put", recipe+"depotfs put", 1)
	}
	startJob := func(ending string) *backgroundScript {
		if s.hasOwnScratch {
			scratch = s.t.TempDir()
		}
		require.NoError(s.t, os.RemoveAll(progressPath))
		return shell.startInBackground(script, ending, "SCRATCH="+scratch, "EXPECTED="+s.expectedDirectory, "PROGRESS="+progressPath,
			"SUFFIX="+s.layout.getTemporarySuffix(), fmt.Sprint("STEP_COUNT=", deliveryStepCount), fmt.Sprint("SCRATCH_BYTES=", runBytes/3),
			fmt.Sprint("MIN_AGE=", *deliveryMinAge), fmt.Sprint("MIN_AGE_MS=", deliveryMinAge.Milliseconds()))
	}
	injectFaultsUntil := func(description string, condition func() bool) {
		for deadline := time.Now().Add(harness.Timeout + 3*deliveryStepCount**deliveryMinAge); !condition(); s.injectFaults() {
			require.True(s.t, time.Now().Before(deadline), "timed out waiting until %s", description)
		}
	}
	for jobIndex := range 3 {
		step := 3 + 4*jobIndex + s.random.IntN(4)
		if s.random.IntN(2) == 0 {
			job := startJob(fmt.Sprint("CRASH=", step))
			injectFaultsUntil("the job has crashed", job.hasExited)
			require.Equal(s.t, 1, job.exitCode)
			s.recordEvent("job crashed")
		} else {
			job := startJob(fmt.Sprint("HANG=", step))
			injectFaultsUntil("the job is near its time limit", func() bool {
				require.False(s.t, job.hasExited(), "the job has exited")
				progress, _ := os.ReadFile(progressPath)
				return string(progress) == fmt.Sprintln(step) && (!restartsFromCluster || s.hasSavedAllBeforeRestart(step))
			})
			for range s.random.IntN(15) {
				s.injectFaults()
			}
			job.killAndWait()
			s.recordEvent("job killed")
		}
		s.Run("export", "/runs/42", "-").RequireExitCode(6)
	}
	job := startJob("CRASH=")
	injectFaultsUntil("the last job has ended", job.hasExited)
	require.Zero(s.t, job.exitCode)
	require.Empty(s.t, slices.Collect(maps.Keys(readFiles(s.t, scratch+"/run-42"))))
}

// hasSavedAllBeforeRestart reports whether a kill in currentStep loses only what the next job writes again. That job restarts
// from the newest checkpoint that has its signal, or from an earlier one.
func (s *deliveryScenario) hasSavedAllBeforeRestart(currentStep int) bool {
	lastStep := (currentStep - 1) &^ 1
	if !s.layout.isRenamed {
		lastStep = currentStep&^1 - 2
	}
	published := strings.Fields(strings.ReplaceAll(s.Run("ls", "/runs/42").Stdout, "/", ""))
	for step := 1; step <= lastStep; step++ {
		outputs, err := os.ReadDir(s.getStepDirectory(step))
		require.NoError(s.t, err)
		for _, output := range outputs {
			if !slices.Contains(published, output.Name()) && (step < lastStep || s.layout.isPlot(output.Name())) {
				return false
			}
		}
	}
	return lastStep == 0 || strings.Contains(s.Run("cat", "/runs/42/energy.dat", "--length", "1000").Stdout, fmt.Sprintf("%04d\n", lastStep))
}

// readAnalyses returns, for each output and each analysis of it, the digests by the path below the run.
func (s *deliveryScenario) readAnalyses(subscriberIndex int) map[string][]map[string]string {
	analyses := map[string][]map[string]string{}
	content, _ := os.ReadFile(s.subscriberShells[subscriberIndex].directory + "/sizes.txt")
	for line := range strings.Lines(strings.ReplaceAll(string(content), "runs/42/", "")) {
		fields, digests := strings.Fields(line), map[string]string{}
		for _, field := range fields[1:] {
			digest, name, _ := strings.Cut(field, ":")
			digests[name] = digest
		}
		analyses[fields[0]] = append(analyses[fields[0]], digests)
	}
	return analyses
}

func computeDigests(contents map[string]string) map[string]string {
	digests := map[string]string{}
	for name, content := range contents {
		digests[name] = fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	}
	return digests
}

func (s *deliveryScenario) checkDelivery() {
	endedAt, expected, byOutput := time.Now(), computeDigests(s.readExpectedFiles()), map[string]map[string]string{}
	for name, digest := range expected {
		if output, _, _ := strings.Cut(name, "/"); s.layout.isPlot(output) {
			if byOutput[output] == nil {
				byOutput[output] = map[string]string{}
			}
			byOutput[output][name] = digest
		}
	}
	for index, shell := range s.subscriberShells {
		harness.WaitUntil(s.t, fmt.Sprint("subscriber ", index, " has analyzed and deleted every output"), func() bool {
			remaining, _ := os.ReadDir(shell.directory + "/runs/42")
			return len(s.readAnalyses(index)) >= len(byOutput) && len(remaining) == 0
		})
		analyses := s.readAnalyses(index)
		require.ElementsMatch(s.t, slices.Collect(maps.Keys(byOutput)), slices.Collect(maps.Keys(analyses)))
		for output, all := range analyses {
			require.Equal(s.t, byOutput[output], all[0], "the first analysis of %s by subscriber %d", output, index)
			for _, repeated := range all[1:] { // a kill may have interrupted the deletion
				require.Subset(s.t, byOutput[output], repeated)
				s.eventCounts["analysis repeated"]++
			}
		}
	}
	s.t.Logf("the subscribers are done %v after the last job", time.Since(endedAt).Round(100*time.Millisecond))
	if s.waitForNotebook(); s.hasNotebook() {
		require.Equal(s.t, 32, strings.Count(s.MustRun("cat", "/analysis/42/mean.csv").Stdout, ",2.0\n"))
	}
	destination := s.t.TempDir()
	s.MustRun("get", "/runs/42", destination)
	var energies string
	for step := range deliveryStepCount {
		energies += fmt.Sprintf("%04d\n", step+1)
	}
	maps.Copy(expected, computeDigests(map[string]string{"energy.dat": energies}))
	require.Equal(s.t, expected, computeDigests(readFiles(s.t, destination)))
	s.t.Log("events:", s.eventCounts)
}
