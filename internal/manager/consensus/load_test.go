package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// loadRampTime is how long queues take to build up.
	loadRampTime     = 5 * time.Second
	loadCommandBytes = 16 << 10
)

// loadProfile holds the delays that load causes at every manager. Each varies at random up to its value here.
type loadProfile struct {
	queueDelay, pause, syncDelay, applyDelay time.Duration
	clientsPerMember                         int
}

// loadRun is a group under load.
type loadRun struct {
	stopLoad                   func()
	commandCount, failureCount atomic.Int64
}

func startLoad(group *testGroup, profile loadProfile, seed uint64) *loadRun {
	ctx, cancel := context.WithCancel(group.t.Context())
	var workers sync.WaitGroup
	run, start := &loadRun{stopLoad: func() { cancel(); workers.Wait() }}, time.Now()
	// repeatWithDelay passes use a random delay of up to limit, about twice a second.
	repeatWithDelay := func(limit time.Duration, use func(time.Duration)) {
		seed++
		random := rand.New(rand.NewPCG(seed, 0))
		workers.Go(func() {
			defer use(0)
			for wait.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) == nil {
				use(time.Duration(random.Float64() * min(1, time.Since(start).Seconds()/loadRampTime.Seconds()) * float64(limit)))
			}
		})
	}
	repeatWithDelay(profile.queueDelay, func(delay time.Duration) { group.network.queueDelay.Store(int64(delay)) })
	for _, member := range group.members {
		repeatWithDelay(profile.syncDelay, func(delay time.Duration) { member.syncDelay.Store(int64(delay)) })
		state := member.disk.state
		repeatWithDelay(profile.applyDelay, func(delay time.Duration) { state.applyDelay.Store(int64(delay)) })
		repeatWithDelay(profile.pause, func(pause time.Duration) {
			_ = member.getNode().postEvent(func(*eventLoop) { time.Sleep(pause) }) // a stopped node needs no pause
			time.Sleep(pause)
		})
		for range profile.clientsPerMember {
			workers.Go(func() { run.runClient(ctx, member.getNode()) })
		}
	}
	return run
}

func (r *loadRun) runClient(ctx context.Context, node *Node) {
	command := []byte(strings.Repeat("x", loadCommandBytes))
	for wait.Sleep(ctx, time.Second) == nil {
		if _, err := node.Propose(ctx, command); err == nil && node.ReadBarrier(ctx) == nil && node.LiveSites() >= 3 {
			r.commandCount.Add(1)
		} else if ctx.Err() == nil {
			r.failureCount.Add(1)
		}
	}
}

func TestLoadCausesNoElectionDemotionOrRetransmission(t *testing.T) {
	t.Parallel()
	for name, profile := range map[string]loadProfile{
		"full links":    {queueDelay: 2 * time.Second, clientsPerMember: 2},
		"starved cores": {pause: 1500 * time.Millisecond, clientsPerMember: 2},
		"slow disks":    {syncDelay: 6 * time.Second, clientsPerMember: 2},
		"apply backlog": {applyDelay: 500 * time.Millisecond, clientsPerMember: 8},
		"all":           {queueDelay: 2 * time.Second, pause: time.Second, syncDelay: 3 * time.Second, applyDelay: 200 * time.Millisecond, clientsPerMember: 4},
	} {
		for seed := range *loadSeedCount {
			t.Run(fmt.Sprint(name, ",seed=", seed), func(t *testing.T) {
				t.Parallel()
				runGroupWithRetention(t, 5, 5, defaultRetainedLogBytes, func(t *testing.T, group *testGroup) {
					time.Sleep(time.Second)
					leader, sentBefore := group.findLeader().getNode(), group.network.sentBytes.Load()
					term := leader.Status().Term
					_, membersChanged := leader.members.watch()
					run := startLoad(group, profile, seed<<8)
					time.Sleep(time.Minute)
					run.stopLoad()
					sentBytes := group.network.sentBytes.Load() - sentBefore
					group.members[0].commitCommand("after")
					t.Logf("%d commands, %d failures, %d terms, %d KiB sent", run.commandCount.Load(), run.failureCount.Load(), leader.Status().Term-term, sentBytes>>10)

					assert.Equal(t, term, leader.Status().Term)
					assert.Zero(t, run.failureCount.Load())
					// A command crosses one link to the leader and four from it. Heartbeats take under 4 MiB.
					assert.Less(t, sentBytes, (run.commandCount.Load()+int64(5*profile.clientsPerMember))*6*loadCommandBytes+4<<20)
					select {
					case <-membersChanged:
						assert.Fail(t, "a voter was demoted")
					default:
					}
				})
			})
		}
	}
}

func TestReadsResumeWithinFiveSecondsOfLosingTheLeaderUnderLoad(t *testing.T) {
	t.Parallel()
	for seed := range *loadSeedCount {
		runGroupWithRetention(t, 5, 5, defaultRetainedLogBytes, func(t *testing.T, group *testGroup) {
			run := startLoad(group, loadProfile{queueDelay: 100 * time.Millisecond, pause: 300 * time.Millisecond, syncDelay: 100 * time.Millisecond, clientsPerMember: 2}, seed<<8)
			defer run.stopLoad()
			time.Sleep(3 * loadRampTime)
			group.isolateMembers(group.members[0])
			start := time.Now()
			group.waitUntil("a read succeeds", func(ctx context.Context) bool { return group.members[1].getNode().ReadBarrier(ctx) == nil })
			t.Logf("simulated failover: %d ms", time.Since(start).Milliseconds())
			require.Less(t, time.Since(start), 5*time.Second)
		})
	}
}

func TestMissedTicksWarnOfALongerPause(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		leader := group.findLeader().getNode()
		term := leader.Status().Term
		for _, pause := range []time.Duration{3 * tickInterval, convertTicks(electionTicks * 3 / 2)} {
			require.NoError(t, leader.postEvent(func(*eventLoop) { time.Sleep(pause) }))
			time.Sleep(pause + time.Second)
		}
		require.Equal(t, term, leader.Status().Term)
	})
}
