package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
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
	return s.cluster.FindUnsaved(ctx, contents)
}

// FindUnsaved is [Session.FindUnsaved] without an open upload.
func (c Cluster) FindUnsaved(ctx context.Context, contents []exnode.ContentID) (map[exnode.ContentID]bool, error) {
	check := contentCheck{contents: contents, unsaved: map[exnode.ContentID]bool{}}
	return check.unsaved, check.run(ctx, c.Maintenance.RefreshFiles, 0, 0)
}

// FindDamaged is like FindUnsaved, but has the replicas checked, and renews only the leases of files that fail. Those of the first rereadBytes are re-read.
// Of any other that its depot wrote or re-read in the last half repair window, only the file's size and mtime are
// checked. To miss the loss of an extent, it then takes silent damage at k sites within that time, which is more
// than the cluster promises to survive.
func (s *Session) FindDamaged(ctx context.Context, contents []exnode.ContentID, rereadBytes int64) (map[exnode.ContentID]bool, error) {
	check := contentCheck{contents: contents, unsaved: map[exnode.ContentID]bool{}}
	if err := s.verifyContents(ctx, &check, rereadBytes); err != nil {
		return nil, err
	}
	// A file may have failed only for a short lease. The second check re-reads, so that it cannot miss damage that the first has found.
	check = contentCheck{contents: slices.Collect(maps.Keys(check.unsaved)), unsaved: map[exnode.ContentID]bool{}}
	return check.unsaved, s.refreshAndVerify(ctx, &check, math.MaxInt64)
}

// FindDamagedExtents is FindDamaged for a pending file. It returns the sites at which each damaged extent is intact, by offset.
func (s *Session) FindDamagedExtents(ctx context.Context, content exnode.ContentID, rereadBytes int64) (map[int64][]exnode.Site, error) {
	check := contentCheck{contents: []exnode.ContentID{content}, unsaved: map[exnode.ContentID]bool{}, intactSites: map[int64][]exnode.Site{}}
	return check.intactSites, s.refreshAndVerify(ctx, &check, rereadBytes)
}

func (s *Session) refreshAndVerify(ctx context.Context, check *contentCheck, rereadBytes int64) error {
	if err := check.run(ctx, s.cluster.Maintenance.RefreshFiles, 0, 0); err != nil {
		return err
	}
	return s.verifyContents(ctx, check, rereadBytes)
}

func (s *Session) verifyContents(ctx context.Context, check *contentCheck, rereadBytes int64) error {
	return check.run(managerclient.WithServerTime(ctx, verifyPageTime), s.cluster.Maintenance.VerifyFiles, rereadBytes, s.repairWindow/2)
}

// contentCheck collects the failures that requests find in some contents.
type contentCheck struct {
	contents    []exnode.ContentID
	unsaved     map[exnode.ContentID]bool
	intactSites map[int64][]exnode.Site // if set, the contents may be pending
}

type checkPageFunc func(context.Context, *pb.CheckFilesRequest) (*pb.CheckFilesResponse, error)

// run requests every page. Those after the first rereadBytes have maxAge.
func (c *contentCheck) run(ctx context.Context, checkPage checkPageFunc, rereadBytes int64, maxAge time.Duration) error {
	request := &pb.CheckFilesRequest{IncludePending: c.intactSites != nil}
	for _, content := range c.contents {
		request.ContentIds = append(request.ContentIds, uint64(content))
	}
	for hasMore := len(c.contents) > 0; hasMore; hasMore = request.Cursor != nil {
		request.MaxBytes = max(0, rereadBytes)
		if rereadBytes <= 0 {
			request.MaxAgeNanos = int64(maxAge)
		}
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
		request.Cursor, rereadBytes = page.GetNextCursor(), rereadBytes-page.GetBytes()
	}
	return nil
}
