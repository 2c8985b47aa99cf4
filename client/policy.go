package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/managerclient"
	"github.com/suvela/depotfs/internal/pb"
	"github.com/suvela/depotfs/internal/pbconv"
)

// PolicyOptions describe an augment or a trim.
type PolicyOptions struct {
	// Replicas is the target count. If it is zero, each of Sites adds or removes
	// one replica; with no Sites either, Augment adds one and Trim returns to k.
	Replicas int
	// Sites must hold a replica after Augment, and none after Trim.
	Sites []exnode.Site
	// IfVersion, if set, causes ErrConflict if content or policy changed after that version.
	IfVersion *exnode.Version
	// OnProgress, if set, receives how many bytes of the files follow the new policy.
	OnProgress func(doneBytes, totalBytes int64)
}

// PolicyResult describes a completed augment or trim.
type PolicyResult struct {
	Files, Bytes int64
	// Version is the highest version of the files, once their replicas had followed the change.
	Version exnode.Version
}

// Augment adds replicas to a file or tree by depot-to-depot copy, and waits
// for them. It fails with [ErrRefused] if there are too few sites or too little
// space, and with [ErrConflict] if a concurrent change supersedes it. Once
// accepted, the change continues even if the call stops waiting. Extents with
// no readable replica are named by a [*MissingExtentsError] after the others are done.
func (c *Client) Augment(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	return c.changePolicy(ctx, remotePath, &pb.PolicyChange{}, options)
}

// Trim removes replicas from a file or tree, and waits until they are gone. A
// replica that is needed for k is moved to another site instead. It fails with
// [ErrConflict] if the target is below k or a concurrent change supersedes it.
func (c *Client) Trim(ctx context.Context, remotePath string, options PolicyOptions) (PolicyResult, error) {
	return c.changePolicy(ctx, remotePath, &pb.PolicyChange{Trim: true}, options)
}

func (c *Client) changePolicy(ctx context.Context, remotePath string, change *pb.PolicyChange, options PolicyOptions) (PolicyResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return PolicyResult{}, err
	}
	if options.Replicas < 0 || options.Replicas > math.MaxInt32 {
		return PolicyResult{}, fmt.Errorf("%w: replica count %d is out of range", ErrInvalid, options.Replicas)
	}
	change.Replicas = uint32(options.Replicas)
	change.Sites = pbconv.ConvertStrings[string](options.Sites)
	change.IfVersion = (*uint64)(options.IfVersion)

	// The dry run keeps a tree from being changed in part when a later page would be refused.
	if _, _, err := c.submitPolicyPages(ctx, &pb.ChangePolicyRequest{Path: []byte(remotePath), Change: change, DryRun: true}); err != nil {
		return PolicyResult{}, err
	}
	result, revision, err := c.submitPolicyPages(ctx, &pb.ChangePolicyRequest{Path: []byte(remotePath), Change: change})
	if err != nil {
		return result, err
	}
	request := &pb.WaitForPolicyRequest{Path: []byte(remotePath), Change: change, Revision: revision}
	result.Version, err = c.waitForPolicy(ctx, request, func(doneBytes int64) {
		if options.OnProgress != nil {
			options.OnProgress(doneBytes, result.Bytes)
		}
	})
	return result, err
}

func (c *Client) submitPolicyPages(ctx context.Context, request *pb.ChangePolicyRequest) (result PolicyResult, firstRevision uint64, err error) {
	for {
		request.RequestId = managerclient.NewRequestID()
		page, err := c.maintenance.ChangePolicy(ctx, request)
		if err != nil {
			return result, 0, classifyError(err)
		}
		if request.Cursor == nil {
			firstRevision = page.GetRevision()
		}
		result.Files += page.GetFiles()
		result.Bytes += page.GetBytes()
		if page.GetNextCursor() == nil {
			return result, firstRevision, nil
		}
		request.Cursor, request.AddedBytes = page.GetNextCursor(), page.GetAddedBytes()
	}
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
		if lost = append(lost, response.GetLostExtents()...); response.GetNextCursor() == nil {
			return version, reportLostExtents(lost)
		}
		if response.GetVersion() != previous.GetVersion() || !proto.Equal(response.GetNextCursor(), request.Cursor) {
			progressAt = time.Now()
		}
		previous, request.Cursor = response, response.GetNextCursor()
	}
	err := fmt.Errorf("the replicas of %q did not change for %v; the new policy stays in effect", request.Cursor.GetPath(), c.config.Timeout)
	if reason := previous.GetBlockedReason(); reason != "" {
		err = fmt.Errorf("%w: %s: %w", ErrRefused, reason, err)
	}
	return 0, err
}
