package depot

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// maxFillSlots bounds what fills hold until they are sealed. A slot is one open file, or chunk.Size bytes of small allocations in memory.
const maxFillSlots = 2048

// fillCall is the state of one Fill. Its unsealed allocations end with it.
type fillCall struct {
	server    *Server
	request   *pb.FillRequest
	items     []depotclient.FillItem
	byteCount int64
	batch     *store.Batch
	transfer  *transfer
	ranges    []fetch.Range // by item; zero unless it is pulled
	caller    string
	// queuedAt is the time of the last report that a pull waits in the queue of its source.
	queuedAt atomic.Pointer[time.Time]
	// storingCount is the number of pulled blocks that wait for this depot's disk or rate limits.
	storingCount atomic.Int32
	// missingBytes is guarded by the mutex of the server's loadTracker.
	missingBytes int64
	isComplete   chan struct{} // closed once missingBytes is zero
}

var errNoBlock = errors.New("no block arrived within the idle timeout")

// Fill pulls only from depots of the same cluster, which the TLS handshake ensures.
func (s controlService) Fill(ctx context.Context, request *pb.FillRequest, stream *connect.ServerStream[pb.FillResponse]) error {
	receivedAt := time.Now()
	items, byteCount, err := parseFillItems(request)
	if err != nil {
		return err
	}
	call := &fillCall{server: s.Server, request: request, items: items, byteCount: byteCount, missingBytes: byteCount, isComplete: make(chan struct{})}
	call.caller = transport.GetPeer(ctx).Name
	if request.Coordinator != nil {
		coordinator, err := parseFillDepot(request.Coordinator)
		if err != nil {
			return newInvalidArgumentError(fmt.Errorf("coordinator: %w", err))
		}
		s.waitForSiteLoad(coordinator)
	}
	if !call.enterQueue() {
		return stream.Send(&pb.FillResponse{Refused: true, Load: s.getSiteLoad()})
	}
	ctx, reportBlock, stopTimeout := withIdleTimeouts(ctx, request)
	defer stopTimeout()
	call.batch = s.store.NewBatch(request.Tag)
	call.transfer = s.traffic.beginTransfer(ctx, request.Background, s.metrics.receivedBytes)
	if transport.GetPeer(ctx).Role == identity.RoleManager {
		call.transfer.markAsCopy(siteLink{s.getSite(), true})
	}
	defer call.transfer.end()
	call.batch.OnEarlyWriteback = func() (diskqueue.Requester, func()) {
		s.load.addWaits(1)
		return call.transfer.newDiskRequester(), func() { s.load.addWaits(-1) }
	}
	pulled, hasFill := call.addFills(reportBlock)
	if hasFill {
		_ = stream.Send(&pb.FillResponse{Progress: &pb.DepotProgress{}, Load: s.getSiteLoad()}) // a failure also ends ctx
	}
	stopReports := call.transfer.reportProgress(func(progress *pb.DepotProgress) {
		if progress.ProcessedBytes = call.countReceivedBytes(); call.storingCount.Load() > 0 {
			progress.Activity = depotclient.ActivityDisk
			reportBlock() // the sources are not the cause of this wait
		} else if progress.ProcessedBytes < byteCount && call.isQueued(ctx) {
			progress.Activity = depotclient.ActivityQueued
			reportBlock()
		}
		_ = stream.Send(&pb.FillResponse{Progress: progress, Load: s.getLoad()})
	})
	if hasFill {
		call.receiveBlocks(ctx, pulled)
	}
	response := call.sealItems(receivedAt)
	stopReports()
	return stream.Send(response)
}

// isQueued reports whether the missing blocks wait for a link, at a source or in the caller's writes.
func (c *fillCall) isQueued(ctx context.Context) bool {
	if c.items[0].Hashes != nil {
		queue := c.server.findUploadQueue(ctx)
		return queue != nil && queue.CountWaiters() > 0
	}
	queuedAt := c.queuedAt.Load()
	return queuedAt != nil && time.Since(*queuedAt) < wire.QueueReportTimeout
}

// enterQueue reports whether the depot admits the call, and if so adds it to the load.
func (c *fillCall) enterQueue() bool {
	load := &c.server.load
	load.mutex.Lock()
	defer load.mutex.Unlock()
	slotCount := c.countSlots()
	hasSlots := slotCount <= max(0, load.freeSlots) || load.slotsByCaller[c.caller] == 0
	if !hasSlots || !load.meter.Admits(time.Now(), c.describe()) {
		return false
	}
	c.addSlotsLocked(slotCount)
	c.server.load.recordFillLocked(c.describe(), c.byteCount, 0, 1)
	return true
}

// countSlots omits the first slot, which the limit on requests allows for.
func (c *fillCall) countSlots() int {
	var byteCount int64
	for _, item := range c.items {
		byteCount += min(item.Length, chunk.Size)
	}
	return int((byteCount - 1) / chunk.Size)
}

func (c *fillCall) addSlotsLocked(slotCount int) {
	c.server.load.freeSlots -= slotCount
	c.server.load.slotsByCaller[c.caller] += slotCount
}

// removeMissingBytes takes byteCount bytes out of the queue, of which receivedBytes have arrived.
func (c *fillCall) removeMissingBytes(byteCount, receivedBytes int64) {
	c.server.load.mutex.Lock()
	defer c.server.load.mutex.Unlock()
	c.server.load.recordFillLocked(c.describe(), -byteCount, receivedBytes, 0)
	if !c.request.Local {
		c.server.load.inboundBytes.Add(receivedBytes)
	}
	if c.missingBytes -= byteCount; c.missingBytes == 0 {
		close(c.isComplete)
	}
}

// leaveQueue requires that no further block can arrive.
func (c *fillCall) leaveQueue() {
	c.server.load.mutex.Lock()
	defer c.server.load.mutex.Unlock()
	c.server.load.recordFillLocked(c.describe(), -c.missingBytes, 0, -1)
	c.addSlotsLocked(-c.countSlots())
}

func (c *fillCall) describe() placement.Fill {
	return placement.Fill{
		Size: c.byteCount, IsLocal: c.request.Local, IsRelay: c.request.Relay, IsBackground: c.request.Background,
		WriterRate: c.request.WriterRate, MaxQueuedBytes: c.request.MaxQueuedBytes, MaxUnsealedBytes: c.request.MaxUnsealedBytes,
	}
}

func (c *fillCall) countReceivedBytes() int64 {
	c.server.load.mutex.Lock()
	defer c.server.load.mutex.Unlock()
	return c.byteCount - c.missingBytes
}

// addFills creates the allocations. It returns the ranges to pull, and whether any item got space.
func (c *fillCall) addFills(reportBlock func()) (pulled []*fetch.Range, hasFill bool) {
	onBlock := func(byteCount int) {
		reportBlock()
		c.removeMissingBytes(int64(byteCount), int64(byteCount))
	}
	c.ranges = make([]fetch.Range, len(c.items))
	for index, item := range c.items {
		fill, err := c.batch.AddFill(item.Key.AllocationID(), item.Length, item.Digest, item.Hashes, onBlock)
		if err != nil {
			c.removeMissingBytes(item.Length, 0)
			continue
		}
		if hasFill = true; len(item.Sources) > 0 {
			c.ranges[index] = fetch.Range{
				Extent: exnode.Extent{Length: item.Length, Digest: item.Digest, Replicas: item.Sources}, Length: item.Length, Timeout: peerIdleTimeout,
				SharesSources: !c.request.Background,
				OnQueued:      func() { c.queuedAt.Store(new(time.Now())) },
				OnBlock: func(offset int64, block []byte, hashes exnode.BlockHashes) error {
					c.storingCount.Add(1)
					defer c.storingCount.Add(-1)
					return c.server.storeBlocks(c.transfer, len(block), func() error { return fill.WriteVerified(offset, block, hashes) })
				},
			}
			pulled = append(pulled, &c.ranges[index])
		}
	}
	return pulled, hasFill
}

// storeBlocks paces byteCount bytes of a fill that have arrived, and calls write.
func (s *Server) storeBlocks(transfer *transfer, byteCount int, write func() error) error {
	if err := transfer.recordBytes(byteCount); err != nil {
		return err
	}
	s.load.addWaits(1)
	defer s.load.addWaits(-1)
	limit := s.traffic.inbound
	limit.class = transfer.getBandwidthClass()
	if err := limit.waitForBytes(transfer.ctx, byteCount, func() {}); err != nil {
		return err
	}
	return write()
}

// receiveBlocks returns once every item is complete or has failed, or ctx ends.
func (c *fillCall) receiveBlocks(ctx context.Context, pulled []*fetch.Range) {
	c.transfer.setActivity(depotclient.ActivityReceiving)
	c.getFetcher().Fetch(ctx, pulled)
	if len(pulled) == 0 {
		select {
		case <-c.isComplete:
		case <-ctx.Done():
		}
	}
}

func (c *fillCall) getFetcher() *fetch.Fetcher {
	switch {
	case c.request.Background:
		return c.server.backgroundFetcher
	case c.transfer.bandwidthClass == classUrgent:
		return c.server.urgentFetcher
	default:
		return c.server.fetcher
	}
}

// sealItems commits the batch, and returns the last message.
func (c *fillCall) sealItems(receivedAt time.Time) *pb.FillResponse {
	c.transfer.setActivity(depotclient.ActivityDisk)
	c.batch.Requester = c.transfer.newDiskRequester()
	outcomes, deadline := c.server.commitBatch(c.batch, c.countReceivedBytes(), time.Duration(c.request.LeaseNanos))
	c.leaveQueue()
	response := &pb.FillResponse{LeaseNanos: encodeLease(deadline, receivedAt), Load: c.server.getSiteLoad()}
	for index, outcome := range outcomes {
		response.Results = append(response.Results, &pb.FillResponse_Result{Outcome: outcome, Sources: encodeSourceOutcomes(c.items[index].Sources, c.ranges[index].Failures)})
	}
	return response
}
