package fileservice

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxUsageEntries is the number of entries that one GetUsage call adds up.
const maxUsageEntries = 100_000

// Stat describes one entry.
func (s *Service) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	entry, err := page.view.RequireEntry(string(request.GetPath()))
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

// List returns one page of a directory or tree.
func (s *Service) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	root, err := page.view.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	lastMove, err := page.view.GetLastMove(root.Path)
	if err != nil {
		return nil, err
	}
	page.isBrief = request.GetBrief()
	response := &pb.ListResponse{Revision: uint64(page.view.Revision()), LastMoveRevision: uint64(lastMove)}
	if response.Root, err = page.addEntry(root, request.GetIncludeExtents()); err != nil {
		return nil, err
	}
	if response.Files, response.NextStartAfter, err = page.addDescendants(root, request); err != nil {
		return nil, err
	}
	if !request.GetSkipLeaseWait() {
		page.fetchLeases(ctx)
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

func (p *page) addDescendants(root catalog.Entry, request *pb.ListRequest) (files []*pb.File, nextStartAfter []byte, err error) {
	scan := p.view.ScanChildren
	if request.GetRecursive() {
		scan = p.view.ScanTree
	}
	after, limit := max(string(request.GetStartAfter()), root.SortKey()), clampLimit(request.GetLimit(), maxPageFiles)
	for entry, err := range scan(root, after) {
		if err != nil {
			return nil, nil, err
		}
		if len(files) == limit || p.isFull() {
			return files, []byte(after), nil
		}
		file, err := p.addEntry(entry, request.GetIncludeExtents())
		if err != nil {
			return nil, nil, err
		}
		files, after = append(files, file), entry.SortKey()
	}
	return files, nil, nil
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
	content, err := page.view.RequireContent(exnode.ContentID(request.GetContentId()))
	if err != nil {
		return nil, err
	}
	if offset, err = page.findExtentStart(content.ID, offset); err != nil {
		return nil, err
	}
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

// GetUsage adds up one page of a tree. Symlinks count as files, and a directory does not count itself.
func (s *Service) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	root, err := view.RequireEntry(string(request.GetPath()))
	if err != nil {
		return nil, err
	}
	usage := &pb.GetUsageResponse{}
	for entry, err := range view.ScanTree(root, string(request.GetCursor())) {
		switch {
		case err != nil:
			return nil, err
		case !entry.IsDirectory():
			usage.Files++
			usage.Bytes += entry.Size
		case entry.Path != root.Path:
			usage.Directories++
		}
		if usage.Files+usage.Directories == maxUsageEntries {
			usage.NextCursor = []byte(entry.SortKey())
			break
		}
	}
	return usage, nil
}
