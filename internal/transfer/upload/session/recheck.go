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
	err := s.cluster.RetryWhileRefused(ctx, s.options.OnWait, func() error { return s.checkSavedOrSuperseded(ctx, content) })
	if isRefusal(err) {
		// A refusal would tell the caller that the file is not visible.
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("version %d was committed, but for %v since, %w", reply.GetVersion(), s.cluster.Timeout, errUnconfirmed))
	}
	return err
}

var errUnconfirmed = errors.New("too few of the committed replicas could be confirmed")

func (s *Session) checkSavedOrSuperseded(ctx context.Context, content exnode.ContentID) error {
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
	check := contentCheck{contents: contents, unsaved: map[exnode.ContentID]bool{}}
	return check.unsaved, check.run(ctx, c.Maintenance.RefreshFiles)
}

// FindDamaged is like FindUnsaved, but has every replica re-read, and renews only the leases of files that fail.
func (c Cluster) FindDamaged(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	check := contentCheck{contents: contents, unsaved: map[exnode.ContentID]bool{}}
	if err := c.verifyContents(ctx, &check); err != nil {
		return nil, err
	}
	// A file may have failed only for a short lease. The second check re-reads, so that it cannot miss damage that the first has found.
	check = contentCheck{contents: slices.Collect(maps.Keys(check.unsaved)), unsaved: map[exnode.ContentID]bool{}}
	return check.unsaved, c.refreshAndVerify(ctx, &check)
}

// FindDamagedExtents is FindDamaged for a pending file. It returns the sites at which each damaged extent is intact, by offset.
func (c Cluster) FindDamagedExtents(ctx context.Context, content exnode.ContentID) (map[int64][]exnode.Site, error) {
	check := contentCheck{contents: []exnode.ContentID{content}, unsaved: map[exnode.ContentID]bool{}, intactSites: map[int64][]exnode.Site{}}
	return check.intactSites, c.refreshAndVerify(ctx, &check)
}

func (c Cluster) refreshAndVerify(ctx context.Context, check *contentCheck) error {
	if err := check.run(ctx, c.Maintenance.RefreshFiles); err != nil {
		return err
	}
	return c.verifyContents(ctx, check)
}

func (c Cluster) verifyContents(ctx context.Context, check *contentCheck) error {
	return check.run(managerclient.WithServerTime(ctx, verifyPageTime), c.Maintenance.VerifyFiles)
}

// contentCheck collects the failures that requests find in some contents.
type contentCheck struct {
	contents    []exnode.ContentID
	unsaved     map[exnode.ContentID]bool
	intactSites map[int64][]exnode.Site // if set, the contents may be pending
}

type checkPageFunc func(context.Context, *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error)

// run requests every page.
func (c *contentCheck) run(ctx context.Context, checkPage checkPageFunc) error {
	request := &pb.CheckFilesRequest{IncludePending: c.intactSites != nil}
	for _, content := range c.contents {
		request.ContentIds = append(request.ContentIds, uint64(content))
	}
	for hasMore := len(c.contents) > 0; hasMore; hasMore = request.Cursor != nil {
		page, err := checkPage(ctx, request)
		if err != nil {
			return err
		}
		for _, content := range page.GetUnsavedContentIds() {
			c.unsaved[exnode.ContentID(content)] = true
		}
		for _, extent := range page.GetDeficientExtents() {
			c.intactSites[extent.GetOffset()] = pbconv.ConvertStrings[exnode.Site](extent.GetSites())
		}
		request.Cursor = page.GetNextCursor()
	}
	return nil
}
