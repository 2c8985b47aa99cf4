package fileservice

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Stat describes one entry.
func (s *Service) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	page.isInPlace = request.GetInPlace()
	entry, err := page.requireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	file, err := page.addEntry(entry, request.GetIncludeExtents())
	if err != nil {
		return nil, err
	}
	if !request.GetSkipLeaseWait() {
		page.fetchLeases(ctx)
	}
	return &pb.StatResponse{File: file, Depots: page.encodeExtents()}, nil
}

// ListExtents returns one page of the extents of a saved or pending content.
func (s *Service) ListExtents(ctx context.Context, request *pb.ListExtentsRequest) (*pb.ListExtentsResponse, error) {
	offset := request.GetOffset()
	if offset < 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("offset %d is negative", offset))
	}
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	id := exnode.ContentID(request.GetContentId())
	content, err := page.access.RequireFile(id)
	if connect.CodeOf(err) == connect.CodeNotFound && len(request.GetKnownDigest()) > 0 {
		content.Content, err = page.view.RequireRemovedContent(page.access, id, request.GetKnownOffset(), request.GetKnownDigest())
	}
	if err != nil {
		return nil, err
	}
	if offset, err = page.findExtentStart(content.ID, offset); err != nil {
		return nil, err
	}
	page.registerContent(content.Content)
	response := &pb.ListExtentsResponse{}
	if response.More, err = page.readExtents(&response.Extents, content.ID, offset, clampLimit(request.GetLimit(), maxPageExtents)); err != nil {
		return nil, err
	}
	if !request.GetSkipLeaseWait() && !content.IsPending() {
		page.fetchLeases(ctx)
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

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
