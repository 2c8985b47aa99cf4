package depot

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/store"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// serveStore stores the body's items, and reports progress and results while it arrives.
func (s *Server) serveStore(writer http.ResponseWriter, request *http.Request) error {
	options, err := wire.ParseStoreOptions(request.URL.Query())
	if err != nil {
		return newInvalidArgumentError(err)
	}
	advertiseCoding(writer, request)
	exchange := newExchange(writer, request)
	body, err := s.openRequestBody(request, exchange)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	defer body.release()
	call := &storeCall{
		server: s, options: options, receivedAt: time.Now(), exchange: exchange, body: body,
		transfer: s.traffic.beginTransfer(request.Context(), options.Background, s.metrics.receivedBytes),
	}
	defer call.transfer.end()
	call.waitForSlot = s.beginUpload(request.Context())
	defer call.waitForSlot(func() {})
	defer s.countIfRemote(request, call.transfer, &s.load.inboundBytes)
	if err := call.exchange.controller.EnableFullDuplex(); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", binaryContentType)
	call.enterLoad()
	defer call.leaveLoad() // after the last progress report
	stop := call.transfer.reportProgress(func(progress *pb.DepotProgress) {
		event := &pb.StoreEvent{Progress: progress}
		if call.isInLoad.Load() {
			event.Load = s.getLoad()
		}
		call.sendEvent(event)
	})
	defer stop()

	if err := call.receiveItems(); err != nil {
		s.config.Logger.Debug("store request ended early", "error", err)
		call.sendEvent(&pb.StoreEvent{Failure: encodeFailure(err)})
		panic(http.ErrAbortHandler) // closes the connection, on which the rest of the body is unread
	}
	return nil
}

// storeCall is the state of one store request.
type storeCall struct {
	server      *Server
	options     wire.StoreOptions
	receivedAt  time.Time
	exchange    exchange
	body        *requestBody
	transfer    *transfer
	eventMutex  sync.Mutex
	waitForSlot func(onWait func()) // see beginUpload
	// committedBytes had been received when the last commit began.
	committedBytes atomic.Int64
	// isInLoad means that the depot's load includes the request, as fill.
	isInLoad     atomic.Bool
	fill         placement.Fill
	missingBytes int64
}

// enterLoad counts a request that names a coordinator as a fill, and reports the site's load.
func (c *storeCall) enterLoad() {
	if coordinator := c.options.Coordinator; coordinator != (exnode.Depot{}) {
		coordinator.Site = c.server.getSite()
		c.server.setCoordinator(coordinator)
		c.fill = placement.Fill{Size: c.body.size, IsLocal: c.options.IsLocal, IsBackground: c.options.Background}
		c.missingBytes = c.fill.Size
		c.server.load.recordFill(c.fill, c.missingBytes, 0, 1)
		c.isInLoad.Store(true)
		c.sendEvent(&pb.StoreEvent{Load: c.server.getSiteLoad()})
	}
}

func (c *storeCall) leaveLoad() {
	if c.isInLoad.Swap(false) {
		c.server.load.recordFill(c.fill, -c.missingBytes, 0, -1)
		c.sendEvent(&pb.StoreEvent{Load: c.server.getSiteLoad()})
	}
}

// sendEvent ignores a failure, since that also ends the request's context and body.
func (c *storeCall) sendEvent(event *pb.StoreEvent) {
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	if _, err := protodelim.MarshalTo(c.exchange, event); err == nil {
		_ = c.exchange.controller.Flush()
	}
}

// Read fills buffer from the body, and counts the bytes as they arrive.
func (c *storeCall) Read(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		c.transfer.setActivity(depotclient.ActivityReceiving)
		var count int
		count, err = c.body.Read(buffer[total:])
		total, err = total+count, cmp.Or(err, c.transfer.recordReceived(count))
		if c.isInLoad.Load() {
			c.missingBytes -= int64(count)
			c.server.load.recordFill(c.fill, -int64(count), int64(count), 0)
		}
	}
	if c.body.remainingBytes == 0 {
		c.waitForSlot(func() { c.transfer.setActivity(depotclient.ActivityQueued) })
	}
	c.transfer.setActivity(depotclient.ActivityDisk)
	return total, err
}

// receiveItems stores the body's items. One batch is synced while the next
// arrives. Items that arrived whole are committed even if the body then fails.
func (c *storeCall) receiveItems() error {
	body := itemSource{chunk.NewReader(c)}
	defer body.Release()
	var commit sync.WaitGroup
	for {
		batch := c.server.store.NewBatch(c.options.Tag)
		batch.Requester = c.transfer.newDiskRequester()
		err := c.fillBatch(batch, body)
		commit.Wait()
		if err == nil {
			commit.Go(func() { c.commitBatch(batch) })
			continue
		}
		c.commitBatch(batch)
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
}

func (c *storeCall) fillBatch(batch *store.Batch, body itemSource) error {
	for !batch.IsFull() {
		key, length, err := wire.ReadItemHeader(body.Reader.Reader)
		if err != nil {
			return err
		}
		if err := batch.Add(key.AllocationID(), length, body); err != nil {
			return wire.RejectEOF(err)
		}
	}
	return nil
}

func (c *storeCall) commitBatch(batch *store.Batch) {
	byteCount := c.transfer.processedBytes.Load()
	if outcomes, deadline := c.server.commitBatch(batch, byteCount-c.committedBytes.Swap(byteCount), c.options.Lease); len(outcomes) > 0 {
		c.sendEvent(&pb.StoreEvent{Outcomes: outcomes, LeaseNanos: encodeLease(deadline, c.receivedAt)})
	}
}

// commitBatch is [store.Batch.Commit] with encoded results. byteCount is the batch's size, for the depot's load.
func (s *Server) commitBatch(batch *store.Batch, byteCount int64, lease time.Duration) ([]pb.ItemOutcome, time.Time) {
	s.load.addWaits(1)
	defer s.load.finishCommit(byteCount)
	results, deadline := batch.Commit(lease)
	outcomes := make([]pb.ItemOutcome, len(results))
	for index, err := range results {
		outcomes[index] = wire.EncodeOutcome(err)
	}
	if index := slices.Index(outcomes, pb.ItemOutcome_ITEM_OUTCOME_IO_ERROR); index >= 0 {
		s.config.Logger.Error("cannot store allocation", "error", results[index])
	}
	return outcomes, deadline
}

// itemSource reads items from the body of a store request.
type itemSource struct{ chunk.Reader }

func (s itemSource) ReadDigest() (exnode.Digest, error) {
	data, err := s.ReadBlocks(exnode.HashSize)
	if err != nil {
		return exnode.Digest{}, err
	}
	return exnode.Digest(data), nil
}
