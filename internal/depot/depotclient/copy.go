package depotclient

import (
	"cmp"
	"context"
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
	procedure := newProcedure[pb.VerifyRequest, pb.VerifyResponse](c, depot, pbconnect.DepotServiceVerifyProcedure)
	response, err := callWithProgress(ctx, procedure, request, (*pb.VerifyResponse).GetProgress, options)
	if err != nil {
		return nil, classifyCallError(ctx, depot, err)
	}
	return decodeAllocations(depot, response.GetAllocations(), len(keys), sentAt)
}

// CopyRequest has Source send allocations directly to Target.
type CopyRequest struct {
	Source, Target exnode.Depot
	Next           []exnode.Depot // Target forwards to these, as in a store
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
	NextKeys  []exnode.WriteKey // one for each of CopyRequest.Next
	Digest    exnode.Digest
}

// CopyResult is the result of one item. At most one error is set; with none,
// the target has synced a verified copy that lasts until Deadline.
type CopyResult struct {
	SourceErr error // ErrAbsent, ErrIncomplete, ErrCorrupt or ErrIO
	TargetErr error // an item's error, or ErrUnreachable as seen from the source
	Deadline  time.Time
	Next      []HopResult // one for each of CopyRequest.Next, unless SourceErr is set
}

// Copy copies allocations between two depots. The call's error concerns the source.
func (c *Client) Copy(ctx context.Context, request CopyRequest) ([]CopyResult, error) {
	message := &pb.CopyRequest{
		TargetId: request.Target.ID[:], TargetAddress: request.Target.Address, Tag: request.Tag,
		LeaseNanos: int64(request.Lease), Background: request.Background, StallTimeoutNanos: int64(request.StallTimeout),
	}
	for _, depot := range request.Next {
		message.Next = append(message.Next, &pb.CopyRequest_Target{Id: depot.ID[:], Address: depot.Address})
	}
	for _, item := range request.Items {
		encoded := &pb.CopyRequest_Item{ReadKey: item.SourceKey[:], WriteKey: item.TargetKey[:], Digest: item.Digest[:], NextWriteKeys: wire.PackKeys(item.NextKeys)}
		if item.SourceID != nil {
			encoded.ReadKey, encoded.AllocationId = nil, item.SourceID[:]
		}
		message.Items = append(message.Items, encoded)
	}
	sentAt := time.Now()
	procedure := newProcedure[pb.CopyRequest, pb.CopyResponse](c, request.Source, pbconnect.DepotServiceCopyProcedure)
	response, err := callWithProgress(ctx, procedure, message, (*pb.CopyResponse).GetProgress, request.CallOptions)
	if err != nil {
		return nil, classifyCallError(ctx, request.Source, err)
	}
	return decodeCopyResults(request, response, sentAt)
}

func decodeCopyResults(request CopyRequest, response *pb.CopyResponse, sentAt time.Time) ([]CopyResult, error) {
	err := checkResultCount(request.Source, len(response.GetNext()), len(request.Next))
	for _, hop := range append([]*pb.CopyResponse{response}, response.GetNext()...) {
		err = cmp.Or(err, checkResultCount(request.Source, len(hop.GetResults()), len(request.Items)))
	}
	if err != nil {
		return nil, err
	}
	results := make([]CopyResult, len(request.Items))
	for index := range results {
		result := &results[index]
		if result.SourceErr = wire.DecodeOutcome(response.Results[index].Source); result.SourceErr != nil {
			continue
		}
		first := decodeTargetResult(request.Target, response, index, sentAt)
		result.TargetErr, result.Deadline = first.Err, first.Deadline
		for hop, depot := range request.Next {
			result.Next = append(result.Next, decodeTargetResult(depot, response.Next[hop], index, sentAt))
		}
	}
	return results, nil
}

func decodeTargetResult(target exnode.Depot, response *pb.CopyResponse, itemIndex int, sentAt time.Time) HopResult {
	switch result := response.Results[itemIndex]; {
	case result.Target != pb.ItemOutcome_ITEM_OUTCOME_UNSPECIFIED:
		return HopResult{Err: wire.DecodeOutcome(result.Target), Deadline: sentAt.Add(time.Duration(result.LeaseNanos))}
	case response.TargetFailure != nil:
		return HopResult{Err: decodeFailure(target, response.TargetFailure)}
	default:
		return HopResult{Err: ErrUnknown}
	}
}

// callWithProgress makes a server-streaming call under a watchdog and returns its last message.
func callWithProgress[Request, Response any](ctx context.Context, procedure *connect.Client[Request, Response], request *Request,
	getProgress func(*Response) *pb.DepotProgress, options CallOptions,
) (last *Response, err error) {
	watchdog := newWatchdog(options.StallTimeout)
	watchdog.waitsForDisk = options.WaitsForDisk
	ctx, cancel := watchdog.watchContext(ctx)
	defer cancel(nil)
	stream, err := procedure.CallServerStream(ctx, connect.NewRequest(request))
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
