package consensus

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	scheduleLength      = flag.Int("schedule-length", 3, "number of faults in each enumerated schedule")
	scheduleLimit       = flag.Int("schedule-limit", 40, "number of enumerated schedules to sample for each group; 0 runs all")
	simulationSeedCount = flag.Uint64("simulation-seeds", 4, "number of random schedules for each group")
)

const (
	// demotionWaitTicks outlasts an election, a demotion and half of the simulated repair window.
	demotionWaitTicks = 170
	// shardCount is the number of parallel subtests that share a complete enumeration.
	shardCount = 4
)

type faultKind string

const (
	faultStop      faultKind = "is stopped, or started"
	faultPause     faultKind = "is paused, or resumed"
	faultIsolation faultKind = "is isolated, or reconnected"
	faultRestart   faultKind = "restarts"
	faultOldDisk   faultKind = "restarts with an old disk"
	faultEmptyDisk faultKind = "restarts with an empty disk"

	faultRemoval     faultKind = "is removed from the group"
	faultBulkDelay   faultKind = "receives no entries"
	faultBulkRelease faultKind = "and all others receive entries again"
)

var faultKinds = []faultKind{faultStop, faultPause, faultIsolation, faultRestart, faultOldDisk, faultEmptyDisk}

// scheduledFault is a fault of one node, and the time until the next one.
type scheduledFault struct {
	nodeIndex int
	kind      faultKind
	waitTicks int
}

func (s *simulation) injectFault(fault scheduledFault) {
	node := s.nodes[fault.nodeIndex]
	s.recordEvent("%s %s", node.config.Self.Name, fault.kind)
	switch fault.kind {
	case faultStop:
		if node.process == nil {
			s.startProcess(node)
		} else {
			s.stopProcess(node)
		}
	case faultPause:
		node.isPaused = !node.isPaused
	case faultIsolation:
		s.setIsolated(fault.nodeIndex, !node.links[fault.nodeIndex].isBlocked)
	case faultRestart:
		s.stopProcess(node)
		s.startProcess(node)
	case faultOldDisk:
		s.replaceDisk(node, node.oldDisk.cloneSynced())
	case faultEmptyDisk:
		s.replaceDisk(node, newTestDisk())
	case faultRemoval:
		node.isRemoved = true
		for _, other := range s.listRunning() {
			other.process.loop.requestMemberChange(memberChange{member: node.config.Self, remove: true})
		}
	case faultBulkDelay:
		node.isBulkDelayed = true
	case faultBulkRelease:
		for _, other := range s.nodes {
			other.isBulkDelayed = false
		}
	}
	s.runTicks(fault.waitTicks)
}

func listFaults(memberCount int, waits ...int) (faults []scheduledFault) {
	for nodeIndex := range memberCount {
		for _, kind := range faultKinds {
			for _, waitTicks := range waits {
				faults = append(faults, scheduledFault{nodeIndex, kind, waitTicks})
			}
		}
	}
	return faults
}

// enumerateSchedules yields every way to pick one fault from each of choices.
func enumerateSchedules(choices [][]scheduledFault) iter.Seq[[]scheduledFault] {
	return func(yield func([]scheduledFault) bool) {
		if len(choices) == 0 {
			yield(nil)
			return
		}
		for rest := range enumerateSchedules(choices[1:]) {
			for _, first := range choices[0] {
				if !yield(append([]scheduledFault{first}, rest...)) {
					return
				}
			}
		}
	}
}

// runSchedules runs the enumeration of choices, or a fixed sample of it, each on a copy of one group.
func runSchedules(t *testing.T, memberCount int, choices ...[]scheduledFault) {
	schedules := slices.Collect(enumerateSchedules(choices))
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(schedules), func(i, j int) { schedules[i], schedules[j] = schedules[j], schedules[i] })
	if *scheduleLimit > 0 {
		schedules = schedules[:min(*scheduleLimit, len(schedules))]
	}
	t.Logf("%d schedules for %d members", len(schedules), memberCount)
	for shard := range slices.Chunk(schedules, len(schedules)/shardCount+1) {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			t.Parallel()
			group := newStoppedGroup(t, memberCount)
			for _, schedule := range shard {
				group.runSchedule(schedule...)
			}
		})
	}
}

// runSchedule also requires the availability that docs/recovery.md promises while the stopped nodes stay down.
func (s *simulation) runSchedule(schedule ...scheduledFault) {
	s.runScenario(func(s *simulation) {
		isFaulty := map[int]bool{}
		for _, fault := range schedule {
			s.injectFault(fault)
			isFaulty[fault.nodeIndex] = true
		}
		s.reconnectAll()
		running := s.listRunning()
		hasMajority := 2*len(running) > len(s.nodes)
		intact := slices.DeleteFunc(running, func(node *simulatedNode) bool { return node.process.Status().Recovering })
		if len(intact) >= len(s.nodes)-1 || (len(s.nodes) > 3 && len(isFaulty) <= 2 && hasMajority) {
			s.recordEvent("every running node is reconnected")
			s.requireReads()
		}
	})
}

func TestAcknowledgedWriteSurvivesALongAbsenceAndTwoOldDisks(t *testing.T) {
	newStoppedGroup(t, 3).runSchedule(
		scheduledFault{2, faultStop, demotionWaitTicks}, scheduledFault{0, faultOldDisk, 0}, scheduledFault{1, faultOldDisk, demotionWaitTicks})
}

func TestVoterThatWasLongIsolatedRestoresTheQuorum(t *testing.T) {
	newStoppedGroup(t, 3).runSchedule(scheduledFault{2, faultIsolation, demotionWaitTicks}, scheduledFault{0, faultStop, 0})
}

func TestEverySequenceOfFaults(t *testing.T) {
	t.Parallel()
	for memberCount := 3; memberCount <= 5; memberCount++ {
		choices := slices.Repeat([][]scheduledFault{listFaults(memberCount, 0, demotionWaitTicks)}, *scheduleLength-1)
		runSchedules(t, memberCount, append(choices, listFaults(memberCount, demotionWaitTicks))...)
	}
}

// The second fault hits each tick of the restart, the election and the change of voters that the first one causes.
func TestEveryTimingOfTwoFaults(t *testing.T) {
	t.Parallel()
	var waits []int
	for waitTicks := range demotionWaitTicks {
		if waitTicks < 2*electionTicks || (waitTicks >= replacementTicks-heartbeatTicks && waitTicks < replacementTicks+electionTicks) {
			waits = append(waits, waitTicks)
		}
	}
	for memberCount := 3; memberCount <= 6; memberCount++ {
		runSchedules(t, memberCount, listFaults(memberCount, waits...), listFaults(memberCount, 2*electionTicks))
	}
}

// Up to two voters hear of a change but lack its entries. Then up to two disks are lost, and up to two nodes are isolated.
func TestEveryLossOfDisksDuringAChangeOfVoters(t *testing.T) {
	t.Parallel()
	release := []scheduledFault{{0, faultBulkRelease, 4 * electionTicks}}
	for memberCount := 4; memberCount <= 5; memberCount++ {
		listKind := func(kind faultKind, waitTicks int) (faults []scheduledFault) {
			for nodeIndex := range memberCount {
				faults = append(faults, scheduledFault{nodeIndex, kind, waitTicks})
			}
			return faults
		}
		delays, losses, isolations := listKind(faultBulkDelay, electionTicks), listKind(faultEmptyDisk, 0), listKind(faultIsolation, 0)
		runSchedules(t, memberCount, delays, delays, []scheduledFault{{0, faultRemoval, 4}, {1, faultRemoval, 8}}, losses, losses, isolations, isolations, release)
		if memberCount == simulatedSiteCount+1 {
			var returns []scheduledFault
			for waitTicks := range 2 * electionTicks {
				returns = append(returns, scheduledFault{0, faultStop, waitTicks})
			}
			runSchedules(t, memberCount, []scheduledFault{{0, faultStop, demotionWaitTicks}}, delays[1:], returns, losses[1:], losses[1:], isolations[:1], release)
		}
	}
}

// injectRandomFaults adds one-way cuts, unequal delays and slow disks to the enumerated kinds of fault.
func (s *simulation) injectRandomFaults(seed uint64) {
	random := rand.New(rand.NewPCG(seed, uint64(len(s.nodes))))
	s.recordEvent("seed %d", seed)
	for range 40 {
		nodeIndex, otherIndex := random.IntN(len(s.nodes)), random.IntN(len(s.nodes))
		leaderIndex := slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.process != nil && node.process.IsLeader() })
		if random.IntN(4) == 0 && leaderIndex >= 0 {
			nodeIndex = leaderIndex
		}
		switch node := s.nodes[nodeIndex]; random.IntN(12) {
		case 0:
			s.recordEvent("the link from node %d to node %d is blocked", nodeIndex, otherIndex)
			node.links[otherIndex].isBlocked = true
		case 1:
			for index := range node.links {
				node.links[index].delayTicks = random.IntN(8)
			}
		case 2:
			node.syncTicks = random.IntN(12)
		case 3:
			node.oldDisk = node.disk.cloneSynced()
		case 4, 5, 6:
			s.recordEvent("every node is started and reconnected")
			s.reconnectAll()
			s.startAll()
		default:
			s.injectFault(scheduledFault{nodeIndex: nodeIndex, kind: faultKinds[random.IntN(len(faultKinds))]})
		}
		// A wait ends early if the membership changes, so that the next fault hits that change.
		waitTicks, membershipIndex := []int{0, 0, 30, demotionWaitTicks}[random.IntN(4)], s.getLastMembershipIndex()
		for isInterruptible := random.IntN(2) == 0; waitTicks > 0 && (!isInterruptible || s.getLastMembershipIndex() == membershipIndex); waitTicks-- {
			s.runTicks(1)
		}
		s.runTicks(random.IntN(6))
	}
}

// getLastMembershipIndex includes memberships that are not committed.
func (s *simulation) getLastMembershipIndex() (index uint64) {
	for _, node := range s.listRunning() {
		checkpoint, _ := node.process.log.GetCheckpoint(node.process.log.LastPosition().GetIndex())
		index = max(index, checkpoint.GetMembership().GetIndex())
	}
	return index
}

func TestRandomSchedules(t *testing.T) {
	t.Parallel()
	for memberCount := 3; memberCount <= 6; memberCount++ {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			t.Parallel()
			group := newStoppedGroup(t, memberCount)
			for seed := range *simulationSeedCount {
				group.runScenario(func(s *simulation) { s.injectRandomFaults(seed) })
			}
		})
	}
}

// The two restarted voters ignore a campaign up to the term that the isolated leader had reached.
func TestIntactVoterInAnEarlierTermLeadsTwoEmptyOnes(t *testing.T) {
	newStoppedGroup(t, 3).runScenario(func(s *simulation) { s.injectRandomFaults(91) })
}

func TestSimulationIsDeterministic(t *testing.T) {
	t.Parallel()
	runSeed := func() *simulation {
		return newStoppedGroup(t, 5).runScenario(func(s *simulation) { s.injectRandomFaults(0) })
	}
	first, second := runSeed(), runSeed()
	require.Equal(t, first.events, second.events)
	require.Equal(t, first.acknowledged, second.acknowledged)
	require.Equal(t, first.leaders, second.leaders)
}
