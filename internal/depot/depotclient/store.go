package depotclient

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Activity is what a request is waiting for on a depot.
type Activity = pb.DepotActivity

// These are the activities.
const (
	ActivityReceiving  = pb.DepotActivity_DEPOT_ACTIVITY_RECEIVING
	ActivityDisk       = pb.DepotActivity_DEPOT_ACTIVITY_DISK
	ActivityForwarding = pb.DepotActivity_DEPOT_ACTIVITY_FORWARDING
	ActivityThrottled  = pb.DepotActivity_DEPOT_ACTIVITY_THROTTLED
	ActivityQueued     = pb.DepotActivity_DEPOT_ACTIVITY_QUEUED
)

// StoreRequest sends items to one depot in one request.
type StoreRequest struct {
	Target exnode.Depot
	Items  []StoreItem
	// Lease starts when the depot has synced an item. Until then the allocation
	// needs no refreshing, and is absent to other requests.
	Lease time.Duration
	// Tag, if set, lets a manager find the allocations without their keys: see [Client.FenceTags].
	Tag uint64
	// Background makes the request yield to user transfers.
	Background bool
	// StallTimeout is how long the depot may be silent. One that reports waiting for its disk gets ten times
	// as long. Zero means DefaultStallTimeout.
	StallTimeout time.Duration
	// These are as in a FillRequest. The depot reports its load only with a Coordinator.
	IsLocal     bool
	Coordinator exnode.Depot
	OnLoad      func(*pb.DepotLoad)
	// OnProgress, if set, receives about eight reports a second, whose bytes include the framing.
	// Calls come from one other goroutine and end before Store returns.
	OnProgress func(*pb.DepotProgress)
}

// StoreItem is the content of one allocation.
type StoreItem struct {
	Key    exnode.WriteKey
	Length int64
	// Body supplies Length bytes. Bodies are read in order, on the goroutine that calls Store.
	Body io.Reader
	// ExpectedDigest, if set, makes the depot refuse other bytes with ErrCorrupt.
	ExpectedDigest exnode.Digest
}

// StoreResult is the result of one item.
type StoreResult struct {
	// Err is nil if the depot has synced bytes that match the digest. It is otherwise an item's error, ErrUnreachable or ErrUnknown.
	Err      error
	Deadline time.Time
	Digest   exnode.Digest // of the bytes read from Body; zero unless all were read
}

// Store allocates and writes the items. A failure of the depot appears only in the results. The error is the caller's own:
// an invalid request, the error of a Body, or the cause of ctx ending. Even then there is a result for every item.
func (c *Client) Store(ctx context.Context, request StoreRequest) ([]StoreResult, error) {
	call := &storeCall{
		StoreRequest: request, sentAt: time.Now(), watchdog: newWatchdog(request.StallTimeout),
		results: slices.Repeat([]StoreResult{{Err: ErrUnknown}}, len(request.Items)),
	}
	var bodySize int64
	for index, item := range request.Items {
		if err := wire.ValidateLength(item.Length); err != nil {
			return call.results, fmt.Errorf("item %d: %w", index, err)
		}
		bodySize += wire.ItemHeaderSize + item.Length + exnode.HashSize
	}
	if bodySize == 0 {
		return call.results, nil
	}
	err := call.run(ctx, c, bodySize)
	if failure, isCallerError := errors.AsType[callerError](err); isCallerError {
		return call.results, failure.error
	} else if err != nil && ctx.Err() != nil {
		return call.results, context.Cause(ctx)
	}
	if errors.Is(err, syscall.ECONNRESET) {
		// After a power loss, every pooled connection to the depot is dead and looks alive.
		c.stores.closeIdleTo(request.Target.Address)
	} else if errors.Is(err, ErrStalled) && c.dialer.Router.HasProxy(request.Target.Address) {
		// A proxy keeps tunnels open after it loses their upstream connections. Each idle one would cost a store or a probe its timeout.
		c.Close()
	}
	for index := call.resultCount; index < len(call.results); index++ {
		call.results[index].Err = newUnreachableError(request.Target, err)
	}
	return call.results, nil
}

// storeCall is the state of one Store. The sending goroutine writes the results' digests, and the receiving one their other fields.
type storeCall struct {
	StoreRequest
	sentAt      time.Time
	watchdog    *watchdog
	body        *requestBody
	results     []StoreResult
	resultCount int
}

// run returns nil only if every item has a result.
func (c *storeCall) run(ctx context.Context, client *Client, bodySize int64) error {
	ctx, cancel := c.watchdog.watchContext(ctx, client.createdAt)
	defer cancel(nil)
	conn, err := client.stores.acquire(ctx, c.Target.Address)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	detach := context.AfterFunc(ctx, conn.abort)
	c.watchdog.suspendUntilSent() // the head waits for the first bytes
	options := wire.StoreOptions{Lease: c.Lease, Background: c.Background, Tag: c.Tag, Coordinator: c.Coordinator, IsLocal: c.IsLocal}
	c.body = &requestBody{client: client, conn: conn, depot: c.Target.ID, path: wire.StorePath + "?" + options.EncodeQuery(), unsentBytes: bodySize}
	var response sync.WaitGroup
	response.Go(func() {
		if err := c.readResponse(ctx, conn); err != nil {
			cancel(err)
		}
	})
	defer response.Wait()
	err = c.sendItems()
	if _, isCallerError := errors.AsType[callerError](err); isCallerError {
		cancel(err)
		return err
	}
	if response.Wait(); err == nil && context.Cause(ctx) == nil && detach() {
		client.stores.release(conn)
		return nil
	}
	return cmp.Or(context.Cause(ctx), err) // the response explains a failed write
}

func (c *storeCall) Write(data []byte) (int, error) {
	c.watchdog.recordSent(len(data))
	return c.body.Write(data)
}

func (c *storeCall) sendItems() error {
	output := chunk.NewWriter(c)
	defer output.Release()
	var hashes exnode.BlockHashes
	for index, item := range c.Items {
		_, err := output.Write(wire.AppendItemHeader(output.AvailableBuffer(), item.Length, item.Key))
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

func (c *storeCall) readResponse(ctx context.Context, conn *connection) error {
	responseBody, err := conn.readHead()
	if err != nil {
		return err
	}
	for body := bufio.NewReader(responseBody); ; {
		event := &pb.StoreEvent{}
		err := protodelim.UnmarshalOptions{MaxSize: wire.MaxMessageSize}.UnmarshalFrom(body, event)
		switch {
		case errors.Is(err, io.EOF) && c.resultCount == len(c.results):
			return nil
		case err != nil:
			return wire.RejectEOF(err)
		case event.Failure != nil:
			return fmt.Errorf("the depot reports %q", event.Failure.Message)
		}
		c.recordEvent(ctx, event)
	}
}

func (c *storeCall) recordEvent(ctx context.Context, event *pb.StoreEvent) {
	c.watchdog.recordMessage(event.Progress)
	if event.Load != nil && c.OnLoad != nil {
		c.OnLoad(event.Load)
	}
	if event.Progress != nil && c.OnProgress != nil {
		c.OnProgress(event.Progress)
	}
	for _, outcome := range event.Outcomes[:min(len(event.Outcomes), len(c.results)-c.resultCount)] {
		result := &c.results[c.resultCount]
		result.Err, result.Deadline = wire.DecodeOutcome(outcome), c.sentAt.Add(time.Duration(event.LeaseNanos))
		c.resultCount++
	}
	if event.GetProgress().GetActivity() == ActivityQueued {
		ReportQueued(ctx)
	}
}
