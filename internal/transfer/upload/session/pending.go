package session

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// FilterPendingFiles discards the files that an earlier client of this upload left uncommitted,
// except those for which shouldKeep returns true.
func (s *Session) FilterPendingFiles(ctx context.Context, shouldKeep func(path string, content exnode.ContentID) (bool, error)) error {
	request := &pb.ListPendingRequest{Path: []byte(s.options.Root), UploadId: s.token.GetId()}
	for hasMore := s.isResumed; hasMore; hasMore = len(request.Cursor) > 0 {
		page, err := s.cluster.Files.ListPending(ctx, request)
		if err != nil {
			return err
		}
		for _, file := range page.GetFiles() {
			isKept, err := shouldKeep(string(file.GetPath()), exnode.ContentID(file.GetContentId()))
			if err == nil && !isKept {
				err = s.DiscardPendingFile(ctx, string(file.GetPath()))
			}
			if err != nil {
				return err
			}
		}
		request.Cursor = page.GetNextCursor()
	}
	return nil
}

// DiscardPendingFile discards the extents that are registered for path. No File may be writing it.
func (s *Session) DiscardPendingFile(ctx context.Context, path string) error {
	_, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(path), Restart: true}, 0)
	return err
}

// SetDirectoryProgress sets or clears the upload's unfinished mark on a directory.
func (s *Session) SetDirectoryProgress(ctx context.Context, path string, progress pb.DirectoryProgress) error {
	_, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(path), Progress: progress}, 0)
	return err
}
