// Package fetch reads verified byte ranges of extents into memory, from
// whichever replicas answer best. Every download path goes through it.
//
// One call to [Fetcher.Fetch] is a job. A job divides its ranges among as many requests as package
// link allows, continues a late or failed request at another replica, and re-reads the exNode when
// none is left.
package fetch

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link"
)

// Limits on one request to a depot.
const (
	// MaxRequestBytes is about one bandwidth-delay product of a fast wide-area TCP stream.
	MaxRequestBytes = 4 << 20
	// MaxRequestRanges bounds a request for many small extents.
	MaxRequestRanges = 512
)

var (
	// ErrMissing means that no replica of an extent could be read.
	ErrMissing = errors.New("no readable replica")
	// ErrSuperseded means that the catalog no longer lists an extent.
	ErrSuperseded error = connect.NewError(connect.CodeAborted, errors.New("the file was replaced or removed while it was being read"))
)

// Catalog is what a Fetcher needs from the managers.
type Catalog interface {
	// ReadExtents returns up to limit current extents of content, starting at the
	// first that ends after offset. It returns ErrSuperseded if content is gone.
	ReadExtents(ctx context.Context, content exnode.ContentID, offset int64, limit int) ([]exnode.Extent, error)
	// ReportReplica asks for an absent or corrupt replica to be checked. It must not block.
	ReportReplica(content exnode.ContentID, extentOffset int64, allocation exnode.AllocationID)
}

// Config configures a Fetcher.
type Config struct {
	Loader Loader
	// Catalog is nil when reading from a portable exNode.
	Catalog Catalog
	// Cache, if set, is tried first for the replicas at other sites.
	Cache *SiteCache
	// Site is the reader's site, whose replicas are tried first.
	Site exnode.Site
	// Timeout is how long a job waits without progress for unreachable replicas.
	Timeout time.Duration
	Network *link.Network
}

// Range is a part of one extent to read, at most MaxRequestBytes long.
type Range struct {
	Content exnode.ContentID
	Extent  exnode.Extent
	// Offset is the position in the file of the first byte of Buffer.
	Offset int64
	Buffer []byte
	// AvoidedSites are used only if no replica at another site is usable.
	AvoidedSites []exnode.Site

	// Err is set by Fetch. If it is nil, Buffer holds verified bytes. Otherwise
	// it matches ErrMissing, ErrSuperseded or the error of the context.
	Err error
	// WasRefreshed is set by Fetch if it had to re-read the extent's replicas.
	WasRefreshed bool
}

// Fetcher reads ranges. It is safe for concurrent use.
type Fetcher struct {
	config   Config
	flow     *link.Flow
	health   *link.Health
	hashes   *hashCache
	timeouts timeoutTable
	// unstartedBytes are those of all jobs that no request has been sent for.
	unstartedBytes atomic.Int64
	// startMutex keeps jobs that wake together from all passing the rate and stream limits before one of them is counted.
	startMutex sync.Mutex
}

// New returns a Fetcher. It needs no closing.
func New(config Config) *Fetcher {
	return &Fetcher{config: config, flow: config.Network.Receive, health: config.Network.Health, hashes: newHashCache()}
}

// Fetch fills the buffer of each range or sets its Err. The failure of one
// range does not affect the others. No buffer is written after Fetch returns.
func (f *Fetcher) Fetch(ctx context.Context, ranges []*Range) {
	if len(ranges) == 0 {
		return
	}
	if replicas := ranges[0].Extent.Replicas; len(replicas) > 0 {
		f.flow.MeasurePath(replicas[0].Depot)
	}
	f.config.Cache.prepareFor(ranges, f.config.Site)
	newJob(f, getOperation(ctx), ranges).run(ctx)
}
