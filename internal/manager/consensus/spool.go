package consensus

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// partsDirectory, in the spool directory, has the parts of the snapshot that is being received, each named by
// formatPartName once it is synced. Nothing else in the spool directory outlasts a restart.
const partsDirectory = "parts"

// spooledSnapshot is a completely received snapshot. Spooling keeps the old
// state readable, for lease renewal, however slow or unreliable the transfer is.
type spooledSnapshot struct {
	checkpoint *pb.RaftCheckpoint
	directory  string
	partPaths  []string
}

func formatPartPrefix(header *pb.RaftSnapshotHeader) string {
	return fmt.Sprintf("%016x-", header.GetSnapshotId())
}

func formatPartName(header *pb.RaftSnapshotHeader, index uint32) string {
	return fmt.Sprint(formatPartPrefix(header), index)
}

// removeEntries removes the entries of directory whose names lack keptPrefix. It creates a missing directory.
func removeEntries(directory, keptPrefix string) error {
	mkdirErr := os.MkdirAll(directory, 0o700)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), keptPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return cmp.Or(mkdirErr, err)
}

func (c Config) getPartsDirectory() string {
	return filepath.Join(c.getSpoolDirectory(), partsDirectory)
}

func (n *Node) receiveSnapshot(source io.Reader) error {
	reader := bufio.NewReaderSize(source, snapshotBufferBytes)
	header := &pb.RaftSnapshotHeader{}
	if err := protodelim.UnmarshalFrom(reader, header); err != nil {
		return fmt.Errorf("read snapshot header: %w", err)
	}
	if term := n.Status().Term; header.GetTerm() < term { // it would remove the parts that the present leader has sent
		return fmt.Errorf("the snapshot is of term %d, expected at least %d", header.GetTerm(), term)
	}
	if header.GetPartIndex() < header.GetPartCount() {
		err := n.spoolPart(header, reader)
		if err != nil {
			n.config.Logger.Warn("snapshot reception failed", "part", header.GetPartIndex(), "error", err)
		}
		if failstop.IsDiskError(err) { // the parts must not keep the disk full
			return errors.Join(err, os.RemoveAll(n.config.getPartsDirectory()))
		}
		return err
	}
	snapshot, err := n.collectParts(header)
	if err != nil {
		return err
	}
	return n.postEvent(func(loop *eventLoop) { loop.offerSnapshot(header, snapshot) })
}

// spoolPart stores one part, and removes those of any other snapshot.
func (n *Node) spoolPart(header *pb.RaftSnapshotHeader, source io.Reader) error {
	if err := removeEntries(n.config.getPartsDirectory(), formatPartPrefix(header)); err != nil {
		return err
	}
	file, err := os.CreateTemp(n.config.getSpoolDirectory(), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	byteCount, err := io.Copy(file, source)
	n.receivedSnapshotBytes.Add(byteCount)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(n.config.getPartsDirectory(), formatPartName(header, header.GetPartIndex())))
}

// collectParts moves the parts to a directory of their own, where no other transfer removes them. It fails if one is missing.
func (n *Node) collectParts(header *pb.RaftSnapshotHeader) (*spooledSnapshot, error) {
	directory, err := os.MkdirTemp(n.config.getSpoolDirectory(), "")
	if err != nil {
		return nil, err
	}
	snapshot := &spooledSnapshot{checkpoint: header.GetCheckpoint(), directory: directory}
	for index := range header.GetPartCount() {
		name := formatPartName(header, index)
		snapshot.partPaths = append(snapshot.partPaths, filepath.Join(directory, name))
		if err := os.Rename(filepath.Join(n.config.getPartsDirectory(), name), snapshot.partPaths[index]); err != nil {
			return nil, errors.Join(err, os.RemoveAll(directory))
		}
	}
	return snapshot, nil
}

// offerSnapshot lets Raft decide whether snapshot replaces the local state.
func (l *eventLoop) offerSnapshot(header *pb.RaftSnapshotHeader, snapshot *spooledSnapshot) {
	checkpoint, senderID := header.GetCheckpoint(), deriveMemberID(header.GetSenderName())
	if l.offeredSnapshot != nil || l.admitSender(senderID, checkpoint.GetMembership()) == nil {
		l.removeSpooledSnapshot(snapshot)
		return
	}
	l.offeredSnapshot = snapshot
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
		l.removeSpooledSnapshot(l.offeredSnapshot)
		l.offeredSnapshot = nil
	}
}

func (l *eventLoop) removeSpooledSnapshot(snapshot *spooledSnapshot) {
	l.startTask(func(context.Context) error { return os.RemoveAll(snapshot.directory) })
}

// removeAbandonedParts frees the space of a transfer that this member no longer needs.
func (l *eventLoop) removeAbandonedParts() {
	l.startTask(func(context.Context) error {
		_ = os.RemoveAll(l.config.getPartsDirectory()) // the next transfer or start tries again
		return nil
	})
}

// installSnapshot replaces the state machine and the log. Raft hands out no
// further entries to apply until it learns that the snapshot is installed.
func (n *Node) installSnapshot(ctx context.Context, snapshot *spooledSnapshot) error {
	defer os.RemoveAll(snapshot.directory)
	barrier := make(chan struct{})
	n.applyTasks.push(applyTask{barrier: barrier})
	select {
	case <-barrier:
	case <-ctx.Done():
		return ctx.Err()
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	position := snapshot.checkpoint.GetPosition()
	install := func() error { return n.config.StateMachine.Install(snapshot.partPaths) }
	if err := n.log.InstallCheckpoint(snapshot.checkpoint, install); err != nil {
		return fmt.Errorf("install snapshot at index %d: %w", position.GetIndex(), err)
	}
	n.abandonProposals()
	n.config.Logger.Info("snapshot installed", "index", position.GetIndex())
	return n.postEvent(func(loop *eventLoop) { loop.setApplied(position) })
}
