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

// serveStore is one hop of a chain: it stores the body's items and forwards the
// body unchanged while it arrives.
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
	hop := &storeHop{
		server: s, options: options, receivedAt: time.Now(), exchange: exchange, body: body,
		transfer: s.traffic.beginTransfer(request.Context(), options.Background, s.metrics.receivedBytes),
	}
	defer hop.transfer.end()
	hop.waitForSlot = s.beginUpload(request.Context())
	defer hop.waitForSlot(func() {})
	defer s.countIfRemote(request, hop.transfer, &s.load.inboundBytes)
	if err := hop.exchange.controller.EnableFullDuplex(); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", binaryContentType)
	hop.enterLoad()
	defer hop.leaveLoad() // after the last progress report
	stop := hop.transfer.reportProgress(func(progress *pb.DepotProgress) {
		event := &pb.StoreEvent{Hop: uint32(options.Hop), Progress: progress}
		if hop.isInLoad.Load() {
			event.Load = s.getLoad()
		}
		hop.sendEvent(event)
	})
	defer stop()

	hop.openNextHop()
	if err := hop.receiveItems(); err != nil {
		s.config.Logger.Debug("store request ended early", "error", err)
		hop.abortNextHop()
		hop.sendFailure(options.Hop, err)
		panic(http.ErrAbortHandler) // closes the connection, on which the rest of the body is unread
	}
	hop.waitForNextHop()
	return nil
}

// storeHop is the state of one store request.
type storeHop struct {
	server      *Server
	options     wire.StoreOptions
	receivedAt  time.Time
	exchange    exchange
	body        *requestBody
	transfer    *transfer
	next        *depotclient.Stream // nil at the end of the chain, and once the next hop has failed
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
func (h *storeHop) enterLoad() {
	if coordinator := h.options.Coordinator; coordinator != (exnode.Depot{}) {
		coordinator.Site = h.server.getSite()
		h.server.setCoordinator(coordinator)
		h.fill = placement.Fill{Size: h.body.size, IsLocal: h.options.IsLocal, IsBackground: h.options.Background}
		h.missingBytes = h.fill.Size
		h.server.load.recordFill(h.fill, h.missingBytes, 0, 1)
		h.isInLoad.Store(true)
		h.sendEvent(&pb.StoreEvent{Hop: uint32(h.options.Hop), Load: h.server.getSiteLoad()})
	}
}

func (h *storeHop) leaveLoad() {
	if h.isInLoad.Swap(false) {
		h.server.load.recordFill(h.fill, -h.missingBytes, 0, -1)
		h.sendEvent(&pb.StoreEvent{Hop: uint32(h.options.Hop), Load: h.server.getSiteLoad()})
	}
}

// sendEvent ignores a failure, since that also ends the request's context and body.
func (h *storeHop) sendEvent(event *pb.StoreEvent) {
	h.eventMutex.Lock()
	defer h.eventMutex.Unlock()
	if _, err := protodelim.MarshalTo(h.exchange, event); err == nil {
		_ = h.exchange.controller.Flush()
	}
}

// Read fills buffer from the body and forwards it before it is stored, so that the hops work in parallel.
func (h *storeHop) Read(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		h.transfer.setActivity(depotclient.ActivityReceiving)
		var count int
		count, err = h.body.Read(buffer[total:])
		total, err = total+count, cmp.Or(err, h.transfer.recordReceived(count))
		if h.isInLoad.Load() {
			h.missingBytes -= int64(count)
			h.server.load.recordFill(h.fill, -int64(count), int64(count), 0)
		}
		h.forwardBytes(buffer[total-count : total])
	}
	if h.body.remainingBytes == 0 {
		h.waitForSlot(func() { h.transfer.setActivity(depotclient.ActivityQueued) })
	}
	h.transfer.setActivity(depotclient.ActivityDisk)
	return total, err
}

// receiveItems stores the body's items. One batch is synced while the next
// arrives. Items that arrived whole are committed even if the body then fails.
func (h *storeHop) receiveItems() error {
	body := itemSource{chunk.NewReader(h)}
	defer body.Release()
	var commit sync.WaitGroup
	for {
		batch := h.server.store.NewBatch(h.options.Tag)
		batch.Requester = h.transfer.newDiskRequester()
		err := h.fillBatch(batch, body)
		commit.Wait()
		if err == nil {
			commit.Go(func() { h.commitBatch(batch) })
			continue
		}
		h.commitBatch(batch)
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
}

func (h *storeHop) fillBatch(batch *store.Batch, body itemSource) error {
	for !batch.IsFull() {
		key, length, err := wire.ReadItemHeader(body.Reader.Reader, h.options)
		if err != nil {
			return err
		}
		if err := batch.Add(key.AllocationID(), length, body); err != nil {
			return wire.RejectEOF(err)
		}
	}
	return nil
}

func (h *storeHop) commitBatch(batch *store.Batch) {
	byteCount := h.transfer.processedBytes.Load()
	if outcomes, deadline := h.server.commitBatch(batch, byteCount-h.committedBytes.Swap(byteCount), h.options.Lease); len(outcomes) > 0 {
		h.sendEvent(&pb.StoreEvent{Hop: uint32(h.options.Hop), Outcomes: outcomes, LeaseNanos: encodeLease(deadline, h.receivedAt)})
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
