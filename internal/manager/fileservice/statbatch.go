package fileservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/pb"
)

// StatBatch returns the entries at as many of the paths as fit in one page.
func (s *Service) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	var files []*pb.File
	for _, path := range request.GetPaths() {
		file := &pb.File{}
		if entry, err := page.view.RequireEntry(string(path)); connect.CodeOf(err) == connect.CodeNotFound {
			page.countFile("")
		} else if err != nil {
			return nil, err
		} else if file, err = page.addEntry(entry, request.GetIncludeExtents()); err != nil {
			return nil, err
		}
		if files = append(files, file); page.isFull() {
			break
		}
	}
	return &pb.StatBatchResponse{Files: files, Depots: page.encodeExtents()}, nil
}
