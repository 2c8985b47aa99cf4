package consensus

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	snapshotBufferBytes = 256 << 10
	snapshotRetryDelay  = time.Second
	// A failed transfer starts from the beginning, so it tolerates a longer silence than other streams.
	snapshotIdleTimeout = 4 * peerstream.IdleTimeout
)

// spooledSnapshot is a completely received snapshot. Spooling keeps the old
// state readable, for lease renewal, however slow or unreliable the transfer is.
type spooledSnapshot struct {
	checkpoint *pb.RaftCheckpoint
	path       string
}

func (l *eventLoop) startSnapshotTransfer(peer *peer) {
	if peer.isReceivingSnapshot || !l.isLeader() {
		return
	}
	peer.isReceivingSnapshot = true
	name, address, term := peer.member.Name, peer.address, l.leadership.term
	_, leadershipChanged := l.node.leadership.watch()
	l.startTask(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			select {
			case <-leadershipChanged:
				cancel()
			case <-ctx.Done():
			}
		}()
		status := raft.SnapshotFinish
		if err := l.node.sendSnapshot(ctx, address, term); err != nil {
			l.config.Logger.Warn("snapshot transfer failed", "manager", name, "error", err)
			status = raft.SnapshotFailure
			_ = wait.Sleep(ctx, snapshotRetryDelay) // the failure is reported either way
		}
		return l.node.postEvent(func(loop *eventLoop) {
			peer.isReceivingSnapshot = false
			loop.raft.ReportSnapshot(deriveMemberID(name), status)
		})
	})
}

func (n *Node) sendSnapshot(ctx context.Context, address string, term uint64) error {
	n.stateMutex.RLock()
	defer n.stateMutex.RUnlock()
	snapshot, err := n.config.StateMachine.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	checkpoint, err := n.log.GetCheckpoint(snapshot.AppliedIndex())
	if err != nil {
		return err
	}
	header := &pb.RaftSnapshotHeader{SenderName: n.config.Self.Name, Term: term, Checkpoint: checkpoint}
	url := "https://" + address + n.config.getPathPrefix() + snapshotPath
	return peerstream.Send(ctx, n.config.Client, url, func() time.Duration { return snapshotIdleTimeout }, func(_ context.Context, destination io.Writer) error {
		writer := bufio.NewWriterSize(destination, snapshotBufferBytes)
		if _, err := protodelim.MarshalTo(writer, header); err != nil {
			return err
		}
		if _, err := snapshot.WriteTo(writer); err != nil {
			return err
		}
		return writer.Flush()
	})
}

func (n *Node) receiveSnapshot(source io.Reader) error {
	reader := bufio.NewReaderSize(source, snapshotBufferBytes)
	header := &pb.RaftSnapshotHeader{}
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return fmt.Errorf("read snapshot header: %w", err)
	}
	file, err := os.CreateTemp(n.config.getSpoolDirectory(), "")
	if err != nil {
		return err
	}
	byteCount, err := reader.WriteTo(file)
	if err := errors.Join(err, file.Close()); err != nil {
		n.config.Logger.Warn("snapshot reception failed", "bytes", byteCount, "error", err)
		return errors.Join(err, os.Remove(file.Name()))
	}
	return n.postEvent(func(loop *eventLoop) { loop.offerSnapshot(header, file.Name()) })
}

// offerSnapshot lets Raft decide whether the snapshot spooled at path replaces the local state.
func (l *eventLoop) offerSnapshot(header *pb.RaftSnapshotHeader, path string) {
	checkpoint, senderID := header.GetCheckpoint(), deriveMemberID(header.GetSenderName())
	if l.offeredSnapshot != nil || l.admitSender(senderID, checkpoint.GetMembership()) == nil {
		l.removeSpoolFile(path)
		return
	}
	l.offeredSnapshot = &spooledSnapshot{checkpoint: checkpoint, path: path}
	position := checkpoint.GetPosition()
	l.handleMessage(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(),
		From: &senderID,
		To:   &l.selfID,
		Term: new(header.GetTerm()),
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index:     new(position.GetIndex()),
			Term:      new(position.GetTerm()),
			ConfState: buildConfState(checkpoint.GetMembership()),
		}},
	}, position.GetIndex())
}

// discardOfferedSnapshot removes a snapshot that Raft has not accepted.
func (l *eventLoop) discardOfferedSnapshot() {
	if l.offeredSnapshot != nil {
		l.removeSpoolFile(l.offeredSnapshot.path)
		l.offeredSnapshot = nil
	}
}

func (l *eventLoop) removeSpoolFile(path string) {
	l.startTask(func(context.Context) error { return os.RemoveAll(path) })
}

// installSnapshot replaces the state machine and the log. Raft hands out no
// further entries to apply until it learns that the snapshot is installed.
func (n *Node) installSnapshot(ctx context.Context, snapshot *spooledSnapshot) error {
	defer os.Remove(snapshot.path)
	barrier := make(chan struct{})
	n.applyTasks.push(applyTask{barrier: barrier})
	select {
	case <-barrier:
	case <-ctx.Done():
		return ctx.Err()
	}
	file, err := os.Open(snapshot.path)
	if err != nil {
		return err
	}
	defer file.Close()

	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	position := snapshot.checkpoint.GetPosition()
	if err := n.log.InstallCheckpoint(snapshot.checkpoint, func() error {
		return n.config.StateMachine.Restore(bufio.NewReaderSize(file, snapshotBufferBytes))
	}); err != nil {
		return fmt.Errorf("install snapshot at index %d: %w", position.GetIndex(), err)
	}
	n.abandonProposals()
	n.config.Logger.Info("snapshot installed", "index", position.GetIndex())
	return n.postEvent(func(loop *eventLoop) { loop.setApplied(position) })
}
