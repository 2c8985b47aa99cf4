package depot

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/cache"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// CacheDirectoryName is the site cache's subdirectory of Config.Directory.
const CacheDirectoryName = "cache"

// maxAnnounceSize bounds the memory that the tracker keeps for one cache.
const maxAnnounceSize = 1 << 10

// newCache does not use s.store, which may be opened afterwards.
func (s *Server) newCache() *cache.Cache {
	return cache.New(cache.Config{
		Directory: filepath.Join(s.config.Directory, CacheDirectoryName), FileSystem: cmp.Or(s.config.FileSystem, disk.OS),
		DiskQueue: s.diskQueue, Lease: s.config.MaxLease, GetFreeBytes: func() int64 { return s.store.GetUsage().FreeBytes },
		Fetch: s.fetchForCache, Probe: s.peers.Probe, Logger: s.config.Logger,
		IsWidelyRead: func(ctx context.Context, announced *fetch.Range) bool { return s.fetcher.IsWidelyRead(ctx, announced) },
	})
}

// startCache requires the store's lock on the directory.
func (s *Server) startCache() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	s.startFetchers(ctx)
	var writer sync.WaitGroup
	writer.Go(func() { s.cache.Run(ctx) })
	return func() {
		cancel()
		writer.Wait()
	}
}

// fetchForCache applies the inbound limit.
func (s *Server) fetchForCache(ctx context.Context, ranges []*fetch.Range) {
	for _, requested := range ranges {
		addBlock := requested.OnBlock
		requested.OnBlock = func(offset int64, block []byte, hashes exnode.BlockHashes) error {
			s.load.recordReader(len(block))
			return cmp.Or(s.traffic.inbound.waitForBytes(ctx, len(block), func() {}), addBlock(offset, block, hashes))
		}
	}
	s.fetcher.Fetch(ctx, ranges)
}

// serveCachedLoad streams byte ranges of allocations on other depots. The TLS handshake
// ensures that each source is a depot of the same cluster.
func (s *Server) serveCachedLoad(writer http.ResponseWriter, request *http.Request) error {
	request.Body = http.MaxBytesReader(writer, request.Body, wire.MaxMessageSize)
	exchange := newExchange(writer, request)
	body, err := io.ReadAll(exchange)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	load, err := wire.ParseCachedLoad(body)
	if err != nil {
		return newInvalidArgumentError(err)
	}
	release, isAdmitted := s.queueLoad(writer, request)
	if !isAdmitted {
		return nil
	}
	defer release()
	var peerItems []wire.LoadItem // only these cross a wide-area link, and may be compressed
	for _, item := range load.Items {
		if len(item.Replicas) == 0 {
			peerItems = append(peerItems, item.LoadItem)
		} else if item.UsesPeers { // the reader needs the site's link even if the cache declines
			s.load.recordReader(0)
		}
	}
	writer.Header().Set("Content-Type", binaryContentType)
	response := cachedLoadResponse{
		output:   chunk.NewWriter(s.newLoadBody(exchange, request, peerItems)),
		transfer: s.traffic.beginTransfer(request.Context(), false, s.metrics.readBytes),
	}
	defer response.close()
	defer s.countIfRemote(request, response.transfer, &s.load.outboundBytes)
	_ = s.cache.Serve(request.Context(), load, response) // a response that ends early sends the reader to another source
	declareBufferedLength(writer, response.output)
	return nil
}

// trackerService implements [pbconnect.TrackerServiceHandler].
type trackerService struct{ tracker *fetch.Tracker }

func (t trackerService) Announce(_ context.Context, request *pb.AnnounceRequest) (*pb.AnnounceResponse, error) {
	key, keyErr := exnode.ParseBytes[exnode.ReadKey](request.GetReadKey())
	announced, depotErr := pbconv.DecodeDepot(request.GetCache())
	if err := cmp.Or(keyErr, depotErr, wire.ValidateAddress(announced.Address)); err != nil {
		return nil, newInvalidArgumentError(err)
	}
	response := &pb.AnnounceResponse{}
	for _, peer := range t.tracker.Announce(key.AllocationID(), announced) {
		response.Peers = append(response.Peers, wire.EncodeDepot(peer))
	}
	return response, nil
}

type cachedLoadResponse struct {
	output   chunk.Writer
	transfer *transfer
}

func (r cachedLoadResponse) Write(data []byte) (int, error) {
	count, err := r.output.Write(data)
	return count, cmp.Or(err, r.transfer.recordSent(count))
}

func (r cachedLoadResponse) Flush() error { return r.output.Flush() }

func (r cachedLoadResponse) close() {
	_ = r.output.Flush()
	r.output.Release()
	r.transfer.end()
}
