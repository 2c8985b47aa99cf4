package session

import (
	"context"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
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

// RequestReceipt stores the fingerprint of source with the entry at path, at k sites. It fails with CodeAborted unless
// that is a file with content, or a symlink with the target of source.
func (s *Session) RequestReceipt(ctx context.Context, path string, content exnode.ContentID, source exnode.Attributes) error {
	s.completion.addUpdate()
	attributes := pbconv.EncodeAttributes(source)
	_, err := s.saveUpdate(ctx, &pb.FileUpdate{Path: []byte(path), Commit: &pb.FileCommit{IsReceipt: true, KeepContentId: uint64(content), Attributes: attributes}}, 0)
	return err
}
