package fileservice

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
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
