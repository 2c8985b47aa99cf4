// Package raftlog stores a Raft log, its hard state and its checkpoint in a
// Pebble database of their own, so that a log sync never waits for the state
// machine's writes.
package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	// Version 1 had no joint memberships. Its logs open unchanged.
	formatVersion = 2
	memTableBytes = 16 << 20

	entryKeyPrefix       = 'e'
	checkpointKey        = "checkpoint"
	pendingCheckpointKey = "pending-checkpoint"
	hardStateKey         = "hard-state"
	formatVersionKey     = "version"
)

// Log is a durable Raft log. One goroutine at a time may write to it. Any number
// may read concurrently, and reads never wait for a sync.
type Log struct {
	db        *pebble.DB
	needsSync bool

	mutex     sync.Mutex // held by readers of the fields below, and by the writer to change them
	hardState *raftpb.HardState
	index     entryIndex
}

// Options describe a log's storage.
type Options struct {
	FileSystem vfs.FS
	Logger     pebble.Logger
	// ReadOnly opens an existing log without any write.
	ReadOnly bool
	// OnCorruption, if set, is called by any goroutine that reads a damaged table. If it returns, the read fails.
	OnCorruption func(error)
}

// Open opens or creates the log in directory. appliedIndex is the state
// machine's: it decides the outcome of an interrupted InstallCheckpoint.
func Open(directory string, appliedIndex uint64, options Options) (*Log, error) {
	listener := &pebble.EventListener{}
	if options.OnCorruption != nil {
		listener.DataCorruption = func(info pebble.DataCorruptionInfo) { options.OnCorruption(info.Details) }
	}
	db, err := failstop.OpenDatabase(directory, &pebble.Options{
		FS:                 options.FileSystem,
		Logger:             options.Logger,
		ReadOnly:           options.ReadOnly,
		EventListener:      listener,
		MemTableSize:       memTableBytes,
		FormatMajorVersion: pebble.FormatWALSyncChunks,
	})
	if err != nil {
		return nil, fmt.Errorf("open Raft log %s: %w", directory, err)
	}
	log := &Log{db: db, hardState: &raftpb.HardState{}}
	if err := log.load(appliedIndex, options.ReadOnly); err != nil {
		return nil, errors.Join(fmt.Errorf("load Raft log %s: %w", directory, err), db.Close())
	}
	return log, nil
}

// Close releases the database.
func (l *Log) Close() error { return l.db.Close() }

func (l *Log) load(appliedIndex uint64, isReadOnly bool) error {
	version := wrapperspb.UInt32(formatVersion)
	if err := l.readRecord(formatVersionKey, version); err != nil {
		return err
	}
	if version.GetValue() > formatVersion {
		return fmt.Errorf("format version is %d, expected at most %d", version.GetValue(), formatVersion)
	}
	checkpoint, pending := &pb.RaftCheckpoint{}, &pb.RaftCheckpoint{}
	if err := errors.Join(
		l.readRecord(hardStateKey, l.hardState),
		l.readRecord(checkpointKey, checkpoint),
		l.readRecord(pendingCheckpointKey, pending),
	); err != nil {
		return err
	}
	if pending.GetPosition() != nil && pending.GetPosition().GetIndex() == appliedIndex {
		return l.Reset(pending)
	}
	l.index = entryIndex{checkpoint: checkpoint}
	iterator, err := l.newIterator(0, math.MaxUint64)
	if err != nil {
		return err
	}
	if err := visitEntries(iterator, l.index.addEntry); err != nil {
		return fmt.Errorf("%w: %w", failstop.ErrDamaged, err)
	}
	if commitIndex := l.hardState.GetCommit(); commitIndex > l.index.getLastIndex() {
		return fmt.Errorf("%w: the log ends at index %d, before the commit index %d", failstop.ErrDamaged, l.index.getLastIndex(), commitIndex)
	}
	if isReadOnly {
		return nil
	}
	if err := writeRecord(l.db, []byte(formatVersionKey), version); err != nil {
		return err
	}
	// Left in place, the record would discard the log if a later start found the same appliedIndex.
	return l.db.Delete([]byte(pendingCheckpointKey), pebble.Sync)
}

// Append stores consecutive entries, replacing any from the first one's index
// on, and hardState unless it is nil. They are durable after Sync.
func (l *Log) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		// Once stored, a misplaced entry would make every later Open fail.
		if err := l.index.checkAppendIndex(entries[0].GetIndex()); err != nil {
			return err
		}
	}
	batch := l.db.NewBatch()
	defer batch.Close()

	var err error
	if len(entries) > 0 && entries[0].GetIndex() <= l.index.getLastIndex() {
		err = deleteEntries(batch, entries[0].GetIndex(), math.MaxUint64)
	}
	for _, entry := range entries {
		err = errors.Join(err, writeRecord(batch, encodeEntryKey(entry.GetIndex()), entry))
	}
	if hardState == nil {
		hardState = l.hardState
	} else {
		err = errors.Join(err, writeRecord(batch, []byte(hardStateKey), hardState))
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if len(entries) > 0 || hardState.GetTerm() != l.hardState.GetTerm() || hardState.GetVote() != l.hardState.GetVote() {
		l.needsSync = true
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hardState = hardState
	for _, entry := range entries {
		if err := l.index.addEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

// Sync makes appended entries, the term and the vote durable. A change of the
// commit index alone costs no fsync, because the leader repeats it.
func (l *Log) Sync() error {
	if !l.needsSync {
		return nil
	}
	l.needsSync = false
	return l.db.LogData(nil, pebble.Sync)
}

// Compact discards the entries up to and including index, whose effects the
// state machine must have synced.
func (l *Log) Compact(index uint64) error {
	if index <= l.index.getCheckpointIndex() {
		return nil
	}
	checkpoint, err := l.index.getCheckpoint(index)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.index.advanceCheckpoint(checkpoint)
	l.mutex.Unlock()
	return l.writeCheckpoint(checkpoint, index+1)
}

// InstallCheckpoint calls restore, which must durably bring the state machine
// to checkpoint, and then replaces the log with checkpoint. If the process
// crashes between the two, Open completes the replacement.
func (l *Log) InstallCheckpoint(checkpoint *pb.RaftCheckpoint, restore func() error) error {
	if err := writeRecord(l.db, []byte(pendingCheckpointKey), checkpoint); err != nil {
		return err
	}
	if err := l.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	if err := restore(); err != nil {
		return err
	}
	return l.Reset(checkpoint)
}

// Reset durably replaces every entry with checkpoint. The term and vote remain.
func (l *Log) Reset(checkpoint *pb.RaftCheckpoint) error {
	l.mutex.Lock()
	l.index = entryIndex{checkpoint: checkpoint}
	l.hardState = &raftpb.HardState{Term: l.hardState.Term, Vote: l.hardState.Vote, Commit: new(checkpoint.GetPosition().GetIndex())}
	l.mutex.Unlock()
	if err := l.writeCheckpoint(checkpoint, math.MaxUint64); err != nil {
		return err
	}
	return l.db.Delete([]byte(pendingCheckpointKey), pebble.Sync)
}

// writeCheckpoint atomically stores checkpoint and the hard state, and deletes the entries before endIndex.
func (l *Log) writeCheckpoint(checkpoint *pb.RaftCheckpoint, endIndex uint64) error {
	batch := l.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(
		writeRecord(batch, []byte(checkpointKey), checkpoint),
		writeRecord(batch, []byte(hardStateKey), l.hardState),
		deleteEntries(batch, 0, endIndex),
	); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// readRecord leaves record unchanged if key is absent.
func (l *Log) readRecord(key string, record proto.Message) error {
	value, closer, err := l.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read record %q: %w", key, err)
	}
	defer closer.Close()
	return proto.Unmarshal(value, record)
}

func writeRecord(writer pebble.Writer, key []byte, record proto.Message) error {
	value, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	return writer.Set(key, value, pebble.NoSync)
}

func deleteEntries(batch *pebble.Batch, startIndex, endIndex uint64) error {
	return batch.DeleteRange(encodeEntryKey(startIndex), encodeEntryKey(endIndex), nil)
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryKeyPrefix}, index)
}
