// Package download turns exNodes into verified bytes: local trees ([Engine.Get])
// and random or streamed reads of one file ([Reader]).
//
// It decides which ranges to read and where they go. Package fetch decides
// which replicas they come from, and package destination writes local files.
package download

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// Config configures an Engine.
type Config struct {
	Depots fetch.Loader
	// Caches, if set, reads remote extents through the depots at Site. It requires Maintenance.
	Caches fetch.CacheLoader
	// Files and Maintenance are nil in an Engine that serves only GetPortable.
	Files       pbconnect.FileServiceClient
	Maintenance pbconnect.MaintenanceServiceClient
	// Site is where the reader runs.
	Site exnode.Site
	// Timeout limits how long a download waits without progress.
	Timeout time.Duration
	Network *link.Network
}

// Engine downloads files. It is safe for concurrent use, and its downloads
// share what they learn about depots.
type Engine struct {
	fetcher *fetch.Fetcher
	flow    *link.Flow
	catalog *catalog
	cache   *fetch.SiteCache
	timeout time.Duration
	syncer  destination.Syncer
	buffers *budget.Memory
	// readerFetches bounds the fetches of all Readers together, each of which needs a connection.
	readerFetches *semaphore.Weighted
	reads         *readCache
	readReports   readReports
	getDiskSpace  diskSpaceFunc
	// avoidsExtendedAttributes is set only by tests.
	avoidsExtendedAttributes bool
}

// NewEngine returns an Engine, which the caller must close.
func NewEngine(config Config) *Engine {
	engine := &Engine{
		catalog: newCatalog(config.Files, config.Maintenance), timeout: config.Timeout, flow: config.Network.Receive, cache: newSiteCache(config),
		syncer: destination.DiskSyncer{}, buffers: budget.Get().Buffers, readerFetches: semaphore.NewWeighted(int64(max(1, budget.Get().Connections/2))),
		getDiskSpace: platform.GetDiskSpace, readReports: newReadReports(),
	}
	fetchConfig := fetch.Config{Loader: config.Depots, CacheLoader: config.Caches, Cache: engine.cache, Site: config.Site, Timeout: config.Timeout, Network: config.Network}
	if config.Files != nil {
		fetchConfig.Catalog = engine.catalog
	}
	fetchConfig.ProbesSilentDepots = true
	engine.fetcher = fetch.New(fetchConfig)
	engine.reads = newReadCache(engine)
	return engine
}

// Close waits briefly for reports of bad replicas to reach a manager.
func (e *Engine) Close() {
	e.reads.close()
	e.cache.Close()
	e.catalog.reporter.Wait()
}

// newSiteCache returns nil for a reader that has no managers to ask, or no site.
func newSiteCache(config Config) *fetch.SiteCache {
	if config.Caches == nil || config.Site == "" {
		return nil
	}
	return fetch.NewSiteCache(func(ctx context.Context) (depots []exnode.Depot, _ error) {
		response, err := config.Maintenance.ListDepots(ctx, &pb.ListDepotsRequest{Site: string(config.Site)})
		for _, info := range response.GetDepots() {
			depot, err := pbconv.DecodeDepot(info.GetDepot())
			if err == nil && depot.Site == config.Site && info.GetCache() != nil && info.GetOnline() && !info.GetDraining() {
				depots = append(depots, depot)
			}
		}
		return depots, err
	})
}
