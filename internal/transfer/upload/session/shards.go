package session

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// JoinPiece follows the Commit of a File without a commit. It states that the pending file at path has all of the shard's share.
func (s *Session) JoinPiece(ctx context.Context, path string, piece *pb.Piece) (*pb.JoinResult, error) {
	for {
		reply, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(path), Piece: piece}, 0)
		if err != nil || !reply.GetJoin().GetMustRepeat() {
			return reply.GetJoin(), err
		}
	}
}

// EndShard states that the shard has saved its share. If that completes the transfer, it also does the work of FinishRun.
func (s *Session) EndShard(ctx context.Context, end *pb.ShardEnd) (*pb.ShardStatus, *pb.RunClosure, error) {
	return s.sendFinishRequests(ctx, end)
}
