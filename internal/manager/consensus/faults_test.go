package consensus

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var (
	faultSeedCount = flag.Uint64("fault-seeds", 3, "number of seeds for the random fault tests")
	loadSeedCount  = flag.Uint64("load-seeds", 1, "number of seeds for the load tests")
)

// historyChecker checks that clients observe one append-only list, and never
// a shorter one than any client had observed before their call began.
type historyChecker struct {
	mutex   sync.Mutex
	longest []string
}

func (c *historyChecker) getLongest() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.longest
}

func (c *historyChecker) checkObservation(t *testing.T, minLength int, observed []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	assert.GreaterOrEqual(t, len(observed), minLength, "stale read or lost write")
	common := min(len(observed), len(c.longest))
	assert.True(t, slices.Equal(observed[:common], c.longest[:common]), "histories diverge")
	if len(observed) > common {
		c.longest = observed
	}
}

func (c *historyChecker) runClient(ctx context.Context, t *testing.T, member *testMember) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		node, minLength := member.getNode(), len(c.getLongest())
		var err error
		if sequence%2 == 0 {
			_, err = node.Propose(ctx, fmt.Appendf(nil, "%s/%d", node.config.Self.Name, sequence))
		} else {
			err = node.ReadBarrier(ctx)
		}
		if err == nil {
			c.checkObservation(t, minLength, node.config.StateMachine.(*testStateMachine).getState().Commands)
		}
		time.Sleep(tickInterval)
	}
}

// faultInjector loses one disk at a time, and applies every other fault without limit.
type faultInjector struct {
	group        *testGroup
	random       *rand.Rand
	oldDisks     map[*testMember]testDisk
	lostDiskUser *testMember
}

func (f *faultInjector) pickMember() *testMember {
	return f.group.members[f.random.IntN(len(f.group.members))]
}

func (f *faultInjector) injectFault() {
	member := f.pickMember()
	if leader := f.group.findLeader(); leader != nil && f.random.IntN(3) == 0 {
		member = leader
	}
	if member.stopProcess == nil {
		member.startProcess()
		return
	}
	switch f.random.IntN(10) {
	case 0:
		member.cutPower()
	case 1:
		f.group.isolateMembers(member, f.pickMember())
	case 2:
		source, destination := member.config.Self.Address, f.pickMember().config.Self.Address
		f.group.network.isBlocked.store(func(from, to string) bool { return from == source && to == destination })
	case 3:
		member.syncDelay.Store(f.random.Int64N(int64(2 * time.Second)))
	case 4:
		f.oldDisks[member] = member.disk.cloneSynced()
	case 5, 6:
		f.loseDisk(member)
	default:
		f.repairAll()
	}
}

func (f *faultInjector) loseDisk(member *testMember) {
	if previous := f.lostDiskUser; previous != nil && previous.getNode().Status().Recovering {
		member = previous
	}
	disk, exists := f.oldDisks[member]
	if !exists {
		disk = newTestDisk()
	}
	f.lostDiskUser = member
	if member.stopProcess != nil {
		member.restartWithDisk(disk.cloneSynced())
	}
}

func (f *faultInjector) repairAll() {
	f.group.healNetwork()
	for _, member := range f.group.members {
		member.syncDelay.Store(0)
		if member.stopProcess == nil {
			member.startProcess()
		}
	}
}

// runWithClients calls injectFaults under load, and then checks the history at every running member.
func runWithClients(t *testing.T, group *testGroup, injectFaults func()) {
	var checker historyChecker
	var clients sync.WaitGroup
	ctx, stopClients := context.WithCancel(t.Context())
	defer clients.Wait()
	defer stopClients()
	for _, member := range group.members {
		clients.Go(func() { checker.runClient(ctx, t, member) })
	}
	injectFaults()
	stopClients()
	clients.Wait()

	for _, member := range group.listRunning() {
		minLength := len(checker.getLongest())
		member.commitCommand("final")
		checker.checkObservation(t, minLength, member.disk.state.getState().Commands)
	}
	t.Logf("%d commands committed", len(checker.getLongest()))
}

// Without a standby, faults last long enough for the group to shrink and to grow again.
func TestRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		for standbyCount, maxInterval := range []time.Duration{5 * time.Second, 2 * time.Second} {
			t.Run(fmt.Sprintf("seed=%d,standbys=%d", seed, standbyCount), func(t *testing.T) {
				t.Parallel()
				voterCount := max(3+int(seed%3), 4-standbyCount)
				runGroup(t, voterCount+standbyCount, voterCount, func(t *testing.T, group *testGroup) {
					injector := faultInjector{group: group, random: rand.New(rand.NewPCG(seed, 0)), oldDisks: map[*testMember]testDisk{}}
					runWithClients(t, group, func() {
						for range 100 * time.Second / maxInterval {
							time.Sleep(time.Duration(injector.random.Int64N(int64(maxInterval))))
							injector.injectFault()
						}
						injector.repairAll()
					})
				})
			})
		}
	}
}

// Each round loses one member for good, and then fails two of the others: by a restart, a lost disk or a one-way cut.
func TestRandomFaultsOnTopOfPermanentLosses(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runGroup(t, 5, 5, func(t *testing.T, group *testGroup) {
				random := rand.New(rand.NewPCG(seed, 1))
				runWithClients(t, group, func() {
					for range 2 {
						survivors := group.listRunning()
						random.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
						survivors[0].cutPower()
						failTemporarily(random, survivors[1])
						requireRecovery(group)
						failTemporarily(random, survivors[2])
						failTemporarily(random, survivors[1+2*random.IntN(2)])
						requireRecovery(group)
					}
				})
			})
		})
	}
}

func failTemporarily(random *rand.Rand, member *testMember) {
	address, network := member.config.Self.Address, member.group.network
	switch random.IntN(4) {
	case 0:
		member.cutPower()
		member.startProcess()
	case 1:
		member.restartWithDisk(newTestDisk())
	case 2:
		network.isBlocked.store(func(from, _ string) bool { return from == address })
	default:
		network.isBlocked.store(func(_, to string) bool { return to == address })
	}
}

// requireRecovery heals the network after one voter replacement could have happened, and expects exactly the running members to vote.
func requireRecovery(group *testGroup) {
	time.Sleep(testOutage * 2 / 3)
	group.healNetwork()
	running := group.listRunning()
	group.waitUntil("every running member is caught up", func(ctx context.Context) bool {
		return !slices.ContainsFunc(running, func(member *testMember) bool { return member.getNode().ReadBarrier(ctx) != nil })
	})
	group.waitForVoters(running...)
	time.Sleep(time.Second) // the leader confirms the membership
}
