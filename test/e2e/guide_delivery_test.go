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

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

var (
	deliverySeedCount = flag.Uint64("delivery-seeds", 0, "number of seeds of the guide's recipes under faults")
	deliveryMinAge    = flag.Duration("delivery-min-age", time.Second, "their --min-age; a step of the simulation takes three times as long")
	deliveryPython    = flag.String("delivery-python", "", "an interpreter with the depotfs package, h5py and pandas, for the guide's notebook")
	deliveryUsesWAN   = flag.Bool("delivery-wan", false, "give the sites the addresses of bench/wan")
)

const (
	deliveryStepCount = 10
	// deliverySimulation copies the outputs in $EXPECTED, with a checkpoint in every other step, from which it restarts.
	// In step $CRASH it fails, and in step $HANG it waits to be killed.
	deliverySimulation = `#!/bin/bash -e
cd "$1"
last=$(cat chk????/step 2>/dev/null | tail -1)
touch energy.dat && truncate -s $((last * 5)) energy.dat
for ((step = last + 1; step <= $STEP_COUNT; step++)); do
	number=$(printf %04d $step) outputs=plt$number
	((step % 2)) || outputs+=" chk$number"
	for name in $outputs; do rm -rf $name.temp; mkdir $name.temp; cp -r $EXPECTED/$name/Level_0 $name.temp; done
	sleep $((2 * MIN_AGE_MS))e-3
	[ $step != "$CRASH" ] || exit 139
	[ $step != "$HANG" ] || sleep 10000
	cp $EXPECTED/plt_$number.h5 next.tmp && mv next.tmp plt_$number.h5
	echo $number >> energy.dat
	for name in $outputs; do cp $EXPECTED/$name/step $name.temp; rm -rf $name; mv $name.temp $name; done
	sleep ${MIN_AGE_MS}e-3
done
`
	// recordingAnalysis stands for the guide's "du". It prints one line, with the output and the digest of each of its files.
	recordingAnalysis = `du() { echo "$2" $(find "$2" -type f -exec sha256sum {} + | sed 's/  /:/'); }`
	writePlotsScript  = `import h5py, numpy, sys
for step in range(1, int(sys.argv[2]) + 1):
    with h5py.File(f"{sys.argv[1]}/plt_{step:04}.h5", "w") as plot:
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
	t                 *testing.T
	random            *rand.Rand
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
	for seed := range *deliverySeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newDeliveryScenario(t, seed)
			s.runJobChain(seed%2 == 1)
			s.checkDelivery()
		})
	}
}

func newDeliveryScenario(t *testing.T, seed uint64) *deliveryScenario {
	topology := &localcluster.Topology{Sites: make([]localcluster.Site, 6)}
	for index := range topology.Sites {
		topology.Sites[index] = localcluster.Site{Name: localcluster.FormatSiteName(index), Depots: make([]localcluster.Depot, 1)}
		if *deliveryUsesWAN {
			topology.Sites[index].Address = netip.AddrFrom4([4]byte{192, 0, 2, byte(int(seed)*len(topology.Sites) + index + 1)})
		}
	}
	s := &deliveryScenario{
		Cluster: harness.StartCluster(t, localcluster.Options{Topology: topology}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		expectedDirectory: t.TempDir(), eventCounts: map[string]int{},
	}
	expected := watchedRun{t: t, source: s.expectedDirectory}
	for step := 1; step <= deliveryStepCount; step++ {
		for _, series := range []string{"plt", "chk"}[:2-step%2] {
			output := fmt.Sprintf("%s%04d", series, step)
			expected.writeFile(output+"/step", fmt.Sprintln(step))
			for rank := range 4 {
				harness.WriteRandomFile(t, fmt.Sprintf("%s/%s/Level_0/rank%d", s.expectedDirectory, output, rank), 2<<20)
			}
		}
		harness.WriteRandomFile(t, fmt.Sprintf("%s/plt_%04d.h5", s.expectedDirectory, step), 256<<10)
		require.NoError(t, appendToFile(s.expectedDirectory+"/energy.dat", fmt.Appendf(nil, "%04d\n", step)))
	}
	s.notebookShell = newGuideShell(t, s.AdminAt(s.Sites()[4]))
	if *deliveryPython != "" {
		require.Zero(t, s.notebookShell.startScript(t.Context(), fmt.Sprintf(`%s -c "$CODE" %s %d`, *deliveryPython, s.expectedDirectory, deliveryStepCount), "CODE="+writePlotsScript)())
	}
	for index, siteIndex := range []int{1, 2, 5} {
		s.subscriberShells, s.subscribers = append(s.subscriberShells, newGuideShell(t, s.AdminAt(s.Sites()[siteIndex]))), append(s.subscribers, nil)
		s.startSubscriber(index)
	}
	return s
}

func (s *deliveryScenario) recordEvent(event string) {
	s.t.Log(event)
	s.eventCounts[event]++
}

func (s *deliveryScenario) startSubscriber(index int) {
	shell := s.subscriberShells[index]
	recipe := strings.ReplaceAll(strings.TrimSpace(shell.readScript("## Subscribing")), "\n    ", "\n")
	s.subscribers[index] = shell.startInBackground(strings.Replace(recipe, "#!/bin/sh\n", "#!/bin/sh\n"+recordingAnalysis+"\n", 1))
}

// injectFaults keeps one site down most of the time, kills a subscriber every three seconds on average, and keeps the notebook running.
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
			site := s.Sites()[s.random.IntN(len(s.Sites()))]
			s.killedNodes = slices.DeleteFunc(s.Nodes(), func(node localcluster.Node) bool { return node.Site != site })
			s.Kill(s.killedNodes...)
			s.recordEvent("site killed")
		}
	}
	// The notebook's file must be at a subscriber, and thus saved.
	if *deliveryPython != "" && (s.notebook == nil || s.notebook.hasExited()) && s.readAnalyses(0)["plt_0002.h5"] != nil {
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

// runJobChain lets three jobs crash or be killed, and the fourth succeed.
func (s *deliveryScenario) runJobChain(hasOwnScratch bool) {
	shell, scratch := newGuideShell(s.t, s.User), s.t.TempDir()
	install := `cat > simulation <<'END'` + "\n" + deliverySimulation + "END\n"
	script := install + shell.readScript("## From a batch script")
	if hasOwnScratch {
		script = strings.Replace(script, "depotfs put", shell.readScript("a scratch disk of its own")+"depotfs put", 1)
	}
	startJob := func(ending string) *backgroundScript {
		if hasOwnScratch {
			scratch = s.t.TempDir()
		}
		return shell.startInBackground(script, ending, "SCRATCH="+scratch, "EXPECTED="+s.expectedDirectory, fmt.Sprint("STEP_COUNT=", deliveryStepCount),
			fmt.Sprint("MIN_AGE=", *deliveryMinAge), fmt.Sprint("MIN_AGE_MS=", deliveryMinAge.Milliseconds()))
	}
	injectFaultsUntil := func(description string, condition func() bool) {
		for deadline := time.Now().Add(harness.Timeout + 3*deliveryStepCount**deliveryMinAge); !condition(); s.injectFaults() {
			require.True(s.t, time.Now().Before(deadline), "timed out waiting until %s", description)
		}
	}
	for jobIndex := range 3 {
		step := 3 + 2*jobIndex + s.random.IntN(2)
		if s.random.IntN(2) == 0 {
			job := startJob(fmt.Sprint("CRASH=", step))
			injectFaultsUntil("the job has crashed", job.hasExited)
			require.Equal(s.t, 1, job.exitCode)
			s.recordEvent("job crashed")
		} else {
			job := startJob(fmt.Sprint("HANG=", step))
			injectFaultsUntil("the job is near its time limit", func() bool {
				require.False(s.t, job.hasExited(), "the job has exited")
				_, err := os.Stat(fmt.Sprintf("%s/run-42/plt%04d.temp", scratch, step))
				return err == nil && (!hasOwnScratch || s.hasSavedStep(step-2) && s.hasSavedStep(step-1)) // what is unsaved would be lost with the disk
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
	require.Empty(s.t, readFiles(s.t, scratch+"/run-42"))
}

func (s *deliveryScenario) hasSavedStep(step int) bool {
	for _, name := range []string{fmt.Sprintf("plt%04d", step), fmt.Sprintf("plt_%04d.h5", step), fmt.Sprintf("chk%04d", max(2, step-step%2))} {
		if s.Run("export", "/runs/42/"+name, "-").ExitCode != 0 {
			return false
		}
	}
	return strings.Contains(s.Run("cat", "/runs/42/energy.dat").Stdout, fmt.Sprintf("%04d\n", step))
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
	endedAt, expected, byOutput := time.Now(), computeDigests(readFiles(s.t, s.expectedDirectory)), map[string]map[string]string{}
	for name, digest := range expected {
		if output, _, _ := strings.Cut(name, "/"); strings.HasPrefix(output, "plt") {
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
	if s.waitForNotebook(); *deliveryPython != "" {
		require.Equal(s.t, 32, strings.Count(s.MustRun("cat", "/analysis/42/mean.csv").Stdout, ",2.0\n"))
	}
	destination := s.t.TempDir()
	s.MustRun("get", "/runs/42", destination)
	require.Equal(s.t, expected, computeDigests(readFiles(s.t, destination)))
	s.t.Log("events:", s.eventCounts)
}
