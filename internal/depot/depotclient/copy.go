package depotclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
)

// CallOptions control Copy and Verify, which run for as long as the depot makes progress.
type CallOptions struct {
	// Background makes the work yield to user transfers.
	Background bool
	// Idle makes a Verify also yield the disk to other programs on the depot's machine.
	Idle bool
	// StallTimeout is as in StoreRequest.
	StallTimeout time.Duration
	// WaitsForDisk removes the limit on the time for which a depot that answers may wait for its disk.
	WaitsForDisk bool
	// OnProgress, if set, periodically receives the number of bytes read so far.
	OnProgress func(processedBytes int64)
}

// Verify is like Probe, but the depot first reads each allocation from its
// disk. The result is ErrCorrupt unless the bytes match the reported digest.
func (c *Client) Verify(ctx context.Context, depot exnode.Depot, keys []exnode.ReadKey, options CallOptions) ([]Allocation, error) {
	request := &pb.VerifyRequest{ReadKeys: wire.PackKeys(keys), Background: options.Background, Idle: options.Idle}
	sentAt := time.Now()
	response, err := callWithProgress(ctx, c, depot, pbconnect.DepotServiceVerifyProcedure, request, (*pb.VerifyResponse).GetProgress, options)
	if err != nil {
		return nil, classifyCallError(ctx, depot, err)
	}
	return decodeAllocations(depot, response.GetAllocations(), len(keys), sentAt)
}

// CopyRequest has Source send allocations directly to Target.
type CopyRequest struct {
	Source, Target exnode.Depot
	Items          []CopyItem
	Lease          time.Duration
	Tag            uint64 // as in StoreRequest
	CallOptions
}

// CopyItem is one allocation to copy. The target stores only bytes that match Digest.
type CopyItem struct {
	SourceKey exnode.ReadKey
	SourceID  *exnode.AllocationID // replaces SourceKey; only a manager may set it
	TargetKey exnode.WriteKey
	Digest    exnode.Digest
}

// CopyResult is the result of one item. At most one error is set; with none,
// the target has synced a verified copy that lasts until Deadline.
type CopyResult struct {
	SourceErr error // ErrAbsent, ErrIncomplete, ErrCorrupt or ErrIO
	TargetErr error // an item's error, or ErrUnreachable as seen from the source
	Deadline  time.Time
}

// Copy copies allocations between two depots. The call's error concerns the source.
func (c *Client) Copy(ctx context.Context, request CopyRequest) ([]CopyResult, error) {
	message := &pb.CopyRequest{
		TargetId: request.Target.ID[:], TargetAddress: request.Target.Address, Tag: request.Tag,
		LeaseNanos: int64(request.Lease), Background: request.Background, StallTimeoutNanos: int64(request.StallTimeout),
	}
	for _, item := range request.Items {
		encoded := &pb.CopyRequest_Item{ReadKey: item.SourceKey[:], WriteKey: item.TargetKey[:], Digest: item.Digest[:]}
		if item.SourceID != nil {
			encoded.ReadKey, encoded.AllocationId = nil, item.SourceID[:]
		}
		message.Items = append(message.Items, encoded)
	}
	sentAt := time.Now()
	response, err := callWithProgress(ctx, c, request.Source, pbconnect.DepotServiceCopyProcedure, message, (*pb.CopyResponse).GetProgress, request.CallOptions)
	if err != nil {
		return nil, classifyCallError(ctx, request.Source, err)
	}
	if err := checkResultCount(request.Source, len(response.GetResults()), len(request.Items)); err != nil {
		return nil, err
	}
	results := make([]CopyResult, len(request.Items))
	for index, result := range response.Results {
		switch err := wire.DecodeOutcome(result.Source); {
		case err != nil:
			results[index].SourceErr = err
		case result.Target != pb.ItemOutcome_ITEM_OUTCOME_UNSPECIFIED:
			results[index] = CopyResult{TargetErr: wire.DecodeOutcome(result.Target), Deadline: sentAt.Add(time.Duration(result.LeaseNanos))}
		case response.TargetFailure.GetStalled():
			results[index].TargetErr = newUnreachableError(request.Target, ErrStalled)
		default:
			results[index].TargetErr = newUnreachableError(request.Target, fmt.Errorf("the source reports %q", response.TargetFailure.GetMessage()))
		}
	}
	return results, nil
}

// callWithProgress makes a server-streaming call under a watchdog and returns its last message.
func callWithProgress[Request, Response any](ctx context.Context, c *Client, depot exnode.Depot, procedure string, request *Request,
	getProgress func(*Response) *pb.DepotProgress, options CallOptions,
) (last *Response, err error) {
	watchdog := newWatchdog(options.StallTimeout)
	watchdog.waitsForDisk = options.WaitsForDisk
	ctx, cancel := watchdog.watchContext(ctx, c.createdAt)
	defer cancel(nil)
	stream, err := newProcedure[Request, Response](c, depot, procedure).CallServerStream(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	for stream.Receive() {
		last = stream.Msg()
		progress := getProgress(last)
		if watchdog.recordMessage(progress); progress.GetActivity() == ActivityQueued {
			ReportQueued(ctx)
		}
		if progress != nil && options.OnProgress != nil {
			options.OnProgress(progress.ProcessedBytes)
		}
	}
	if err := stream.Err(); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return last, nil
}
