package fileservice

import (
	"context"
	"encoding/binary"
	"fmt"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// uploadIDSize is the length of the ID with which a cursor of ListPending starts. The rest is the path of the last file of a page.
const uploadIDSize = 8

// ListPending returns one page of the unsaved files in a tree, in order of upload and path.
func (s *Service) ListPending(ctx context.Context, request *pb.ListPendingRequest) (*pb.ListPendingResponse, error) {
	root := string(request.GetPath())

	var lastUpload catalog.UploadID
	var lastPath string
	if cursor := request.GetCursor(); len(cursor) >= uploadIDSize {
		lastUpload, lastPath = catalog.UploadID(binary.BigEndian.Uint64(cursor)), string(cursor[uploadIDSize:])
	} else if len(cursor) > 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("cursor has %d bytes, expected at least %d", len(cursor), uploadIDSize))
	}
	page, err := s.openPage(ctx, root)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	response, selected := &pb.ListPendingResponse{}, catalog.UploadID(request.GetUploadId())
	for upload := range page.view.ScanUploads() {
		if upload.ID < lastUpload || selected != 0 && upload.ID != selected || !areNested(upload.Root, root) {
			continue
		}
		if upload.ID > lastUpload {
			lastPath = ""
		}
		if err := page.addPendingFiles(response, root, upload.ID, lastPath, selected != 0 || request.GetIncludeStaged()); err != nil {
			return nil, err
		}
		if page.isFull() {
			break
		}
	}
	response.Depots = page.encodeExtents()
	return response, nil
}

// addPendingFiles adds the files of one upload, and sets the next cursor if that fills the page.
func (p *page) addPendingFiles(response *pb.ListPendingResponse, root string, upload catalog.UploadID, lastPath string, includesStaged bool) error {
	for content, err := range p.view.ScanPending(upload, lastPath) {
		if err != nil {
			return err
		}
		staged, isStaged := exnode.ParseStagedPath(content.Path)
		isInTree := exnode.IsWithin(content.Path, root) || isStaged && exnode.IsWithin(staged.FinalPath, root)
		if !isInTree || isStaged && !includesStaged {
			continue
		}
		if isReadable, err := p.mayReadPending(content); err != nil {
			return err
		} else if !isReadable {
			continue
		}
		file := p.addContent(content)
		if _, err := p.readExtents(&file.Extents, content.ID, 0, maxPageExtents); err != nil {
			return err
		}
		response.Files = append(response.Files, file)
		if p.isFull() {
			response.NextCursor = append(binary.BigEndian.AppendUint64(nil, uint64(upload)), content.Path...)
			break
		}
	}
	return nil
}

func (p *page) mayReadPending(content catalog.Content) (bool, error) {
	err := p.access.CheckReadPending(content)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return false, nil
	}
	return err == nil, err
}

// areNested reports whether either path is within the other.
func areNested(a, b string) bool { return exnode.IsWithin(a, b) || exnode.IsWithin(b, a) }
