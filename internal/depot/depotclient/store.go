package depotclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Activity is what a request is waiting for on a depot.
type Activity = pb.DepotActivity

// The activities. The bottleneck of a slow chain is its first hop that is not forwarding.
const (
	ActivityReceiving  = pb.DepotActivity_DEPOT_ACTIVITY_RECEIVING
	ActivityDisk       = pb.DepotActivity_DEPOT_ACTIVITY_DISK
	ActivityForwarding = pb.DepotActivity_DEPOT_ACTIVITY_FORWARDING
	ActivityThrottled  = pb.DepotActivity_DEPOT_ACTIVITY_THROTTLED
	ActivityQueued     = pb.DepotActivity_DEPOT_ACTIVITY_QUEUED
)

// StoreRequest sends items once, down a chain of depots.
type StoreRequest struct {
	Chain []exnode.Depot
	Items []StoreItem
	// Lease starts when a depot has synced an item. Until then the allocation
	// needs no refreshing, and is absent to other requests.
	Lease time.Duration
	// Tag, if set, lets a manager find the allocations without their keys: see [Client.FenceTags].
	Tag uint64
	// Background makes the request yield to user transfers.
	Background bool
	// StallTimeout is how long a hop may be silent before its predecessor drops
	// it and carries on. A hop that reports waiting for its disk gets ten times
	// as long. Zero means DefaultStallTimeout.
	StallTimeout time.Duration
	// These are as in a FillRequest. The first depot reports its load only with a Coordinator.
	IsLocal     bool
	Coordinator exnode.Depot
	OnLoad      func(*pb.DepotLoad)
	// OnProgress, if set, receives each hop's reports, about eight a second.
	// Calls come from one other goroutine and end before Store returns.
	OnProgress func(HopProgress)
}

// StoreItem is the content of one allocation on each depot of the chain.
type StoreItem struct {
	Keys   []exnode.WriteKey // one per hop
	Length int64
	// Body supplies Length bytes. Bodies are read in order, on the goroutine that calls Store.
	Body io.Reader
	// ExpectedDigest, if set, makes every hop refuse other bytes with ErrCorrupt.
	ExpectedDigest exnode.Digest
}

// HopProgress is a report from one depot of a chain.
type HopProgress struct {
	Hop           int
	ReceivedBytes int64 // so far, including framing
	Activity      Activity
	IsDiskQueue   bool // with ActivityQueued: it waits for the depot's disk, and not for a link
}

// StoreResult is the result of one item.
type StoreResult struct {
	Digest exnode.Digest // of the bytes read from Body; zero unless all were read
	Hops   []HopResult
}

// HopResult is the result of one item on one depot.
type HopResult struct {
	// Err is nil if the depot has synced bytes that match the digest. It wraps
	// ErrUnreachable at the hop that broke the chain, and is ErrUnknown after it.
	Err      error
	Deadline time.Time
}

// Store allocates and writes the items on every depot of the chain.
//
// Failures of depots, the first included, appear only in the results. The error
// is the caller's own: an invalid request, the error of a Body, or the cause of
// ctx ending. Even then there is a result for every item and hop.
func (c *Client) Store(ctx context.Context, request StoreRequest) ([]StoreResult, error) {
	call := newStoreCall(request)
	bodySize, err := request.computeBodySize()
	if err != nil || len(request.Items) == 0 {
		return call.results, err
	}
	stream, err := c.OpenStream(ctx, StreamRequest{
		Depot: request.Chain[0],
		Options: wire.StoreOptions{
			Next: request.Chain[1:], Lease: request.Lease, StallTimeout: request.StallTimeout, Background: request.Background,
			Tag: request.Tag, Coordinator: request.Coordinator, IsLocal: request.IsLocal,
		},
		BodySize: bodySize,
		OnEvent: func(event *pb.StoreEvent) {
			if call.recordEvent(event); event.GetProgress().GetActivity() == ActivityQueued {
				ReportQueued(ctx)
			}
		},
	})
	if err == nil {
		if failure, isCallerError := errors.AsType[callerError](call.sendItems(stream)); isCallerError {
			stream.Abort()
			return call.results, failure.error
		}
		err = stream.Wait() // also explains a failed write
	}
	if err != nil && ctx.Err() != nil {
		return call.results, context.Cause(ctx)
	}
	call.failMissingResults(err)
	return call.results, nil
}

// computeBodySize also validates the request.
func (r StoreRequest) computeBodySize() (size int64, err error) {
	if len(r.Chain) < 1 || len(r.Chain) > wire.MaxChainLength {
		return 0, fmt.Errorf("chain has %d depots, expected 1 to %d", len(r.Chain), wire.MaxChainLength)
	}
	for index, item := range r.Items {
		if len(item.Keys) != len(r.Chain) {
			return 0, fmt.Errorf("item %d has %d keys for a chain of %d depots", index, len(item.Keys), len(r.Chain))
		}
		if err := wire.ValidateLength(item.Length); err != nil {
			return 0, fmt.Errorf("item %d: %w", index, err)
		}
		size += int64(wire.GetItemHeaderSize(len(r.Chain))) + item.Length + exnode.HashSize
	}
	return size, nil
}

// storeCall is the state of one Store. The sending goroutine writes the
// results' digests, and the receiving goroutine their hops.
type storeCall struct {
	request      StoreRequest
	sentAt       time.Time
	results      []StoreResult
	resultCounts []int // per hop
	isBroken     bool  // a hop has been named as the one that broke the chain
}

func newStoreCall(request StoreRequest) *storeCall {
	hopCount := len(request.Chain)
	hops := slices.Repeat([]HopResult{{Err: ErrUnknown}}, hopCount*len(request.Items))
	results := make([]StoreResult, len(request.Items))
	for index := range results {
		results[index].Hops, hops = hops[:hopCount:hopCount], hops[hopCount:]
	}
	return &storeCall{request: request, sentAt: time.Now(), results: results, resultCounts: make([]int, hopCount)}
}

func (c *storeCall) sendItems(stream *Stream) error {
	output := chunk.NewWriter(stream)
	defer output.Release()
	var hashes exnode.BlockHashes
	for index, item := range c.request.Items {
		_, err := output.Write(wire.AppendItemHeader(output.AvailableBuffer(), item.Length, item.Keys))
		if err != nil {
			return err
		}
		if hashes, err = sendBody(output, item, hashes[:0]); err != nil {
			return err
		}
		c.results[index].Digest = hashes.Digest()
		digest := cmp.Or(item.ExpectedDigest, c.results[index].Digest)
		if _, err := output.Write(append(output.AvailableBuffer(), digest[:]...)); err != nil {
			return err
		}
	}
	return output.Flush()
}

// sendBody copies an item's bytes to output and appends their block hashes to hashes.
func sendBody(output chunk.Writer, item StoreItem, hashes exnode.BlockHashes) (exnode.BlockHashes, error) {
	for remaining := item.Length; remaining > 0; {
		data, err := output.ReserveBlocks(remaining)
		if err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(item.Body, data); err != nil {
			return nil, callerError{wire.RejectEOF(err)}
		}
		hashes = hashes.AppendBlocks(data)
		if _, err := output.Write(data); err != nil {
			return nil, err
		}
		remaining -= int64(len(data))
	}
	return hashes, nil
}

func (c *storeCall) recordEvent(event *pb.StoreEvent) {
	hop := int(event.Hop)
	if event.Load != nil && c.request.OnLoad != nil {
		c.request.OnLoad(event.Load)
	}
	if event.Progress != nil && c.request.OnProgress != nil {
		c.request.OnProgress(HopProgress{
			Hop: hop, ReceivedBytes: event.Progress.ProcessedBytes, Activity: event.Progress.Activity,
			IsDiskQueue: event.Progress.IsDiskQueue,
		})
	}
	// Surplus outcomes are ignored: an error here would charge them to the first hop.
	for _, outcome := range event.Outcomes[:min(len(event.Outcomes), len(c.results)-c.resultCounts[hop])] {
		c.appendResult(hop, HopResult{Err: wire.DecodeOutcome(outcome), Deadline: c.sentAt.Add(time.Duration(event.LeaseNanos))})
	}
	if event.Failure != nil {
		c.failHop(hop, decodeFailure(c.request.Chain[hop], event.Failure))
	}
}

func (c *storeCall) appendResult(hop int, result HopResult) {
	c.results[c.resultCounts[hop]].Hops[hop] = result
	c.resultCounts[hop]++
}

// failHop gives err to the items that have no result at hop.
func (c *storeCall) failHop(hop int, err error) {
	c.isBroken = true
	for c.resultCounts[hop] < len(c.results) {
		c.appendResult(hop, HopResult{Err: err})
	}
}

// failMissingResults attributes missing results to a hop once the response has ended with streamErr.
func (c *storeCall) failMissingResults(streamErr error) {
	if streamErr != nil {
		c.failHop(0, newUnreachableError(c.request.Chain[0], streamErr))
	}
	for hop, depot := range c.request.Chain {
		if err := checkResultCount(depot, c.resultCounts[hop], len(c.results)); err != nil && !c.isBroken {
			c.failHop(hop, err)
		}
	}
}
