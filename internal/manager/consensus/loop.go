package consensus

import (
	"context"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	maxMessageBytes     = 1 << 20
	maxApplyingBytes    = 16 << 20
	maxInFlightBytes    = 32 << 20
	maxInFlightMessages = 4096
	maxUncommittedBytes = 256 << 20
	recentProposalCount = 1 << 15
)

// eventLoop holds the protocol state. Only the goroutine in run may use it.
type eventLoop struct {
	node   *Node
	config Config
	selfID uint64
	raft   *raft.RawNode
	tick   int
	// startTask runs a background task, which Run waits for. Its error stops the node.
	startTask func(func(context.Context) error) context.CancelFunc

	reads readBatcher

	// newestMembership is the newest committed membership heard of, which selects the
	// peers. It is ahead of Raft's own configuration while this node catches up.
	newestMembership *pb.RaftMembership
	peers            map[uint64]*peer
	sessions         *sessionTable
	floor            *recoveryFloor // nil until enough peers have reported

	applied *pb.RaftPosition
	// caughtUpIndex and nextCaughtUpIndex are the applied index at the last two multiples of lagTicks.
	caughtUpIndex, nextCaughtUpIndex uint64
	isCompacting                     bool
	// offeredSnapshot is the snapshot that Raft is being offered, until Raft accepts it.
	offeredSnapshot *spooledSnapshot

	leadership     leadership
	lastLeaderTick int
	election       electionTimer
	leader         leaderState
	// recentProposals holds the term in which this node, as the leader, appended each proposal.
	recentProposals *simplelru.LRU[requestID, uint64]
}

// leadership changes whenever requests must be sent again or given up.
type leadership struct {
	leaderID      uint64
	term          uint64
	isUnavailable bool
}

func newEventLoop(node *Node, applied *pb.RaftCheckpoint) (loop *eventLoop, err error) {
	selfID, appliedIndex := deriveMemberID(node.config.Self.Name), applied.GetPosition().GetIndex()
	loop = &eventLoop{
		node:              node,
		config:            node.config,
		selfID:            selfID,
		reads:             readBatcher{inFlight: map[string]readBatch{}},
		peers:             map[uint64]*peer{},
		sessions:          newSessionTable(selfID, node.incarnation),
		caughtUpIndex:     appliedIndex,
		nextCaughtUpIndex: appliedIndex,
	}
	if loop.recentProposals, err = simplelru.NewLRU[requestID, uint64](recentProposalCount, nil); err != nil {
		return nil, err
	}
	if loop.newestMembership, err = loadNewestMembership(node.config.MembershipPath, applied.GetMembership()); err != nil {
		return nil, err
	}
	loop.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        selfID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{Log: node.log, applied: applied},
		Applied:                   appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInFlightMessages,
		MaxInflightBytes:          maxInFlightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    newLibraryLogger(node.config.Logger),
	})
	if err != nil {
		return nil, err
	}
	node.members.store(decodeMembers(loop.newestMembership))
	loop.setApplied(applied.GetPosition())
	loop.publishStatus()
	return loop, nil
}

// run processes events until ctx ends, or until stop is closed and any
// leadership has been transferred, in which case it returns errStopped.
func (l *eventLoop) run(ctx context.Context, tasks *errgroup.Group, stop <-chan struct{}) error {
	l.startTask = func(task func(context.Context) error) context.CancelFunc {
		taskCtx, cancel := context.WithCancel(ctx)
		tasks.Go(func() error {
			defer cancel()
			return task(taskCtx)
		})
		return cancel
	}
	l.updatePeers()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for stopTick := 0; stop != nil || (l.tick < stopTick && l.peers[l.leadership.leaderID] == nil); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stop:
			stop = nil
			if l.isLeader() && l.transferLeadership() {
				stopTick = l.tick + electionTicks
			}
		case <-ticker.C:
			l.handleTick()
		case event := <-l.node.events:
			event(l)
			for range len(l.node.events) {
				(<-l.node.events)(l)
			}
		}
		if err := l.dispatchOutput(); err != nil {
			return err
		}
	}
	return errStopped
}

func (l *eventLoop) isLeader() bool { return l.raft.BasicStatus().RaftState == raft.StateLeader }

func (l *eventLoop) isRecovering() bool { return !l.floor.isReachedBy(l.node.log.LastPosition()) }

func (l *eventLoop) handleTick() {
	l.tick++
	l.learnFloor()
	if l.isLeader() {
		l.raft.Tick()
		l.election.recordLeader(l.tick, l.raft.BasicStatus().GetTerm())
		l.resignIfStalled()
	} else {
		l.tickElection()
	}
	if l.tick%statusTicks == 0 {
		for _, peer := range l.peers {
			peer.control.isDue = true
		}
	}
	if l.tick%lagTicks == 0 {
		l.caughtUpIndex, l.nextCaughtUpIndex = l.nextCaughtUpIndex, l.applied.GetIndex()
		l.reads.expireBatches(l.tick)
		l.compactLog()
	}
	l.publishStatus()
	l.maintainMembership()
}

// learnFloor ends the first stage of recovery if enough peers have reported.
func (l *eventLoop) learnFloor() {
	if l.floor != nil {
		return
	}
	statuses := map[string]*pb.RaftPeerStatus{l.config.Self.Name: l.buildPeerStatus()}
	for _, peer := range l.peers {
		if peer.status != nil {
			statuses[peer.member.Name] = peer.status
		}
	}
	if l.floor = computeFloor(l.newestMembership, statuses); l.floor == nil {
		return
	}
	// No log of an earlier epoch may lead, even if every voter has fallen back to one.
	l.floor.position = maxPosition(l.floor.position, &pb.RaftPosition{Index: l.newestMembership.GetIndex()})
	l.config.Logger.Info("recovery floor learned", "term", l.floor.term, "index", l.floor.position.GetIndex())
	l.advanceTerm(l.floor.term)
	l.election.recordLeader(l.tick, l.raft.BasicStatus().GetTerm())
	if voterIDs := buildConfState(l.newestMembership).GetVoters(); len(voterIDs) == 1 && voterIDs[0] == l.selfID {
		l.startCampaign() // no other leader is possible
	}
}

// advanceTerm makes this node a follower in term, unless its term is already as high.
func (l *eventLoop) advanceTerm(term uint64) {
	if term > l.raft.BasicStatus().GetTerm() {
		l.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// stepMessage reports whether Raft accepted message. A refusal is equivalent to a lost message.
func (l *eventLoop) stepMessage(message *raftpb.Message) bool { return l.raft.Step(message) == nil }

// proposeEntry appends entry or forwards it to the leader. A leader ignores a
// repetition within its term, so resends do not add load to a slow group.
func (l *eventLoop) proposeEntry(entry *raftpb.Entry) {
	id, _ := decodeEntry(entry)
	term := l.raft.BasicStatus().GetTerm()
	if appendedTerm, isKnown := l.recentProposals.Peek(id); isKnown && appendedTerm == term {
		return
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.selfID, Entries: []*raftpb.Entry{entry}}
	if l.stepMessage(message) && l.isLeader() {
		l.recentProposals.Add(id, term)
	}
}

// dispatchOutput hands the work that events have produced to the workers and the peers.
func (l *eventLoop) dispatchOutput() error {
	if len(l.reads.waiters) > 0 {
		l.reads.sendBatch(l.raft, l.node.newRequestID(), l.tick)
	}
	l.publishLeadership()
	for l.raft.HasReady() {
		ready := l.raft.Ready()
		for _, state := range ready.ReadStates {
			l.reads.completeBatch(state, l.leadership.term)
		}
		for _, message := range ready.Messages {
			if err := l.dispatchMessage(message); err != nil {
				return err
			}
		}
	}
	l.discardOfferedSnapshot()
	if l.isLeader() {
		l.publishDurableIndexes(l.measureDurableIndexes())
	}
	return l.flushPeers()
}

func (l *eventLoop) dispatchMessage(message *raftpb.Message) error {
	switch message.GetTo() {
	case raft.LocalAppendThread:
		var snapshot *spooledSnapshot
		if message.GetSnapshot() != nil {
			snapshot, l.offeredSnapshot = l.offeredSnapshot, nil
		}
		write := func(ctx context.Context) error { return l.node.writeAppendMessage(ctx, message, snapshot) }
		l.node.logTasks.push(logTask{write: write, responses: message.GetResponses()})
	case raft.LocalApplyThread:
		if err := l.applyConfChanges(message.GetEntries()); err != nil {
			return err
		}
		l.node.applyTasks.push(applyTask{message: message})
	default:
		l.sendMessage(message)
	}
	return nil
}

func (l *eventLoop) applyConfChanges(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		change, membership, err := raftlog.DecodeConfChange(entry)
		if err != nil {
			return err
		}
		l.raft.ApplyConfChange(change)
		l.adoptMembership(membership)
	}
	return nil
}

// deliverResponses releases the messages that had to wait for a write or an apply.
func (l *eventLoop) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == l.selfID {
			l.stepMessage(response)
		} else {
			l.sendMessage(response)
		}
	}
}

func (l *eventLoop) setApplied(position *pb.RaftPosition) {
	l.applied = position
	l.node.applied.store(position)
}
