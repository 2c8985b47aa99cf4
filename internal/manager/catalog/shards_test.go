package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (s session) tryShard(index, count uint32) (publisher, error) {
	return s.tryShardOf("source", index, count)
}

func (s session) tryShardOf(sourceID string, index, count uint32) (publisher, error) {
	response, err := s.OpenUpload(s.ctx, &pb.OpenUploadRequest{
		Root: []byte("/run"), Source: fmt.Append(nil, index, count), Kind: pb.UploadKind_UPLOAD_KIND_TREE, SendsDeclarations: true,
		Shard: &pb.Shard{Index: index, Count: count, SourceId: []byte(sourceID)},
	}, 1<<40)
	s.token = response.GetToken()
	return publisher{session: s, opened: response, afterStep: func() {}}, err
}

func (s session) startShard(index, count uint32) publisher {
	p, err := s.tryShard(index, count)
	require.NoError(s.t, err)
	return p
}

// requireShardEnd reports that the destination is whole, if it has been compared.
func (p publisher) requireShardEnd(expected pb.ShardState, compared *pb.ShardStatus) *pb.ShardStatus {
	p.t.Helper()
	request := &pb.FinishRunRequest{Token: p.token, ShardEnd: &pb.ShardEnd{ComparedRevision: compared.GetRevision(), IsWhole: true}}
	result, err := p.Propose(p.ctx, &pb.Command{Operation: &pb.Command_FinishRun{FinishRun: request}})
	require.NoError(p.t, err)
	require.Equal(p.t, expected, result.GetFinishRun().GetShard().GetState())
	return result.GetFinishRun().GetShard()
}

func TestLastShardComparesAgainAfterAnotherHasJoined(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, last := s.startShard(0, 3), s.startShard(1, 3)
	first.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	status := last.requireShardEnd(pb.ShardState_SHARD_STATE_LAST, nil)
	require.Equal(t, []uint32{2}, status.GetUnsavedIndexes())

	late := s.startShard(2, 3) // it may have saved a later version during the comparison
	late.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	status = last.requireShardEnd(pb.ShardState_SHARD_STATE_LAST, status)
	require.Empty(t, status.GetUnsavedIndexes())
	require.NoError(t, first.sendHeartbeat(false))

	last.requireShardEnd(pb.ShardState_SHARD_STATE_COMPLETED, status)
	require.Equal(t, connect.CodeAborted, connect.CodeOf(first.sendHeartbeat(false)))
}

func TestInvalidShardsAreRejected(t *testing.T) {
	t.Parallel()
	for _, shard := range [][2]uint32{{0, 0}, {2, 2}, {0, 1025}} {
		_, err := startSession(t).tryShard(shard[0], shard[1])
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), shard)
	}
}

func TestSealIsAbortedAfterAnotherShardsChange(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	owner, other := s.startShard(0, 2), s.startShard(1, 2)
	seal := owner.stage("/run/plt", "a=first", "b=first")
	seal.IfVersion = uint64(s.getEntry(owner.getStagedPath("/run/plt") + "/b").Revision)
	other.stage("/run/plt", "b=second")
	_, err := owner.trySeal("/run/plt", seal)
	require.Equal(t, connect.CodeAborted, connect.CodeOf(err))

	seal.IfVersion = uint64(s.getEntry(owner.getStagedPath("/run/plt") + "/b").Revision)
	owner.requireSeal(published, "/run/plt", seal)
	require.Equal(t, []string{"plt/a=first", "plt/b=second"}, s.listTexts("/run"))
}

func TestPiecesJoinOnlyIfTheyHaveEachByteOfOneVersion(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	shards := []publisher{s.startShard(0, 2), s.startShard(1, 2)}
	sendPiece := func(shardIndex, extentIndex int, path, version string, needsReread bool) *pb.JoinResult {
		update := catalogtest.NewFile(path, 2)
		update.Piece = &pb.Piece{SourceVersion: []byte(version), FileSize: update.GetCommit().GetSize(), NeedsReread: needsReread}
		update.Extents, update.Commit = update.GetExtents()[extentIndex:extentIndex+1], nil
		result := shards[shardIndex].saveFile(update)
		require.NoError(t, getResultError(result))
		return result.GetJoin()
	}
	require.False(t, sendPiece(0, 0, "/run/overlap", "v1", false).GetIsJoined())
	require.False(t, sendPiece(1, 0, "/run/overlap", "v1", false).GetIsJoined())

	require.False(t, sendPiece(0, 0, "/run/file", "v1", false).GetIsJoined())
	require.False(t, sendPiece(1, 1, "/run/file", "v2", true).GetIsJoined())
	result := sendPiece(0, 0, "/run/file", "v2", false)
	require.True(t, result.GetIsJoined() && result.GetNeedsReread())

	commit := catalogtest.NewFile("/run/file", 2)
	commit.Extents = nil
	require.Error(t, getResultError(shards[1].saveFile(commit)))
	shards[0].mustSaveFile(commit)
	require.EqualValues(t, 2*catalogtest.ExtentLength, s.getEntry("/run/file").Size)
}

// The shard has compared its source before another upload saved and removed it, and has declared it afterwards.
func TestLastShardConfirmsNamesWhoseSourcesWereRemoved(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, last := s.startShard(0, 2), s.startShard(1, 2)
	s.saveOnlyCopy("/run/a")
	s.mustSaveFile(catalogtest.NewFile("/run/b", 1))
	first.declare("/run", &pb.Declaration{Names: splitNames("a b")})
	first.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	last.requireShardEnd(pb.ShardState_SHARD_STATE_COMPLETED, last.requireShardEnd(pb.ShardState_SHARD_STATE_LAST, nil))
	require.Equal(t, []string{"/run/b"}, s.listMissingPaths("/run"))
}

func TestShardAwaitsNoneThatAnotherUploadHasEnded(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, last := s.startShard(0, 2), s.startShard(1, 2)
	first.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	closeUpload := func(request *pb.CloseUploadRequest) {
		_, err := s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: request}})
		require.NoError(t, err)
	}
	closeUpload(&pb.CloseUploadRequest{Token: first.token, KeepResumable: true})
	closeUpload(&pb.CloseUploadRequest{Token: s.startDeclaredTree("/run", "plain", "").token, Completed: true})
	require.Equal(t, connect.CodeAborted, connect.CodeOf(first.sendHeartbeat(false)))
	require.Empty(t, last.requireShardEnd(pb.ShardState_SHARD_STATE_LAST, nil).GetUnsavedIndexes())
}

func TestShardAwaitsNoneWhoseSavedShareHasExpired(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, _ := s.startShard(0, 2), s.startShard(1, 2)
	first.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	s.AdvanceTime(30 * 24 * time.Hour)
	require.Equal(t, connect.CodeAborted, connect.CodeOf(first.sendHeartbeat(false)))
	require.Empty(t, s.startShard(1, 2).requireShardEnd(pb.ShardState_SHARD_STATE_LAST, nil).GetUnsavedIndexes())
}

func TestSavedShareOutlastsASlowShard(t *testing.T) {
	t.Parallel()
	s := startSession(t)
	first, slow := s.startShard(0, 2), s.startShard(1, 2)
	first.requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
	s.AdvanceTime(s.GetView().Settings().RepairWindow*6 - time.Second)
	require.NoError(t, slow.sendHeartbeat(false))
	s.AdvanceTime(2 * time.Second)
	require.NoError(t, first.sendHeartbeat(false))
}

func TestShardFailsIfAnotherSourceHasTakenOverASavedShare(t *testing.T) {
	t.Parallel()
	for sourceID, isRejected := range map[string]bool{"source": false, "other": true} {
		s := startSession(t)
		last := s.startShard(1, 2)
		s.startShard(0, 2).requireShardEnd(pb.ShardState_SHARD_STATE_SHARE_SAVED, nil)
		_, err := s.tryShardOf(sourceID, 0, 2)
		require.NoError(t, err)
		request := &pb.FinishRunRequest{Token: last.token, ShardEnd: &pb.ShardEnd{}}
		_, err = s.Propose(s.ctx, &pb.Command{Operation: &pb.Command_FinishRun{FinishRun: request}})
		require.Equal(t, isRejected, connect.CodeOf(err) == connect.CodeAborted, err)
		require.Equal(t, isRejected, err != nil, err)
	}
}
