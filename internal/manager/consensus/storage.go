package consensus

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/suvela/depotfs/internal/manager/consensus/raftlog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// laggingPeerRetentionFactor multiplies the retained log size while a live peer
// needs the entries. Without it, a long snapshot transfer would be obsolete on arrival.
const laggingPeerRetentionFactor = 128

// A backlog is applied in chunks, so that each request waits only for the entries before its own, and the node's progress is visible.
const (
	maxChunkEntries = 16
	maxChunkBytes   = 32 << 10
)

// entryChunk has the same entries in each of its fields.
type entryChunk struct {
	logEntries []*raftpb.Entry
	ids        []requestID
	entries    []Entry
}

// raftStorage adapts the log to raft.Storage.
type raftStorage struct {
	*raftlog.Log
	// applied is the state machine's checkpoint at start.
	applied *pb.RaftCheckpoint
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored, applied := s.HardState(), s.applied.GetPosition()
	// The commit index is not synced, and a checkpoint can be installed before its term is stored.
	state := &raftpb.HardState{Term: new(max(stored.GetTerm(), applied.GetTerm())), Commit: new(max(stored.GetCommit(), applied.GetIndex()))}
	if state.GetTerm() == stored.GetTerm() {
		state.Vote = stored.Vote
	}
	return state, buildConfState(s.applied.GetMembership()), nil
}

// Snapshot returns only a lower bound on the index. The transfer captures the state when it starts.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, err := s.FirstIndex()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(firstIndex - 1)}}, err
}

// logTask is a write, and the messages that may be sent once it is durable.
type logTask struct {
	write     func(context.Context) error
	isAppend  bool
	responses []*raftpb.Message
}

// applyTask is a MsgStorageApply, or a barrier that is closed once all earlier tasks are complete.
type applyTask struct {
	message *raftpb.Message
	barrier chan struct{}
}

// processLogTasks writes tasks with one sync, and then releases the messages that depend on them.
func (n *Node) processLogTasks(ctx context.Context, tasks []logTask) error {
	for _, task := range tasks {
		if err := task.write(ctx); err != nil {
			return fmt.Errorf("write Raft state: %w", err)
		}
	}
	if err := n.log.Sync(); err != nil {
		return fmt.Errorf("sync Raft log: %w", err)
	}
	synced := n.log.LastPosition()
	return n.postEvent(func(loop *eventLoop) {
		loop.synced = synced
		loop.updateFloor()
		for _, task := range tasks {
			if task.isAppend {
				loop.pendingWriteCount--
			}
			loop.deliverResponses(task.responses)
		}
	})
}

// writeAppendMessage carries out a MsgStorageAppend. snapshot is nil unless message has one.
func (n *Node) writeAppendMessage(ctx context.Context, message *raftpb.Message, snapshot *spooledSnapshot) error {
	if snapshot != nil {
		if err := n.installSnapshot(ctx, snapshot); err != nil {
			return err
		}
	}
	var hardState *raftpb.HardState
	if message.Term != nil {
		hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	return n.log.Append(hardState, message.GetEntries())
}

func (n *Node) processApplyTasks(_ context.Context, tasks []applyTask) error {
	var entries []*raftpb.Entry
	for _, task := range tasks {
		entries = append(entries, task.message.GetEntries()...)
	}
	var decoder sync.WaitGroup
	for chunk := n.decodeChunk(entries); len(chunk.entries) > 0; {
		var next entryChunk
		if entries = entries[len(chunk.entries):]; len(entries) > 0 {
			decoder.Go(func() { next = n.decodeChunk(entries) })
		}
		err := n.applyChunk(chunk)
		if decoder.Wait(); err != nil {
			return err
		}
		chunk = next
	}
	for _, task := range tasks {
		if task.barrier != nil {
			close(task.barrier)
		}
	}
	return nil
}

// decodeChunk returns the first chunk of logEntries.
func (n *Node) decodeChunk(logEntries []*raftpb.Entry) (chunk entryChunk) {
	for byteCount := 0; len(chunk.entries) < min(len(logEntries), maxChunkEntries) && byteCount < maxChunkBytes; {
		logEntry := logEntries[len(chunk.entries)]
		id, entry := decodeEntry(logEntry)
		entry.Decoded, byteCount = n.config.StateMachine.Decode(entry.Command), byteCount+len(logEntry.GetData())
		chunk.ids, chunk.entries = append(chunk.ids, id), append(chunk.entries, entry)
	}
	chunk.logEntries = logEntries[:len(chunk.entries)]
	return chunk
}

func (n *Node) applyChunk(chunk entryChunk) error {
	logEntries, ids, entries := chunk.logEntries, chunk.ids, chunk.entries
	values, err := n.config.StateMachine.Apply(entries)
	if err != nil {
		return fmt.Errorf("apply entries %d to %d: %w", entries[0].Index, entries[len(entries)-1].Index, err)
	}
	for i, id := range ids {
		n.completeProposal(id, Result{Index: entries[i].Index, Value: values[i]})
	}
	last := logEntries[len(logEntries)-1]
	return n.postEvent(func(loop *eventLoop) {
		loop.stepMessage(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: &loop.selfID, Entries: logEntries})
		loop.setApplied(&pb.RaftPosition{Term: last.GetTerm(), Index: last.GetIndex()})
		if isJoint(loop.newestMembership) {
			loop.maintainMembership()
		}
	})
}

// compactLog shortens the log to its retained size once it is twice as long.
func (l *eventLoop) compactLog() {
	log, retainedBytes := l.node.log, l.config.retainedLogBytes
	firstIndex, _ := log.FirstIndex()
	if l.isCompacting || log.FindTailStart(2*retainedBytes) < firstIndex {
		return
	}
	index := log.FindTailStart(retainedBytes)
	if l.isLeader() {
		index = max(min(index, l.findReplicatedIndex()), log.FindTailStart(laggingPeerRetentionFactor*retainedBytes))
	}
	if index = min(index, l.applied.GetIndex()); index < firstIndex {
		return
	}
	l.isCompacting = true
	l.startTask(func(context.Context) error {
		if err := l.node.syncStateMachine(); err != nil {
			return fmt.Errorf("sync state machine before compacting the log to index %d: %w", index, err)
		}
		l.node.logTasks.push(logTask{write: func(context.Context) error {
			return cmp.Or(log.Compact(index), l.node.postEvent(func(loop *eventLoop) { loop.isCompacting = false }))
		}})
		return nil
	})
}

// findReplicatedIndex returns the highest index that no live peer, and no snapshot in transit, still needs.
func (l *eventLoop) findReplicatedIndex() uint64 {
	index := l.applied.GetIndex()
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch peer := l.peers[id]; {
		case peer != nil && peer.transfer != nil:
			index = min(index, peer.transfer.minIndex)
		case peer == nil || !peer.isLive(l.tick):
		case progress.State == tracker.StateReplicate:
			index = min(index, progress.Match)
		default:
			index = min(index, progress.Next-1)
		}
	})
	return index
}

func (n *Node) syncStateMachine() error {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	return n.config.StateMachine.Sync()
}
