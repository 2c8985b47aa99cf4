package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

// Upload describes an upload that is running, or that has left a tree unfinished.
type Upload struct {
	ID    exnode.UploadID
	Owner string
	// Root is the destination. For an upload that has ended, it is the current path of its topmost unfinished directory.
	Root           string
	State          exnode.UploadState
	Site           exnode.Site
	RemainingBytes int64
	// Age is the time since the upload was first opened, and Idle the time since its last request.
	Age, Idle time.Duration
	// SentBytes is what the upload's latest client has stored so far, before replication. It is zero once the upload has ended.
	SentBytes int64
	// DoneBytes also includes what that client found to be stored already. TotalBytes is the
	// size of the files that it has found so far, or zero if that is unknown, as for a stream.
	DoneBytes, TotalBytes int64
	// Attempt is the ID of its attempt in an open run, if it has one. PartCount is zero unless it is one of that attempt's parts.
	Attempt         string
	Part, PartCount int
	// Shard is set if it is one of several that divide a source. HasSavedShare means that it only waits for the others.
	Shard         Shard
	HasSavedShare bool
}

// AbortResult describes what [Client.AbortRun] has ended.
type AbortResult struct {
	// Uploads are as they were before.
	Uploads []Upload
	// IncompletePaths are the first of the IncompleteCount outputs that were never completed, and are kept as .NAME.~incomplete~.
	IncompletePaths []string
	IncompleteCount int64
}

// ListUploads returns the uploads whose root is at or below remotePath, or that have left something unfinished there.
func (c *Client) ListUploads(ctx context.Context, remotePath string) ([]Upload, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return nil, err
	}
	response, err := c.uploadService.ListUploads(ctx, &pb.ListUploadsRequest{Path: []byte(remotePath)})
	return decodeUploads(response.GetUploads()), classifyError(err)
}

// AbortUploads ends the caller's uploads at or below remotePath, and clears their unfinished marks
// there; an admin acts on everyone's. Saved files stay, and the tree then reads as a finished one.
// It returns the uploads as they were, and fails with [ErrNotFound] if there are none.
func (c *Client) AbortUploads(ctx context.Context, remotePath string) ([]Upload, error) {
	result, err := c.AbortRun(ctx, remotePath)
	return result.Uploads, err
}

// AbortRun is AbortUploads, and also names the outputs that the runs which it closes have left incomplete.
func (c *Client) AbortRun(ctx context.Context, remotePath string) (AbortResult, error) {
	return c.abortUploads(ctx, remotePath, false)
}

// AbortRunsOfAllUsers is AbortRun, and also clears the marks that other users' interrupted or ended uploads
// have left on the caller's directories, which closes their runs. It spares directories with mode 1777.
func (c *Client) AbortRunsOfAllUsers(ctx context.Context, remotePath string) (AbortResult, error) {
	return c.abortUploads(ctx, remotePath, true)
}

func (c *Client) abortUploads(ctx context.Context, remotePath string, includesOtherUsers bool) (AbortResult, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return AbortResult{}, err
	}
	var aborted []*pb.UploadInfo
	closure := &pb.RunClosure{}
	for {
		batch, err := c.uploadService.AbortUploads(ctx, &pb.AbortUploadsRequest{
			RequestId: managerclient.NewRequestID(), Path: []byte(remotePath), IsBatched: true, IncludesOtherUsers: includesOtherUsers,
		})
		if code := connect.CodeOf(err); len(aborted) > 0 && (code == connect.CodeNotFound || code == connect.CodePermissionDenied) {
			err = nil // the previous batch was the last
		}
		// Batches go in order of ID, and one can continue the last upload of the previous one.
		aborted = slices.CompactFunc(append(aborted, batch.GetUploads()...), func(a, b *pb.UploadInfo) bool { return a.GetId() == b.GetId() })
		if pbconv.MergeRunClosure(closure, batch.GetClosure()); !batch.GetHasMore() {
			result := AbortResult{Uploads: decodeUploads(aborted), IncompleteCount: closure.GetIncompleteCount()}
			for _, path := range closure.GetIncompletePaths() {
				result.IncompletePaths = append(result.IncompletePaths, string(path))
			}
			return result, classifyError(err)
		}
	}
}

func decodeUploads(messages []*pb.UploadInfo) (uploads []Upload) {
	for _, info := range messages {
		progress := cmp.Or(info.GetProgress(), &pb.UploadProgress{DoneBytes: info.GetRegisteredBytes(), StoredBytes: info.GetRegisteredBytes()})
		uploads = append(uploads, Upload{
			ID: exnode.UploadID(info.GetId()), Owner: info.GetOwner(), Root: string(info.GetRoot()), State: pbconv.DecodeUploadState(info.GetState()),
			Site: exnode.Site(info.GetWriterSite()), RemainingBytes: info.GetRemainingBytes(),
			SentBytes: progress.GetStoredBytes(), DoneBytes: progress.GetDoneBytes(), TotalBytes: progress.GetTotalBytes(),
			Age: time.Duration(info.GetAgeNanos()), Idle: time.Duration(info.GetIdleNanos()),
			Attempt: string(info.GetRun().GetAttemptId()), Part: int(info.GetRun().GetPart()), PartCount: int(info.GetRun().GetPartCount()),
			Shard:         Shard{Index: int(info.GetShard().GetIndex()), Count: int(info.GetShard().GetCount())},
			HasSavedShare: info.GetShard().GetHasSavedShare(),
		})
	}
	return uploads
}
