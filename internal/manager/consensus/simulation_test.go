package consensus

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	simulatedSiteCount = 3 // k
	// A blocked stream delivers its envelopes late, unless it stays blocked for streamExpiryTicks.
	streamExpiryTicks = 60
	// recoveryDeadlineTicks limits the wait for a group that must be available.
	recoveryDeadlineTicks = 1200
)

// simulation runs real event loops, logs and storage workers one step at a time, with
// no clock, so a schedule of faults always has the same outcome. It checks that
//
//   - a read includes every command that was acknowledged at k sites before it began;
//   - no term has two leaders and no two states diverge, unless a quorum may have lost its disks.
type simulation struct {
	t     *testing.T
	tick  int
	nodes []*simulatedNode
	// requestTicks is the interval between the clients' requests.
	requestTicks int
	events       []string

	acknowledged, longestState []string
	leaders                    map[uint64]string // by term
	mayHaveLostQuorumDisks     bool
}

type simulatedNode struct {
	config        Config
	disk, oldDisk testDisk
	process       *Node // nil while stopped
	links         []simulatedLink
	isPaused      bool
	hasLostDisk   bool // until the node has recovered
	isRemoved     bool
	// isBulkDelayed holds back the entries sent to the node, but not the heartbeats.
	isBulkDelayed bool
	syncTicks     int

	writes []*simulatedWrite
	reads  []*simulatedRead
	// servedReadTick and servedWriteTick are when the last successful requests began.
	servedReadTick, servedWriteTick int
}

// simulatedLink holds the control stream and the bulk stream to one node.
type simulatedLink struct {
	isBlocked  bool
	delayTicks int
	streams    [2][]delivery
}

type delivery struct {
	sentTick int
	deliver  func(*Node)
}

type simulatedWrite struct {
	command   string
	startTick int
	result    chan Result
	index     uint64
}

type simulatedRead struct {
	startTick, acknowledgedCount int
	result                       chan *pb.RaftPosition
	target                       *pb.RaftPosition
}

// newStoppedGroup returns a group that was formed and then lost power, for use with runScenario.
func newStoppedGroup(t *testing.T, memberCount int) *simulation {
	s := &simulation{t: t, requestTicks: 7, leaders: map[uint64]string{}}
	directory := t.TempDir()
	for index := range memberCount {
		name := string(rune('a' + index))
		s.nodes = append(s.nodes, &simulatedNode{disk: newTestDisk(), links: make([]simulatedLink, memberCount), config: Config{
			Self:           Member{Name: name, Site: exnode.Site(name), Address: name},
			Directory:      filepath.Join(directory, name),
			MembershipPath: filepath.Join(directory, name+".json"),
			GetPolicy:      func() Policy { return Policy{SiteCount: simulatedSiteCount, RepairWindow: testOutage} },
			GetDiskState:   func() pb.DiskState { return pb.DiskState_DISK_STATE_UNSPECIFIED },
			Logger:         slog.New(slog.DiscardHandler),
		}})
	}
	require.NoError(t, Bootstrap(s.nodes[0].getConfig()))
	for index, node := range s.nodes {
		s.startProcess(node)
		s.runUntil("a member has joined", func() bool {
			founder := s.nodes[0].process
			founder.loop.requestMemberChange(memberChange{member: node.config.Self})
			return !node.process.Status().Recovering && countVoters(founder.Status().Members) == min(index+1, DefaultVoterCount)
		})
	}
	s.requireWrites()
	s.stopAll()
	return s
}

// runScenario starts a copy of a stopped group, and calls scenario once it works. It then ends
// every fault, and requires that the group recovers. Calls for one group must not overlap.
func (s *simulation) runScenario(scenario func(*simulation)) *simulation {
	run := &simulation{t: s.t, tick: s.tick, requestTicks: s.requestTicks, acknowledged: slices.Clone(s.acknowledged), leaders: map[uint64]string{}}
	for _, node := range s.nodes {
		run.nodes = append(run.nodes, &simulatedNode{config: node.config, disk: node.disk.cloneSynced(), oldDisk: node.disk, links: make([]simulatedLink, len(s.nodes))})
		membership, err := os.ReadFile(node.config.MembershipPath)
		require.NoError(s.t, err)
		defer func() { require.NoError(s.t, os.WriteFile(node.config.MembershipPath, membership, 0o600)) }()
	}
	defer run.stopAll()
	require.NotPanics(s.t, func() {
		run.startAll()
		run.requireWrites()
		scenario(run)
		run.reconnectAll()
		run.startAll()
		run.recoverFromStandby()
		run.requireWrites()
		run.requireReads()
	}, "%v", run)
	return run
}

// recoverFromStandby acts as the operator in the one case in which the group chooses an outage: a
// quorum has lost its disks, and with them committed entries that only a standby has.
func (s *simulation) recoverFromStandby() {
	if !s.mayHaveLostQuorumDisks || len(s.nodes) == simulatedSiteCount {
		return
	}
	s.runTicks(electionTicks) // spreads the newest membership
	getCommitted := func(node *simulatedNode) *pb.RaftPosition {
		if isJoint(node.process.loop.newestMembership) { // it may count toward quorums before it has applied its promotion
			return node.process.log.LastPosition()
		}
		return node.process.applied.load()
	}
	best := slices.MaxFunc(s.nodes, func(a, b *simulatedNode) int { return ComparePositions(getCommitted(a), getCommitted(b)) })
	for _, member := range best.process.Members() {
		if member.Voter && ComparePositions(s.nodes[getNodeIndex(member)].process.log.LastPosition(), getCommitted(best)) >= 0 {
			return
		}
	}
	s.recordEvent("the group is rebuilt from %s", best.config.Self.Name)
	require.NoError(s.t, best.disk.state.Sync())
	s.stopProcess(best)
	startNextEpoch(s.t, best.getConfig())
	s.startProcess(best)
}

func (s *simulation) String() string {
	description := slices.Clone(s.events)
	for _, node := range s.listRunning() {
		description = append(description, fmt.Sprintf("tick %d: %v", s.tick, node.process.EncodeStatus()))
	}
	return strings.Join(description, "\n")
}

func (s *simulation) recordEvent(format string, arguments ...any) {
	s.events = append(s.events, fmt.Sprintf("tick %d: ", s.tick)+fmt.Sprintf(format, arguments...))
}

func getNodeIndex(member Member) int { return int(member.Name[0] - 'a') }

func (n *simulatedNode) getConfig() Config {
	config := n.config
	config.StateMachine, config.LogFileSystem = n.disk.state, n.disk.log
	return config
}

func (s *simulation) listRunning() []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool { return node.process == nil })
}

func (s *simulation) startProcess(node *simulatedNode) {
	if node.process != nil {
		return
	}
	process, err := Open(node.getConfig())
	require.NoError(s.t, err, "%v", s)
	process.loop.startTask = func(func(context.Context) error) context.CancelFunc { return func() {} } // collectOutput replaces the senders
	process.loop.updatePeers()
	node.process = process
}

func (s *simulation) stopProcess(node *simulatedNode) {
	if node.process != nil {
		node.disk = node.disk.cloneSynced()
		require.NoError(s.t, node.process.log.Close())
		node.process, node.isPaused, node.reads, node.writes = nil, false, nil, nil
	}
}

func (s *simulation) startAll() {
	for _, node := range s.nodes {
		s.startProcess(node)
	}
}

func (s *simulation) stopAll() {
	for _, node := range s.nodes {
		s.stopProcess(node)
	}
}

// replaceDisk restarts node with disk, or with its own if k - 1 others have yet to recover from the loss of theirs.
func (s *simulation) replaceDisk(node *simulatedNode, disk testDisk) {
	s.stopProcess(node)
	lostCount := 1
	for _, other := range s.nodes {
		if other != node && other.hasLostDisk {
			lostCount++
		}
	}
	if lostCount < simulatedSiteCount {
		node.disk, node.hasLostDisk = disk, true
		s.mayHaveLostQuorumDisks = s.mayHaveLostQuorumDisks || lostCount > simulatedSiteCount/2
	}
	s.startProcess(node)
}

func (s *simulation) setIsolated(index int, isIsolated bool) {
	for otherIndex, other := range s.nodes {
		other.links[index].isBlocked, s.nodes[index].links[otherIndex].isBlocked = isIsolated, isIsolated
	}
}

// reconnectAll ends every pause and partition.
func (s *simulation) reconnectAll() {
	for index, node := range s.nodes {
		s.setIsolated(index, false)
		node.isPaused = false
	}
}

func (s *simulation) runTicks(count int) {
	for range count {
		s.tick++
		s.deliverEnvelopes()
		for index, node := range s.nodes {
			if node.process == nil || node.isPaused {
				continue
			}
			if s.tick%s.requestTicks == 0 && s.tick/s.requestTicks%len(s.nodes) == index {
				s.startRequests(node)
			}
			node.process.loop.handleTick()
			s.collectOutput(node)
			s.runWorkers(node)
			s.checkNode(node)
		}
	}
}

func (s *simulation) runUntil(description string, condition func() bool) {
	for deadline := s.tick + recoveryDeadlineTicks; !condition(); s.runTicks(1) {
		if s.tick == deadline {
			s.t.Fatalf("timed out waiting until %s:\n%v", description, s)
		}
	}
}

func (s *simulation) requireReads() {
	startTick := s.tick
	s.runUntil("every running node serves reads", func() bool {
		return !slices.ContainsFunc(s.listRunning(), func(node *simulatedNode) bool { return !node.isRemoved && node.servedReadTick <= startTick })
	})
}

func (s *simulation) requireWrites() {
	startTick := s.tick
	s.runUntil("a write is acknowledged", func() bool {
		return slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool { return node.servedWriteTick > startTick })
	})
}

func (s *simulation) deliverEnvelopes() {
	for _, source := range s.nodes {
		for index, destination := range s.nodes {
			link := &source.links[index]
			for class := range link.streams {
				for len(link.streams[class]) > 0 {
					next, isHeld := link.streams[class][0], link.isBlocked || destination.isPaused || (class == 1 && destination.isBulkDelayed)
					if age := s.tick - next.sentTick; age <= link.delayTicks*(1+class) || (isHeld && age < streamExpiryTicks) {
						break
					}
					if link.streams[class] = link.streams[class][1:]; !isHeld && destination.process != nil {
						next.deliver(destination.process)
						s.collectOutput(destination)
					}
				}
			}
		}
	}
}

// collectOutput ends an iteration of the node's event loop, and moves what it sent to the links.
func (s *simulation) collectOutput(node *simulatedNode) {
	loop := node.process.loop
	for len(node.process.events) > 0 {
		(<-node.process.events)(loop)
	}
	if err := loop.dispatchOutput(); err != nil {
		s.t.Fatalf("%v:\n%v", err, s)
	}
	for id, peer := range loop.peers {
		link := &node.links[getNodeIndex(peer.member)]
		for class, outbox := range []*outbox{&peer.control, &peer.bulk} {
			for len(outbox.sender.Queue) > 0 {
				envelope := <-outbox.sender.Queue
				link.streams[class] = append(link.streams[class], delivery{s.tick, func(destination *Node) {
					messages, _ := decodeMessages(envelope)
					destination.loop.handleEnvelope(envelope, messages)
				}})
			}
		}
		if peer.transfer != nil {
			requests := s.encodeSnapshot(node)
			link.streams[1] = append(link.streams[1], delivery{s.tick, func(destination *Node) {
				for _, request := range requests {
					if err := destination.receiveSnapshot(request); err != nil {
						require.ErrorContains(s.t, err, "the snapshot is of term")
					}
				}
			}})
			peer.transfer = nil
			loop.raft.ReportSnapshot(id, raft.SnapshotFinish)
		}
	}
}

func (s *simulation) encodeSnapshot(node *simulatedNode) (requests []*bytes.Buffer) {
	state := node.disk.state.getState()
	checkpoint, err := node.process.log.GetCheckpoint(state.Index)
	require.NoError(s.t, err)
	header := &pb.RaftSnapshotHeader{SenderName: node.config.Self.Name, Term: node.process.loop.leadership.term, Checkpoint: checkpoint}
	for header.PartCount = uint32(state.CountParts()); header.GetPartIndex() <= header.GetPartCount(); header.PartIndex++ {
		requests = append(requests, &bytes.Buffer{})
		require.NoError(s.t, writeSnapshotRequest(requests[header.GetPartIndex()], header, state))
	}
	return requests
}

// runWorkers completes the node's pending applies, and its pending writes if its disk is due.
func (s *simulation) runWorkers(node *simulatedNode) {
	process, ctx := node.process, context.Background()
	if len(process.logTasks.nonEmpty) > 0 && s.tick%(1+node.syncTicks) == 0 {
		<-process.logTasks.nonEmpty
		written := make(chan error)
		go func() { written <- process.processLogTasks(ctx, process.logTasks.takeItems()) }()
		for isWriting := true; isWriting; {
			select {
			case <-process.applyTasks.nonEmpty: // the installation of a snapshot waits for this worker
				require.NoError(s.t, process.processApplyTasks(ctx, process.applyTasks.takeItems()))
			case err := <-written:
				require.NoError(s.t, err, "%v", s)
				isWriting = false
			}
		}
		s.collectOutput(node)
	}
	if len(process.applyTasks.nonEmpty) > 0 {
		<-process.applyTasks.nonEmpty
		require.NoError(s.t, process.processApplyTasks(ctx, process.applyTasks.takeItems()))
		s.collectOutput(node)
	}
}

func (s *simulation) startRequests(node *simulatedNode) {
	write := &simulatedWrite{command: fmt.Sprint(s.tick), startTick: s.tick, result: make(chan Result, 1)}
	read := &simulatedRead{startTick: s.tick, acknowledgedCount: len(s.acknowledged), result: make(chan *pb.RaftPosition, 1)}
	node.writes, node.reads = append(node.writes, write), append(node.reads, read)
	id := node.process.newRequestID()
	node.process.proposals.Store(id, write.result)
	node.process.loop.proposeEntry(&raftpb.Entry{Data: append(id[:], write.command...)})
	node.process.loop.reads.addWaiter(read.result)
}

// checkNode completes the requests for which Propose and WaitDurable, or ReadBarrier, would return.
func (s *simulation) checkNode(node *simulatedNode) {
	status, commands := node.process.Status(), node.disk.state.getState().Commands
	node.hasLostDisk = node.hasLostDisk && status.Recovering
	if !s.mayHaveLostQuorumDisks {
		s.checkAgreement(status, commands)
	}
	durableIndexes, applied := node.process.durableIndexes.load(), node.process.applied.load()
	node.writes = slices.DeleteFunc(node.writes, func(write *simulatedWrite) bool {
		if len(write.result) > 0 {
			write.index = (<-write.result).Index
		}
		if write.index == 0 || len(durableIndexes) < simulatedSiteCount || durableIndexes[simulatedSiteCount-1] < write.index {
			return false
		}
		s.acknowledged, node.servedWriteTick = append(s.acknowledged, write.command), write.startTick
		return true
	})
	node.reads = slices.DeleteFunc(node.reads, func(read *simulatedRead) bool {
		if len(read.result) > 0 {
			read.target = <-read.result
		}
		if read.target == nil || applied.GetIndex() < read.target.GetIndex() || applied.GetTerm() < read.target.GetTerm() {
			return false
		}
		for _, command := range s.acknowledged[:read.acknowledgedCount] {
			if !slices.Contains(commands, command) {
				s.t.Fatalf("a read at %s lacks the acknowledged command of tick %s:\n%v", node.config.Self.Name, command, s)
			}
		}
		node.servedReadTick = read.startTick
		return true
	})
}

func (s *simulation) checkAgreement(status Status, commands []string) {
	if previous := s.leaders[status.Term]; previous == "" {
		s.leaders[status.Term] = status.Leader
	} else if status.Leader != "" && status.Leader != previous {
		s.t.Fatalf("term %d has the leaders %s and %s:\n%v", status.Term, previous, status.Leader, s)
	}
	commonLength := min(len(commands), len(s.longestState))
	if !slices.Equal(commands[:commonLength], s.longestState[:commonLength]) {
		s.t.Fatalf("the states %v and %v diverge:\n%v", commands, s.longestState, s)
	}
	if len(commands) > commonLength {
		s.longestState = commands
	}
}
