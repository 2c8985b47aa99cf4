package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/rpc/transport"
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
	err := s.cluster.RetryWhileRefused(ctx, s.options.OnWait, func() error { return s.checkSavedOrReplaced(ctx, content) })
	if isRefusal(err) {
		// A refusal would tell the caller that the file is not visible.
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("version %d was committed, but for %v since, %w", reply.GetVersion(), s.cluster.Timeout, errUnconfirmed))
	}
	return err
}

var errUnconfirmed = errors.New("too few of the committed replicas could be confirmed")

func (s *Session) checkSavedOrReplaced(ctx context.Context, content exnode.ContentID) error {
	if unsaved, err := s.cluster.FindUnsaved(ctx, []exnode.ContentID{content}); err != nil || !unsaved[content] {
		return err
	}
	ctx = transport.WithPurpose(ctx, transport.PurposeInspect)
	_, err := s.cluster.Files.ListExtents(ctx, &pb.ListExtentsRequest{ContentId: uint64(content), Limit: 1})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil // the file was saved, and has since been replaced or removed
	}
	return cmp.Or[error](err, connect.NewError(connect.CodeResourceExhausted, errUnconfirmed))
}

// FindUnsaved has the leases of contents renewed, and returns those that then fail the health rule or no longer exist.
func (c Cluster) FindUnsaved(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	unsaved, _, err := checkContents(ctx, contents, false, c.Maintenance.RefreshFiles)
	return unsaved, err
}

// FindDamaged is like FindUnsaved, but has every replica re-read, and renews only the leases of files that fail.
func (c Cluster) FindDamaged(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	unsaved, _, err := checkContents(ctx, contents, false, c.verifyFiles)
	if err == nil { // A file may have failed only for a short lease. The second check re-reads, so that it cannot miss damage that the first has found.
		unsaved, _, err = checkContents(ctx, slices.Collect(maps.Keys(unsaved)), false, c.Maintenance.RefreshFiles, c.verifyFiles)
	}
	return unsaved, err
}

// FindDamagedExtents is FindDamaged for a pending file. It returns the sites at which each damaged extent is intact, by offset.
func (c Cluster) FindDamagedExtents(ctx context.Context, content exnode.ContentID) (map[int64][]exnode.Site, error) {
	_, intactSites, err := checkContents(ctx, []exnode.ContentID{content}, true, c.Maintenance.RefreshFiles, c.verifyFiles)
	return intactSites, err
}

func (c Cluster) verifyFiles(ctx context.Context, request *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error) {
	return c.Maintenance.VerifyFiles(managerclient.WithServerTime(ctx, verifyPageTime), request)
}

type checkPageFunc func(context.Context, *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error)

// checkContents requests every page of each check in turn, and collects their failures. Only pending contents have intactSites.
func checkContents(ctx context.Context, contents []exnode.ContentID, includePending bool, checks ...checkPageFunc,
) (unsaved map[exnode.ContentID]bool, intactSites map[int64][]exnode.Site, _ error) {
	unsaved, intactSites = map[exnode.ContentID]bool{}, map[int64][]exnode.Site{}
	request := &pb.CheckFilesRequest{IncludePending: includePending}
	for _, content := range contents {
		request.ContentIds = append(request.ContentIds, uint64(content))
	}
	for len(contents) > 0 && len(checks) > 0 {
		page, err := checks[0](ctx, request)
		if err != nil {
			return nil, nil, err
		}
		for _, content := range page.GetUnsavedContentIds() {
			unsaved[exnode.ContentID(content)] = true
		}
		for _, extent := range page.GetDeficientExtents() {
			intactSites[extent.GetOffset()] = pbconv.ConvertStrings[exnode.Site](extent.GetSites())
		}
		if request.Cursor = page.GetNextCursor(); request.Cursor == nil {
			checks = checks[1:]
		}
	}
	return unsaved, intactSites, nil
}
