package session

import (
	"context"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// JoinPiece is Commit for a shard's share of a file, which stays pending. getPiece stands for checkSource.
func (f *File) JoinPiece(getPiece func() (*pb.Piece, error)) (Saved, *pb.JoinResult, error) {
	pending, err := f.Commit(nil, func() (err error) {
		f.piece, err = getPiece()
		return err
	})
	for err == nil && f.join.GetMustRepeat() {
		_, err = f.sendJobs(nil, nil, 0)
	}
	return pending, f.join, err
}

// EndShard states that the shard has saved its share. If that completes the transfer, it also does the work of FinishRun.
func (s *Session) EndShard(ctx context.Context, end *pb.ShardEnd) (*pb.ShardStatus, *pb.RunClosure, error) {
	return s.sendFinishRequests(ctx, end)
}
