package raftlog

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

var errSizeLimit = errors.New("size limit reached")

// HardState returns the last stored term, vote and commit index.
func (l *Log) HardState() *raftpb.HardState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hardState
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.getCheckpointIndex() + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.LastPosition().GetIndex(), nil }

// LastPosition returns the position of the last entry, or of the checkpoint if there is no entry.
func (l *Log) LastPosition() *pb.RaftPosition {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.index.getLastIndex()
	term, _ := l.index.getTerm(index) // the last index is always in range
	return &pb.RaftPosition{Term: term, Index: index}
}

// GetLastMembership returns the last membership, committed or not.
func (l *Log) GetLastMembership() *pb.RaftMembership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.findMembership(l.index.getLastIndex())
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.getTerm(index)
}

// GetCheckpoint returns the term and the membership at index.
func (l *Log) GetCheckpoint(index uint64) (*pb.RaftCheckpoint, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.getCheckpoint(index)
}

// FindTailStart returns the highest index that is followed by at least
// tailBytes of entries, or the checkpoint's index if there is none.
func (l *Log) FindTailStart(tailBytes int64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.findTailStart(tailBytes)
}

// Entries implements raft.Storage.
func (l *Log) Entries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := l.readEntries(startIndex, endIndex, maxBytes)
	if err != nil || (len(entries) > 0 && entries[0].GetIndex() == startIndex) {
		return entries, err
	}
	// The checkpoint advances before entries are deleted, so this also covers a concurrent Compact.
	if firstIndex, _ := l.FirstIndex(); startIndex < firstIndex {
		return nil, raft.ErrCompacted
	}
	return nil, raft.ErrUnavailable
}

// ReadTail returns every stored entry whose index is greater than afterIndex.
func (l *Log) ReadTail(afterIndex uint64) ([]*raftpb.Entry, error) {
	return l.readEntries(afterIndex+1, math.MaxUint64, math.MaxUint64)
}

func (l *Log) readEntries(startIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	iterator, err := l.newIterator(startIndex, endIndex)
	if err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	err = visitEntries(iterator, func(entry *raftpb.Entry) error {
		totalBytes += uint64(proto.Size(entry))
		if totalBytes > maxBytes && len(entries) > 0 {
			return errSizeLimit
		}
		entries = append(entries, entry)
		return nil
	})
	if err != nil && !errors.Is(err, errSizeLimit) {
		return nil, err
	}
	return entries, nil
}

func (l *Log) newIterator(startIndex, endIndex uint64) (*pebble.Iterator, error) {
	return l.db.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(startIndex), UpperBound: encodeEntryKey(endIndex)})
}

// visitEntries calls visit for each entry until it fails, and closes iterator.
func visitEntries(iterator *pebble.Iterator, visit func(*raftpb.Entry) error) error {
	defer iterator.Close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(iterator.Value(), entry); err != nil {
			return fmt.Errorf("decode entry with key %x: %w", iterator.Key(), err)
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return iterator.Error()
}
