package consensus

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus/peerstream"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// A leader sends each part of a snapshot in a request of its own, and repeats only those that fail. The receiver keeps the
// parts on its disk, also across a restart. A last request has it offer them to Raft; see spool.go.
const (
	snapshotBufferBytes = 256 << 10
	snapshotRetryDelay  = time.Second
	snapshotIdleTimeout = 4 * peerstream.IdleTimeout
	// maxSnapshotOutage is how long a part is retried. Meanwhile the leader keeps the snapshot's rows, and the log after it.
	maxSnapshotOutage = 10 * time.Minute
	// maxSnapshotStreams bounds the parts in flight. Each takes a core of the leader, if the path is fast enough.
	maxSnapshotStreams = 4
)

// snapshotTransfer is the leader's record of a snapshot that it is sending.
type snapshotTransfer struct {
	// minIndex is the bound on the snapshot's index that Raft knows. If the log were compacted beyond it,
	// Raft would send a second snapshot while the peer installs this one.
	minIndex uint64
	cancel   context.CancelFunc
}

func (p *peer) cancelSnapshotTransfer() {
	if p.transfer != nil {
		p.transfer.cancel()
	}
}

func (l *eventLoop) startSnapshotTransfer(peer *peer) {
	if peer.transfer != nil || !l.isLeader() {
		return
	}
	name, term := peer.member.Name, l.leadership.term
	url := "https://" + peer.address + l.config.getPathPrefix() + snapshotPath
	firstIndex, _ := l.node.log.FirstIndex()
	peer.transfer = &snapshotTransfer{minIndex: firstIndex - 1}
	// A receiver whose disk is too small fails every transfer, and each sends the whole state.
	retryDelay := min(snapshotRetryDelay<<min(peer.failedTransferCount, 10), maxSnapshotOutage)
	peer.transfer.cancel = l.startTask(func(ctx context.Context) error {
		status := raft.SnapshotFinish
		if err := l.node.sendSnapshot(ctx, url, term); err != nil {
			l.config.Logger.Warn("snapshot transfer failed", "manager", name, "error", err)
			status = raft.SnapshotFailure
			_ = wait.Sleep(ctx, retryDelay) // the failure is reported either way
		}
		hasFailed := status == raft.SnapshotFailure && ctx.Err() == nil
		return l.node.postEvent(func(loop *eventLoop) {
			peer.transfer = nil
			if peer.failedTransferCount++; !hasFailed {
				peer.failedTransferCount = 0
			}
			loop.raft.ReportSnapshot(deriveMemberID(name), status)
		})
	})
}

func (n *Node) sendSnapshot(ctx context.Context, url string, term uint64) error {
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
	id, partCount := newNonce(), uint32(snapshot.CountParts())
	sendRequest := func(ctx context.Context, partIndex uint32) error {
		header := &pb.RaftSnapshotHeader{
			SenderName: n.config.Self.Name, Term: term, Checkpoint: checkpoint, SnapshotId: id, PartCount: partCount, PartIndex: partIndex,
		}
		getTimeout := func() time.Duration { return snapshotIdleTimeout }
		return peerstream.Send(ctx, n.config.Client, url, getTimeout, func(_ context.Context, destination io.Writer) error {
			return writeSnapshotRequest(destination, header, snapshot)
		})
	}
	streams, streamCtx := errgroup.WithContext(ctx)
	streams.SetLimit(min(maxSnapshotStreams, max(1, runtime.GOMAXPROCS(0)/2)))
	for index := range partCount {
		streams.Go(func() error {
			return n.retrySnapshotPart(streamCtx, checkpoint, func() error { return sendRequest(streamCtx, index) })
		})
	}
	if err := streams.Wait(); err != nil {
		return err
	} else if err := snapshot.VerifyParts(); err != nil {
		return err
	}
	return sendRequest(ctx, partCount)
}

// retrySnapshotPart gives up after maxSnapshotOutage, or once the log no longer continues from checkpoint.
func (n *Node) retrySnapshotPart(ctx context.Context, checkpoint *pb.RaftCheckpoint, sendPart func() error) error {
	var deadline time.Time
	for ctx.Err() == nil {
		err := sendPart()
		if err == nil {
			return nil
		} else if deadline.IsZero() {
			deadline = time.Now().Add(maxSnapshotOutage)
			n.config.Logger.Info("sending a part of a snapshot failed; retrying", "error", err)
		}
		if firstIndex, _ := n.log.FirstIndex(); time.Now().After(deadline) || firstIndex > checkpoint.GetPosition().GetIndex()+1 {
			return fmt.Errorf("send a part: %w", err)
		}
		_ = wait.Sleep(ctx, snapshotRetryDelay) // the loop checks ctx
	}
	return ctx.Err()
}

func writeSnapshotRequest(destination io.Writer, header *pb.RaftSnapshotHeader, snapshot Snapshot) error {
	writer := bufio.NewWriterSize(destination, snapshotBufferBytes)
	if _, err := protodelim.MarshalTo(writer, header); err != nil {
		return err
	}
	if header.GetPartIndex() < header.GetPartCount() {
		if err := snapshot.WritePart(int(header.GetPartIndex()), writer); err != nil {
			return err
		}
	}
	return writer.Flush()
}
