package depot

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"path/filepath"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/internal/depot/cache"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// CacheDirectoryName is the site cache's subdirectory of Config.Directory.
const CacheDirectoryName = "cache"

// newCache does not use s.store, which may be opened afterwards.
func (s *Server) newCache() *cache.Cache {
	return cache.New(cache.Config{
		Directory: filepath.Join(s.config.Directory, CacheDirectoryName), FileSystem: cmp.Or(s.config.FileSystem, disk.OS),
		Lease: s.config.MaxLease, GetFreeBytes: func() int64 { return s.store.GetUsage().FreeBytes },
		Load: s.loadForCache, Probe: s.peers.Probe, Logger: s.config.Logger,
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

// serveCachedLoad streams byte ranges of allocations on another depot. The TLS handshake
// ensures that the source is a depot of the same cluster.
func (s *Server) serveCachedLoad(writer http.ResponseWriter, request *http.Request) error {
	request.Body = http.MaxBytesReader(writer, request.Body, wire.MaxCachedLoadItems*wire.CachedLoadItemSize)
	exchange := newExchange(writer, request)
	body, readErr := io.ReadAll(exchange)
	items, itemsErr := wire.ParseCachedLoadItems(body)
	options, optionsErr := wire.ParseCachedLoadOptions(request.URL.Query())
	if err := cmp.Or(readErr, itemsErr, optionsErr); err != nil {
		return newInvalidArgumentError(err)
	}
	load, err := s.cache.BeginRequest(request.Context(), options, items)
	if err != nil {
		return connect.NewError(connect.CodeResourceExhausted, err)
	}
	defer load.Close()
	writer.Header().Set("Content-Type", binaryContentType)
	writer.Header().Set(wire.CacheResultHeader, string(load.Result))
	response := cachedLoadResponse{
		output: chunk.NewWriter(transport.NewBulkResponseWriter(exchange, request)), controller: exchange.controller,
		transfer: s.traffic.beginTransfer(request.Context(), false, s.metrics.readBytes),
	}
	defer response.close()
	_ = load.WriteResponse(response) // a response that ends early sends the reader to the source
	return nil
}

type cachedLoadResponse struct {
	output     chunk.Writer
	controller *http.ResponseController
	transfer   *transfer
}

func (r cachedLoadResponse) Write(data []byte) (int, error) {
	count, err := r.output.Write(data)
	return count, cmp.Or(err, r.transfer.recordSent(count))
}

func (r cachedLoadResponse) Flush() error { return cmp.Or(r.output.Flush(), r.controller.Flush()) }

func (r cachedLoadResponse) close() {
	_ = r.output.Flush()
	r.output.Release()
	r.transfer.end()
}
