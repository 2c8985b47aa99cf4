package raftlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

type testLog struct {
	*Log
	filesystem *vfs.MemFS
}

func openTestLog(t *testing.T) *testLog {
	filesystem := vfs.NewCrashableMem()
	opened, err := Open("log", 0, Options{FileSystem: filesystem, Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	log := &testLog{opened, filesystem}
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func (l *testLog) reopenAfterPowerLoss(t *testing.T, appliedIndex uint64) {
	l.filesystem = l.filesystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, l.Close())
	var err error
	l.Log, err = Open("log", appliedIndex, Options{FileSystem: l.filesystem, Logger: quietLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
}

func requireEqualLogs(t *testing.T, model *raft.MemoryStorage, log *Log, maxBytes uint64) {
	firstIndex, _ := model.FirstIndex()
	lastIndex, _ := model.LastIndex()
	require.Equal(t, lastIndex, log.LastPosition().GetIndex())
	for index := max(firstIndex, 3) - 2; index <= lastIndex; index++ {
		expectedTerm, expectedErr := model.Term(index)
		term, err := log.Term(index)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expectedTerm, term)

		expected, expectedErr := model.Entries(index, lastIndex+1, maxBytes)
		entries, err := log.Entries(index, lastIndex+1, maxBytes)
		require.Equal(t, expectedErr, err)
		require.True(t, proto.Equal(&raftpb.Message{Entries: expected}, &raftpb.Message{Entries: entries}))
	}
}

func TestLogMatchesMemoryStorageAcrossPowerLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	log, model := openTestLog(t), raft.NewMemoryStorage()
	for term := uint64(1); term <= 200; term++ {
		firstIndex, _ := model.FirstIndex()
		lastIndex, _ := model.LastIndex()
		startIndex := max(firstIndex, lastIndex+1-min(lastIndex, random.Uint64N(4)))
		if startIndex > firstIndex && random.IntN(8) == 0 {
			index := firstIndex + random.Uint64N(startIndex-firstIndex)
			require.NoError(t, errors.Join(log.Compact(index), model.Compact(index)))
		}
		var entries []*raftpb.Entry
		for offset := range 1 + random.Uint64N(6) {
			entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(startIndex + offset), Data: make([]byte, random.IntN(50))})
		}
		require.NoError(t, errors.Join(log.Append(&raftpb.HardState{Term: new(term)}, entries), log.Sync(), model.Append(entries)))
		if random.IntN(10) == 0 {
			log.reopenAfterPowerLoss(t, 0)
		}
		require.Equal(t, term, log.HardState().GetTerm())
		requireEqualLogs(t, model, log.Log, []uint64{0, 100, math.MaxUint64}[term%3])
	}
}

func TestRefusedAppendStoresNothing(t *testing.T) {
	log := openTestLog(t)
	require.ErrorContains(t, log.Append(nil, []*raftpb.Entry{{Index: new(uint64(3))}}), "entry index 3 is outside [1, 1]")
	require.NoError(t, errors.Join(log.Append(nil, []*raftpb.Entry{{Index: new(uint64(1))}}), log.Sync()))
	log.reopenAfterPowerLoss(t, 0)
	require.EqualValues(t, 1, log.LastPosition().GetIndex())
}

func TestVoteSurvivesPowerLoss(t *testing.T) {
	log := openTestLog(t)
	for _, vote := range []uint64{0, 7} {
		require.NoError(t, errors.Join(log.Append(&raftpb.HardState{Term: new(uint64(3)), Vote: &vote}, nil), log.Sync()))
	}
	log.reopenAfterPowerLoss(t, 0)
	require.EqualValues(t, 7, log.HardState().GetVote())
}

func TestInterruptedInstallFollowsStateMachine(t *testing.T) {
	for appliedIndex, expectedLastIndex := range map[uint64]uint64{0: 1, 50: 50} {
		log := openTestLog(t)
		require.NoError(t, log.Append(nil, []*raftpb.Entry{{Index: new(uint64(1))}}))
		checkpoint := &pb.RaftCheckpoint{Position: &pb.RaftPosition{Term: 2, Index: 50}}
		require.Error(t, log.InstallCheckpoint(checkpoint, func() error { return errors.New("interrupted") }))
		log.reopenAfterPowerLoss(t, appliedIndex)
		require.Equal(t, expectedLastIndex, log.LastPosition().GetIndex())
	}
}

func TestOpenRefusesUnknownFormatVersion(t *testing.T) {
	log := openTestLog(t)
	require.NoError(t, errors.Join(writeRecord(log.db, []byte(formatVersionKey), wrapperspb.UInt32(formatVersion+1)), log.db.Flush()))
	_, err := Open("log", 0, Options{FileSystem: log.filesystem.CrashClone(vfs.CrashCloneCfg{}), Logger: quietLogger{pebble.DefaultLogger}})
	require.ErrorContains(t, err, "format version is 3, expected at most 2")
}
