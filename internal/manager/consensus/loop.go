package consensus

import (
	"cmp"
	"context"
	"math"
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
	// missedTickCount is the number of ticks that the process was too slow to run before the last one.
	missedTickCount int
	// startTask runs a background task, which Run waits for. Its error stops the node.
	startTask func(func(context.Context) error) context.CancelFunc

	reads readBatcher

	// newestMembership is the newest committed membership heard of, which selects the
	// peers. It is ahead of Raft's own configuration while this node catches up.
	newestMembership *pb.RaftMembership
	abandonedEpoch   uint64 // see recordAbandonedEpoch
	peers            map[uint64]*peer
	sessions         *sessionTable
	floor            *recoveryFloor // nil until enough peers have reported

	// synced is the end of the log on disk, which lacks pendingWriteCount appends.
	applied, synced   *pb.RaftPosition
	pendingWriteCount int
	isCompacting      bool
	applyLag          replicationLag
	hasCaughtUp       bool // see catchup.go
	// offeredSnapshot is the snapshot that Raft is being offered, until Raft accepts it.
	offeredSnapshot *spooledSnapshot

	leadership      leadership
	lastLeaderTick  int
	isImpaired      bool // see transfer.go
	nextSlowLogTick int  // see resignIfLogIsSlow
	election        electionTimer
	leader          leaderState
	recentProposals *simplelru.LRU[requestID, proposalAttempt]
}

// proposalAttempt records that this node has appended a proposal, or has forwarded it to the leader.
type proposalAttempt struct {
	term uint64
	// lossCount is that of the stream to the leader.
	lossCount  uint64
	expiryTick int
	limit      *raftpb.Entry // the Term and Index of a forwarded entry; see deadlines.go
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
		node:     node,
		config:   node.config,
		selfID:   selfID,
		reads:    readBatcher{inFlight: map[string]readBatch{}},
		peers:    map[uint64]*peer{},
		sessions: newSessionTable(selfID, node.incarnation),
		synced:   node.log.LastPosition(),
	}
	if loop.recentProposals, err = simplelru.NewLRU[requestID, proposalAttempt](recentProposalCount, nil); err != nil {
		return nil, err
	}
	if loop.newestMembership, loop.abandonedEpoch, err = loadNewestMembership(node.config.MembershipPath, applied.GetMembership()); err != nil {
		return nil, err
	}
	loop.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        selfID,
		ElectionTick:              math.MaxInt32, // tickElection and tickLeader replace the library's fixed timeouts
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
	loop.election = electionTimer{term: loop.raft.BasicStatus().GetTerm(), leaderTerm: loop.synced.GetTerm()}
	node.members.store(decodeMembers(cmp.Or(node.config.StagedMembership, loop.newestMembership)))
	loop.setApplied(applied.GetPosition())
	loop.resetApplyLag()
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
	tickedAt := time.Now()
	for stopTick := 0; stop != nil || (l.tick < stopTick && l.peers[l.leadership.leaderID] == nil); {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-stop:
			stop = nil
			if l.isLeader() && l.transferLeadership() {
				stopTick = l.leader.transferExpiryTick
			}
		case <-ticker.C:
			l.missedTickCount, tickedAt = max(0, int(time.Since(tickedAt)/tickInterval)-1), time.Now()
			l.drainEvents(l.node.controlEvents)
			l.handleTick()
		case event := <-l.node.controlEvents:
			event(l)
			l.drainEvents(l.node.controlEvents)
		case event := <-l.node.events:
			event(l)
			l.drainEvents(l.node.events)
		}
		if err := l.dispatchOutput(); err != nil {
			return err
		}
	}
	return errStopped
}

func (l *eventLoop) isLeader() bool { return l.raft.BasicStatus().RaftState == raft.StateLeader }

func (l *eventLoop) drainEvents(queue chan func(*eventLoop)) {
	for range len(queue) {
		(<-queue)(l)
	}
}

func (l *eventLoop) handleTick() {
	l.tick++
	l.tickPeers()
	l.updateCatchUp()
	l.updateImpairment()
	l.updateFloor()
	if l.isLeader() {
		l.tickLeader()
	} else {
		l.tickElection()
	}
	if l.tick%housekeepingTicks == 0 {
		l.reads.expireBatches(l.tick)
		l.compactLog()
	}
	l.publishStatus()
	l.maintainMembership()
}

// advanceTerm makes this node a follower in term, unless its term is already as high.
func (l *eventLoop) advanceTerm(term uint64) {
	if term > l.raft.BasicStatus().GetTerm() {
		l.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
		l.election.term = term // no campaign is under way
	}
}

// stepMessage reports whether Raft accepted message. A refusal is equivalent to a lost message.
func (l *eventLoop) stepMessage(message *raftpb.Message) bool { return l.raft.Step(message) == nil }

// proposeEntry appends entry or forwards it to the leader. It ignores a repetition unless
// the earlier attempt can have been lost, so resends do not add load to a slow group.
func (l *eventLoop) proposeEntry(entry *raftpb.Entry) {
	status := l.raft.BasicStatus()
	if status.LeadTransferee != raft.None { // Raft would drop it
		l.leader.deferredEntries = append(l.leader.deferredEntries, entry)
		return
	}
	attempt := proposalAttempt{term: status.GetTerm(), expiryTick: math.MaxInt}
	if leader := l.peers[status.Lead]; leader != nil {
		// The leader silently drops a proposal beyond maxUncommittedBytes.
		attempt.lossCount, attempt.expiryTick = leader.bulk.sender.CountLosses(), l.tick+4*leader.detector.getLivenessTicks()
		attempt.limit = &raftpb.Entry{Term: entry.Term, Index: entry.Index}
	}
	id, _ := decodeEntry(entry)
	last, isKnown := l.recentProposals.Peek(id)
	isPending := isKnown && last.term == attempt.term && last.lossCount == attempt.lossCount && l.tick < last.expiryTick
	if isPending && !l.isExpired(last.limit) || l.isExpired(entry) {
		return
	}
	if l.stepMessage(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.selfID, Entries: []*raftpb.Entry{entry}}) {
		l.recentProposals.Add(id, attempt)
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
		l.pendingWriteCount++
		l.node.logTasks.push(logTask{write: write, isAppend: true, responses: message.GetResponses()})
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
		if entry.GetType() == raftpb.EntryNormal {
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
