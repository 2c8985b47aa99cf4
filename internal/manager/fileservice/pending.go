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

// pendingCursor is the last file of a ListPending page.
type pendingCursor struct {
	upload catalog.UploadID
	path   string
}

const uploadIDSize = 8

func (c pendingCursor) encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(c.upload)), c.path...)
}

func decodePendingCursor(data []byte) (pendingCursor, error) {
	switch {
	case len(data) == 0:
		return pendingCursor{}, nil
	case len(data) < uploadIDSize:
		return pendingCursor{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("cursor has %d bytes, expected at least %d", len(data), uploadIDSize))
	default:
		return pendingCursor{upload: catalog.UploadID(binary.BigEndian.Uint64(data)), path: string(data[uploadIDSize:])}, nil
	}
}

// ListPending returns one page of the unsaved files in a tree, in order of upload and path.
func (s *Service) ListPending(ctx context.Context, request *pb.ListPendingRequest) (*pb.ListPendingResponse, error) {
	root := string(request.GetPath())
	if err := catalog.ValidatePath(root); err != nil {
		return nil, err
	}
	cursor, err := decodePendingCursor(request.GetCursor())
	if err != nil {
		return nil, err
	}
	page, err := s.openPage(ctx)
	if err != nil {
		return nil, err
	}
	defer page.view.Close()
	response, selected := &pb.ListPendingResponse{}, catalog.UploadID(request.GetUploadId())
	for upload := range page.view.ScanUploads() {
		if upload.ID < cursor.upload || selected != 0 && upload.ID != selected || !areNested(upload.Root, root) {
			continue
		}
		if upload.ID > cursor.upload {
			cursor = pendingCursor{upload: upload.ID}
		}
		if err := page.addPendingFiles(response, root, cursor, selected != 0 || request.GetIncludeStaged()); err != nil {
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
func (p *page) addPendingFiles(response *pb.ListPendingResponse, root string, cursor pendingCursor, includesStaged bool) error {
	for content, err := range p.view.ScanPending(cursor.upload, cursor.path) {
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
			response.NextCursor = pendingCursor{upload: cursor.upload, path: content.Path}.encode()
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
