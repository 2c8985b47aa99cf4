package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/internal/pb"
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
