package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// verifyPageTime is how long busy depots may take to re-read one page of extents.
const verifyPageTime = time.Minute

// checkLateCommit checks the health rule again if the reply to a commit took so long, or was so
// often repeated, that it no longer proves a lease of T.
func (s *Session) checkLateCommit(ctx context.Context, reply saveReply) error {
	if reply.leaseRemaining-time.Since(reply.sentAt) >= s.minLease {
		return nil
	}
	content := exnode.ContentID(reply.GetContentId())
	// One check covers all the files of the request. Only a file that fails it repeats its own.
	if unsaved, err := reply.findUnsaved(); err != nil || !unsaved[content] {
		return err
	}
	err := s.cluster.RetryWhileRefused(ctx, s.options.OnWait, func() error { return s.checkSavedOrSuperseded(ctx, content) })
	if isRefusal(err) {
		// A refusal would tell the caller that the file is not visible.
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("version %d was committed, but for %v since, %w", reply.GetVersion(), s.cluster.Timeout, errUnconfirmed))
	}
	return err
}

var errUnconfirmed = errors.New("too few of the committed replicas could be confirmed")

func (s *Session) checkSavedOrSuperseded(ctx context.Context, content exnode.ContentID) error {
	if unsaved, err := s.FindUnsaved(ctx, []exnode.ContentID{content}); err != nil || !unsaved[content] {
		return err
	}
	_, err := s.cluster.Files.ListExtents(ctx, &pb.ListExtentsRequest{ContentId: uint64(content), Limit: 1})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil // the file was saved, and has since been replaced or removed
	}
	return cmp.Or[error](err, connect.NewError(connect.CodeResourceExhausted, errUnconfirmed))
}

// FindUnsaved has the leases of contents renewed, and returns those that then fail the health rule or no longer exist.
func (s *Session) FindUnsaved(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	return checkContents(ctx, s.cluster.Maintenance.RefreshFiles, &pb.CheckFilesRequest{}, contents)
}

// FindDamaged is like FindUnsaved, but has the replicas re-read instead of renewed.
func (s *Session) FindDamaged(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	return s.verifyContents(ctx, contents, 0)
}

// FindDamagedIfDue is like FindDamaged, but of a replica that its depot wrote or re-read in the last
// half repair window, only the file's size and mtime are checked. To miss the loss of an extent, it
// takes silent damage at k sites within that time, which is more than the cluster promises to survive.
func (s *Session) FindDamagedIfDue(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	return s.verifyContents(ctx, contents, s.repairWindow/2)
}

func (s *Session) verifyContents(ctx context.Context, contents []exnode.ContentID, maxAge time.Duration) (map[exnode.ContentID]bool, error) {
	ctx = managerclient.WithServerTime(ctx, verifyPageTime)
	return checkContents(ctx, s.cluster.Maintenance.VerifyFiles, &pb.CheckFilesRequest{MaxAgeNanos: int64(maxAge)}, contents)
}

type checkPageFunc func(context.Context, *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error)

func checkContents(ctx context.Context, checkPage checkPageFunc, request *pb.CheckFilesRequest, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	unsaved := map[exnode.ContentID]bool{}
	for _, content := range contents {
		request.ContentIds = append(request.ContentIds, uint64(content))
	}
	for hasMore := len(contents) > 0; hasMore; hasMore = request.Cursor != nil {
		page, err := checkPage(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, content := range page.GetUnsavedContentIds() {
			unsaved[exnode.ContentID(content)] = true
		}
		request.Cursor = page.GetNextCursor()
	}
	return unsaved, nil
}
