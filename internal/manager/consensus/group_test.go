package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Tests run on synctest's simulated clock, so these durations do not depend on the machine.
const (
	testRoundTrip = 80 * time.Millisecond
	testTimeout   = time.Minute
	// testOutage is long enough for several elections and a voter replacement.
	testOutage = 10 * time.Second
	// replacementTicks is the time from a failure to the demotion, on an idle network.
	replacementTicks = (1 + replacementFactor) * electionTicks
	testRepairWindow = 80 * time.Second
)

// testGroup runs real nodes on a simulated network and simulated disks.
type testGroup struct {
	raisedSiteCount atomic.Int64 // replaces k = 3 if it is higher

	t         *testing.T
	directory string
	network   *testNetwork
	members   []*testMember
}

type testDisk struct {
	log   *vfs.MemFS
	state *testStateMachine
}

func newTestDisk() testDisk { return testDisk{vfs.NewCrashableMem(), &testStateMachine{}} }

func (d testDisk) cloneSynced() testDisk {
	return testDisk{state: d.state.cloneSynced(), log: d.log.CrashClone(vfs.CrashCloneCfg{})}
}

type testMember struct {
	group     *testGroup
	config    Config
	disk      testDisk
	syncDelay atomic.Int64 // nanoseconds added to each sync of the log
	diskState observable[pb.DiskState]
	node      atomic.Pointer[Node]

	hasStalledRead, isLoading atomic.Bool
	expectedErr               error // of Node.Run
	// stopProcess is nil while the member is stopped.
	stopProcess func(isGraceful bool)
}

// runGroup calls scenario with memberCount members at distinct sites, the first voterCount of them voters.
func runGroup(t *testing.T, memberCount, voterCount int, scenario func(*testing.T, *testGroup)) {
	runGroupWithRetention(t, memberCount, voterCount, 8<<10, scenario)
}

func runGroupWithRetention(t *testing.T, memberCount, voterCount int, retainedLogBytes int64, scenario func(*testing.T, *testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		group := &testGroup{t: t, network: &testNetwork{oneWayDelay: testRoundTrip / 2, listeners: map[string]*testListener{}}}
		group.directory = t.TempDir()
		defer group.stopAll()
		for range memberCount {
			group.addMember(voterCount, retainedLogBytes).startProcess()
		}
		group.waitForVoters(group.members[:min(memberCount, voterCount)]...)
		scenario(t, group)
	})
}

// addMember adds a member to the group without starting it.
func (g *testGroup) addMember(voterCount int, retainedLogBytes int64) *testMember {
	t, i := g.t, len(g.members)
	name := fmt.Sprintf("manager-%d", i)
	member := &testMember{group: g, disk: newTestDisk(), config: Config{
		Self:           Member{Name: name, Site: exnode.Site(fmt.Sprintf("site-%d", i)), Address: name + ":443"},
		Directory:      filepath.Join(g.directory, name),
		MembershipPath: filepath.Join(g.directory, name+".json"),
		GetPolicy: func() Policy {
			return Policy{SiteCount: max(3, int(g.raisedSiteCount.Load())), RepairWindow: testRepairWindow}
		},
		voterCount:       voterCount,
		Logger:           slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		retainedLogBytes: retainedLogBytes,
	}}
	g.members = append(g.members, member)
	if i == 0 {
		require.NoError(t, Bootstrap(member.getConfig()))
	} else {
		require.NoError(t, g.members[0].getNode().AddMember(t.Context(), member.config.Self))
	}
	return member
}

func (g *testGroup) stopAll() {
	g.healNetwork()
	for _, member := range g.listRunning() {
		member.cutPower()
	}
	time.Sleep(testOutage + maxRetransmissionTimeout) // lets the relays drain
}

func (m *testMember) getNode() *Node { return m.node.Load() }

func (m *testMember) getConfig() Config {
	config := m.config
	config.StateMachine, config.GetDiskState = m.disk.state, m.diskState.load
	config.HasStalledRead, config.IsLoading = m.hasStalledRead.Load, m.isLoading.Load
	config.LogFileSystem = errorfs.Wrap(m.disk.log, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			time.Sleep(time.Duration(m.syncDelay.Load()))
		}
		return nil
	}))
	return config
}

func (m *testMember) startProcess() {
	t, config := m.group.t, m.getConfig()
	processCtx, closeConnections := context.WithCancel(context.Background())
	config.Client = m.group.network.newClient(processCtx, config.Self.Address)
	node, err := Open(config)
	require.NoError(t, err)
	m.node.Store(node)

	_, handler := node.Handler()
	server, listener := &http.Server{Handler: handler}, m.group.network.addListener(config.Self.Address)
	go func() { assert.ErrorIs(t, server.Serve(listener), http.ErrServerClosed) }()
	runCtx, stopNode := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- node.Run(runCtx) }()

	m.stopProcess = func(isGraceful bool) {
		defer closeConnections()
		defer server.Close()
		if !isGraceful {
			closeConnections()
			server.Close()
			synctest.Wait()
			m.disk = m.disk.cloneSynced()
		}
		m.syncDelay.Store(0)
		stopNode()
		assert.ErrorIs(t, <-stopped, m.expectedErr)
		m.stopProcess = nil
	}
}

// cutPower stops the member without notice to its peers, and discards its unsynced writes.
func (m *testMember) cutPower() { m.stopProcess(false) }

func (m *testMember) restartWithDisk(disk testDisk) {
	m.cutPower()
	m.disk = disk
	m.startProcess()
}

func (m *testMember) commitCommand(command string) (result Result) {
	m.group.t.Helper()
	m.group.waitUntil(fmt.Sprintf("command %.40s is committed", command), func(ctx context.Context) bool {
		var err error
		result, err = m.getNode().Propose(ctx, []byte(command))
		return err == nil
	})
	return result
}

// requireCommands checks the result of a linearizable read.
func (m *testMember) requireCommands(expected ...string) {
	m.group.t.Helper()
	m.group.waitUntil(m.config.Self.Name+" serves reads", func(ctx context.Context) bool { return m.getNode().ReadBarrier(ctx) == nil })
	require.Equal(m.group.t, expected, m.disk.state.getState().Commands)
}

// requireUnavailable checks that no member serves a read during testOutage.
func (g *testGroup) requireUnavailable(members ...*testMember) {
	g.t.Helper()
	for start := time.Now(); time.Since(start) < testOutage; {
		for _, member := range members {
			ctx, cancel := context.WithTimeout(g.t.Context(), testTimeout)
			err := member.getNode().ReadBarrier(ctx)
			cancel()
			require.ErrorIs(g.t, err, ErrUnavailable, member.config.Self.Name)
		}
	}
}

func (g *testGroup) waitUntil(description string, condition func(context.Context) bool) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), testTimeout)
	defer cancel()
	for !condition(ctx) {
		require.NoError(g.t, ctx.Err(), "waiting until %s", description)
		time.Sleep(tickInterval)
	}
}

func (g *testGroup) listRunning() []*testMember {
	return slices.DeleteFunc(slices.Clone(g.members), func(member *testMember) bool { return member.stopProcess == nil })
}

func (g *testGroup) findLeader() *testMember {
	for _, member := range g.listRunning() {
		if member.getNode().IsLeader() {
			return member
		}
	}
	return nil
}

// waitForVoters waits until every running member has recovered and lists exactly the expected voters.
func (g *testGroup) waitForVoters(expected ...*testMember) {
	g.t.Helper()
	g.waitUntil("the voters are as expected", func(context.Context) bool {
		return !slices.ContainsFunc(g.listRunning(), func(observer *testMember) bool {
			status := observer.getNode().Status()
			voters := slices.DeleteFunc(slices.Clone(status.Members), func(member MemberStatus) bool { return !member.Voter })
			return status.Recovering || !slices.EqualFunc(voters, expected, func(voter MemberStatus, member *testMember) bool {
				return voter.Name == member.config.Self.Name
			})
		})
	})
}

// isolateMembers blocks all traffic between members and the rest of the group.
func (g *testGroup) isolateMembers(members ...*testMember) {
	isolated := map[string]bool{}
	for _, member := range members {
		isolated[member.config.Self.Address] = true
	}
	g.network.isBlocked.store(func(from, to string) bool { return isolated[from] != isolated[to] })
}

func (g *testGroup) healNetwork() { g.network.isBlocked.store(nil) }
