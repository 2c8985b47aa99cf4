package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func FuzzDecodeMessages(f *testing.F) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHup, -1} {
		data, err := proto.Marshal(&raftpb.Message{Type: &kind, Entries: []*raftpb.Entry{{Data: []byte("short")}}})
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		messages, _ := decodeMessages(&pb.RaftEnvelope{Messages: [][]byte{data}})
		for _, message := range messages {
			require.NotContains(t, []raftpb.MessageType{raftpb.MsgSnap, raftpb.MsgHup}, message.GetType())
			for _, entry := range message.GetEntries() {
				decodeEntry(entry)
			}
		}
	})
}

func TestHeartbeatBuiltBeforeRestartIsNotSentToNewIncarnation(t *testing.T) {
	runGroup(t, 3, 3, func(t *testing.T, group *testGroup) {
		follower := group.members[1]
		index := follower.commitCommand("file").Index
		require.NoError(t, follower.getNode().WaitDurable(t.Context(), index, 3))
		followerID := deriveMemberID(follower.config.Self.Name)
		queued := make(chan []*raftpb.Message)
		require.NoError(t, group.findLeader().getNode().postEvent(func(loop *eventLoop) {
			loop.raft.ReadIndex([]byte("triggers heartbeats"))
			loop.discardPromises(followerID)
			for _, message := range loop.raft.Ready().Messages {
				loop.sendMessage(message)
			}
			queued <- slices.Clone(loop.peers[followerID].control.messages)
		}))
		require.Empty(t, <-queued)
	})
}
