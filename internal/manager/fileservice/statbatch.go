package fileservice

import (
	"context"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// StatBatch returns the entries at as many of the paths as fit in one page.
func (s *Service) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	var files []*pb.File
	for index, path := range request.GetPaths() {
		var byteRange *pb.StatBatchRequest_ByteRange
		if index < len(request.GetExtentRanges()) {
			byteRange = request.GetExtentRanges()[index]
		}
		file := &pb.File{}
		if entry, err := page.view.RequireEntry(string(path)); connect.CodeOf(err) == connect.CodeNotFound {
			page.countFile("")
		} else if err != nil {
			return nil, err
		} else if file, err = page.addEntry(entry, request.GetIncludeExtents() && byteRange.GetLength() <= 0); err != nil {
			return nil, err
		} else if err := page.readOverlappingExtents(file, byteRange.GetOffset(), byteRange.GetLength()); err != nil {
			return nil, err
		}
		if files = append(files, file); page.isFull() {
			break
		}
	}
	return &pb.StatBatchResponse{Files: files, Depots: page.encodeExtents()}, nil
}

// readOverlappingExtents adds the extents of file that overlap length bytes at offset, until the page is full.
func (p *page) readOverlappingExtents(file *pb.File, offset, length int64) error {
	if length <= 0 || offset < 0 || offset >= file.GetSize() {
		return nil
	}
	content := exnode.ContentID(file.GetContentId())
	start, err := p.findExtentStart(content, offset)
	if err != nil {
		return err
	}
	for extent, err := range p.view.ScanExtents(content, start) {
		if err != nil {
			return err
		}
		if p.addExtents(&file.Extents, extent); extent.End()-offset >= length || p.isFull() {
			break
		}
	}
	return nil
}
