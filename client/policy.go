package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// PolicyOptions describe an augment or a trim.
type PolicyOptions struct {
	// Replicas is the target count. If it is zero, each of Sites adds or removes
	// one replica; with no Sites either, Augment adds one and Trim returns to k.
	Replicas int
	// Sites must hold a replica after Augment, and none after Trim.
	Sites []exnode.Site
	// IfVersion is a condition; see the package documentation.
	IfVersion *exnode.Version
	// OnProgress, if set, is called after each step.
	OnProgress func(PolicyProgress)
}

// PolicyProgress is the state of an augment or trim. The totals grow while the files are counted.
type PolicyProgress struct {
	Files, TotalFiles int64 // Files have the new policy
	Bytes, TotalBytes int64 // the replicas of Bytes follow it
}

// PolicyResult describes a completed augment or trim.
type PolicyResult struct {
	Files, Bytes int64
	// Version is the highest version of the files, once their replicas had followed the change.
	Version exnode.Version
}

// Augment adds replicas to a file or tree by depot-to-depot copy, and waits
// for them. It fails with [ErrRefused] if there are too few sites or too little
// space, and with [ErrConflict] if a concurrent change or move supersedes it. Once
// accepted, the change continues even if the call stops waiting. Extents with
// no readable replica are named by a [*MissingExtentsError] after the others are done.
func (c *Client) Augment(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	return walkTree(ctx, c, remotePath, func(root string) (PolicyResult, error) {
		return c.changePolicy(ctx, root, &pb.PolicyChange{}, options)
	})
}

// Trim removes replicas from a file or tree, and waits until they are gone. A
// replica that is needed for k is moved to another site instead. It fails with
// [ErrConflict] if the target is below k or a concurrent change or move supersedes it.
func (c *Client) Trim(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	hasStarted := false
	trim := func(root string) (PolicyResult, error) {
		hasStarted = true
		return c.changePolicy(ctx, root, &pb.PolicyChange{Trim: true}, options)
	}
	result, err := walkTree(ctx, c, remotePath, trim)
	if hasStarted || !errors.Is(err, ErrPermission) {
		return result, err
	}
	// The caller may not list the directory, but may have added replicas in it before.
	root, err := c.ResolvePath(ctx, remotePath)
	if err != nil {
		return result, err
	}
	return trim(root)
}

func (c *Client) changePolicy(ctx context.Context, remotePath string, change *pb.PolicyChange, options PolicyOptions) (PolicyResult, error) {
	if options.Replicas < 0 || options.Replicas > math.MaxInt32 {
		return PolicyResult{}, fmt.Errorf("%w: replica count %d is out of range", ErrInvalid, options.Replicas)
	}
	change.Replicas = uint32(options.Replicas)
	change.Sites = pbconv.ConvertStrings[string](options.Sites)
	change.IfVersion = (*uint64)(options.IfVersion)

	if options.OnProgress == nil {
		options.OnProgress = func(PolicyProgress) {}
	}

	// The dry run keeps a tree from being changed in part when a later page would be refused.
	var progress PolicyProgress
	dryRun := &pb.ChangePolicyRequest{Path: []byte(remotePath), Change: change, DryRun: true}
	err := c.submitPolicyPages(ctx, dryRun, func(page *pb.ChangePolicyResponse) {
		progress.TotalFiles += page.GetFiles()
		progress.TotalBytes += page.GetBytes()
		options.OnProgress(progress)
	})
	if err != nil {
		return PolicyResult{}, err
	}
	var result PolicyResult
	wait := &pb.WaitForPolicyRequest{Path: []byte(remotePath), Change: change}
	err = c.submitPolicyPages(ctx, &pb.ChangePolicyRequest{Path: []byte(remotePath), Change: change, Cost: dryRun.GetCost()}, func(page *pb.ChangePolicyResponse) {
		wait.Revision = cmp.Or(wait.Revision, page.GetRevision())
		progress.Files += page.GetFiles()
		result.Files, result.Bytes = progress.Files, result.Bytes+page.GetBytes()
		options.OnProgress(progress)
	})
	if errors.Is(err, ErrRefused) && progress.Files > 0 {
		// A concurrent request has taken the space. ErrRefused would say that nothing changed.
		err = fmt.Errorf("only %d of %d files have the new policy: %s", progress.Files, progress.TotalFiles, err.Error())
	}
	if err != nil {
		return result, err
	}
	result.Version, err = c.waitForPolicy(ctx, wait, func(doneBytes int64) {
		progress.Bytes = doneBytes
		options.OnProgress(progress)
	})
	return result, err
}

func (c *Client) submitPolicyPages(ctx context.Context, request *pb.ChangePolicyRequest, onPage func(*pb.ChangePolicyResponse)) error {
	for request.Cursor = (&pb.ExtentCursor{}); request.Cursor != nil; {
		request.RequestId = managerclient.NewRequestID()
		page, err := c.maintenance.ChangePolicy(ctx, request)
		if err != nil {
			return classifyError(err)
		}
		onPage(page)
		request.Cursor, request.Cost = page.GetNextCursor(), page.GetCost()
	}
	return nil
}

func (c *Client) waitForPolicy(ctx context.Context, request *pb.WaitForPolicyRequest, reportProgress func(doneBytes int64)) (exnode.Version, error) {
	var version exnode.Version
	var doneBytes int64
	var lost []*pb.LostExtent
	var previous *pb.WaitForPolicyResponse
	for progressAt := time.Now(); time.Since(progressAt) < c.config.Timeout; {
		response, err := c.maintenance.WaitForPolicy(managerclient.WithServerTime(ctx, time.Second), request)
		if err != nil {
			return 0, classifyError(err)
		}
		version, doneBytes = max(version, exnode.Version(response.GetVersion())), doneBytes+response.GetBytes()
		reportProgress(doneBytes)
		lost = append(lost, response.GetLostExtents()...)
		if response.GetNextCursor() == nil {
			return version, reportLostExtents(lost)
		}
		if response.GetVersion() != previous.GetVersion() || !proto.Equal(response.GetNextCursor(), request.Cursor) {
			progressAt = time.Now()
		}
		previous, request.Cursor = response, response.GetNextCursor()
	}
	err := fmt.Errorf("the replicas of %q did not change for %v; the new policy stays in effect", request.Cursor.GetPath(), c.config.Timeout)
	if reason := previous.GetBlockedReason(); reason != "" {
		err = fmt.Errorf("%s: %w", reason, err)
	}
	return 0, err
}
