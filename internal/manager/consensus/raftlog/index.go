package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// entryOverheadBytes is added to each entry's size, so that a limit in bytes also bounds the entry count.
const entryOverheadBytes = 256

// entryIndex holds, in memory, everything about the log except the commands.
type entryIndex struct {
	checkpoint *pb.RaftCheckpoint
	summaries  []entrySummary // one for each entry after checkpoint
}

type entrySummary struct {
	term       uint64
	endOffset  int64              // cumulative size; only differences are meaningful
	membership *pb.RaftMembership // nil unless the entry is a configuration change
}

// DecodeConfChange returns the change in a configuration entry and the membership that results from it.
func DecodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *pb.RaftMembership, error) {
	var encoded interface {
		proto.Message
		raftpb.ConfChangeI
	} = &raftpb.ConfChangeV2{}
	if entry.GetType() == raftpb.EntryConfChange { // from a log of version 1
		encoded = &raftpb.ConfChange{}
	}
	err := proto.Unmarshal(entry.GetData(), encoded)
	change, membership := encoded.AsV2(), &pb.RaftMembership{}
	if err == nil {
		err = proto.Unmarshal(change.GetContext(), membership)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode configuration change at index %d: %w", entry.GetIndex(), err)
	}
	membership.Index = entry.GetIndex()
	return change, membership, nil
}

func (x *entryIndex) getCheckpointIndex() uint64 { return x.checkpoint.GetPosition().GetIndex() }

func (x *entryIndex) getLastIndex() uint64 { return x.getCheckpointIndex() + uint64(len(x.summaries)) }

// findMembership returns the last membership up to and including index, which must not precede the checkpoint.
func (x *entryIndex) findMembership(index uint64) *pb.RaftMembership {
	for _, summary := range slices.Backward(x.summaries[:index-x.getCheckpointIndex()]) {
		if summary.membership != nil {
			return summary.membership
		}
	}
	return x.checkpoint.GetMembership()
}

// checkAppendIndex refuses an entry that would leave a gap or replace a compacted entry.
func (x *entryIndex) checkAppendIndex(index uint64) error {
	if index <= x.getCheckpointIndex() || index > x.getLastIndex()+1 {
		return fmt.Errorf("entry index %d is outside [%d, %d]", index, x.getCheckpointIndex()+1, x.getLastIndex()+1)
	}
	return nil
}

// addEntry makes entry the last one.
func (x *entryIndex) addEntry(entry *raftpb.Entry) (err error) {
	if err := x.checkAppendIndex(entry.GetIndex()); err != nil {
		return err
	}
	x.summaries = x.summaries[:entry.GetIndex()-x.getCheckpointIndex()-1]
	summary := entrySummary{term: entry.GetTerm(), endOffset: int64(len(entry.GetData())) + entryOverheadBytes}
	if count := len(x.summaries); count > 0 {
		summary.endOffset += x.summaries[count-1].endOffset
	}
	if entry.GetType() != raftpb.EntryNormal {
		if _, summary.membership, err = DecodeConfChange(entry); err != nil {
			return err
		}
	}
	x.summaries = append(x.summaries, summary)
	return nil
}

func (x *entryIndex) getTerm(index uint64) (uint64, error) {
	switch checkpointIndex := x.getCheckpointIndex(); {
	case index < checkpointIndex:
		return 0, raft.ErrCompacted
	case index == checkpointIndex:
		return x.checkpoint.GetPosition().GetTerm(), nil
	case index > x.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return x.summaries[index-checkpointIndex-1].term, nil
	}
}

func (x *entryIndex) getCheckpoint(index uint64) (*pb.RaftCheckpoint, error) {
	term, err := x.getTerm(index)
	if err != nil {
		return nil, fmt.Errorf("checkpoint at index %d: %w", index, err)
	}
	return &pb.RaftCheckpoint{Position: &pb.RaftPosition{Term: term, Index: index}, Membership: x.findMembership(index)}, nil
}

func (x *entryIndex) advanceCheckpoint(checkpoint *pb.RaftCheckpoint) {
	x.summaries = slices.Clone(x.summaries[checkpoint.GetPosition().GetIndex()-x.getCheckpointIndex():])
	x.checkpoint = checkpoint
}

func (x *entryIndex) findTailStart(tailBytes int64) uint64 {
	return x.getCheckpointIndex() + uint64(sort.Search(len(x.summaries), func(i int) bool {
		return x.summaries[len(x.summaries)-1].endOffset-x.summaries[i].endOffset < tailBytes
	}))
}
