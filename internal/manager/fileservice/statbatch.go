package fileservice

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// StatBatch returns the entries at as many of the paths as fit in one page.
func (s *Service) StatBatch(ctx context.Context, request *pb.StatBatchRequest) (*pb.StatBatchResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	page.omitsReplicas, page.isInPlace = request.GetOmitReplicas(), request.GetInPlace()
	var files []*pb.File
	var tombstonePaths [][]byte
	for index, path := range request.GetPaths() {
		var byteRange *pb.StatBatchRequest_ByteRange
		if index < len(request.GetExtentRanges()) {
			byteRange = request.GetExtentRanges()[index]
		}
		file, err := page.addPath(string(path), request.GetIncludeExtents(), byteRange)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
		if request.GetIncludeTombstones() {
			if hasTombstone, err := page.view.HasDirectoryTombstone(page.access, string(path)); err != nil {
				return nil, err
			} else if hasTombstone {
				tombstonePaths = append(tombstonePaths, path)
			}
		}
		if page.isFull() {
			break
		}
	}
	return &pb.StatBatchResponse{Files: files, Depots: page.encodeExtents(), TombstonePaths: tombstonePaths}, nil
}

func (p *page) addPath(path string, includeExtents bool, byteRange *pb.StatBatchRequest_ByteRange) (*pb.File, error) {
	entry, err := p.requireEntry(path)
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		p.countFile("")
		return &pb.File{}, nil
	case connect.CodeOf(err) == connect.CodePermissionDenied:
		p.countFile(path)
		return &pb.File{Path: []byte(path), Unreadable: true, AwaitsConfirmation: errors.Is(err, catalog.ErrUnconfirmedModes)}, nil
	case err != nil:
		return nil, err
	}
	file, err := p.addRoot(entry, includeExtents && byteRange.GetLength() <= 0)
	if err == nil {
		file.RedirectsPrivatePath, err = p.view.RedirectsPrivatePath(p.access, entry)
	}
	if err != nil || file.GetUnreadable() || file.GetContentId() == 0 {
		return file, err
	}
	return file, p.readOverlappingExtents(file, byteRange.GetOffset(), byteRange.GetLength())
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
		p.addExtents(&file.Extents, extent)
		if extent.End()-offset >= length || p.isFull() {
			break
		}
	}
	return nil
}
