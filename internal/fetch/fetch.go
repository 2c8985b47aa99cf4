// Package fetch reads verified byte ranges of extents from whichever sources answer best. Downloads, cache
// fills, replication and repair all go through it, in clients and in depots.
//
// One call to [Fetcher.Fetch] is a job. A job divides its ranges among as many requests as package
// link allows, chooses the source of each when it starts, continues a late or failed request at another
// source, and re-reads the exNode when none is left.
package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// Limits on one request to a depot.
const (
	// MaxRequestBytes is about one bandwidth-delay product of a fast wide-area TCP stream.
	MaxRequestBytes = 4 << 20
	// SectionBytes is what a depot reads from a hard disk at once. The requests for each aligned section of an extent go to one replica.
	SectionBytes = wire.SectionBytes
	// MaxRequestRanges bounds a request for many small extents.
	MaxRequestRanges = 512
)

const (
	// The hash lists of recentExtentCount extents take at most 16 MiB, and cover up to 32 GiB of data.
	recentExtentCount = 512
	// minCachedExtentLength keeps out lists that fit in one packet.
	minCachedExtentLength = 2 << 20
)

type hashListKey struct {
	digest exnode.Digest
	length int64
}

var (
	// ErrMissing means that no replica of an extent could be read.
	ErrMissing = errors.New("no readable replica")
	// ErrContentReplaced means that the catalog no longer lists an extent.
	ErrContentReplaced error = connect.NewError(connect.CodeAborted, errors.New("the file was replaced or removed while it was being read"))
	// ErrCutOff means that neither a depot nor a manager has answered for the whole timeout.
	ErrCutOff error = connect.NewError(connect.CodeUnavailable, errors.New("no depot and no manager has answered within the timeout"))
)

// Loader is the part of [depotclient.Client] that reads replicas.
type Loader interface {
	Load(ctx context.Context, depot exnode.Depot, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error)
}

// CacheLoader is the part of [depotclient.Client] that reads caches.
type CacheLoader interface {
	LoadThroughCache(ctx context.Context, load depotclient.CachedLoad, items []depotclient.LoadItem, deliver depotclient.DeliverFunc) ([]depotclient.LoadResult, error)
}

// Catalog is what a Fetcher needs from the managers.
type Catalog interface {
	// ReadExtents returns up to limit current extents of content, starting at the
	// first that ends after offset. It returns ErrContentReplaced if content is gone.
	ReadExtents(ctx context.Context, content exnode.ContentID, offset int64, limit int) ([]exnode.Extent, error)
	// ReportReplica asks for an absent or corrupt replica to be checked. It must not block.
	ReportReplica(content exnode.ContentID, extentOffset int64, allocation exnode.AllocationID)
}

// Config configures a Fetcher.
type Config struct {
	Loader Loader
	// CacheLoader is required by Cache and by Announce.
	CacheLoader CacheLoader
	// Announce is required by Range.AnnouncedCache.
	Announce AnnounceFunc
	// Catalog is nil when reading from a portable exNode.
	Catalog Catalog
	// Cache, if set, is tried first for the replicas at other sites.
	Cache *SiteCache
	// Site is the reader's site, whose replicas are tried first.
	Site exnode.Site
	// Timeout is how long a job waits without progress for unreachable replicas.
	Timeout time.Duration
	// ProbesSilentDepots extends that wait for a depot that answers probes. A depot leaves it off: its caller can choose other sources.
	ProbesSilentDepots bool
	Network            *link.Network
}

// Range is a part of one extent to read, either into Buffer or to OnBlock.
type Range struct {
	Content exnode.ContentID
	Extent  exnode.Extent
	// Offset is the position in the file of the range's first byte.
	Offset int64
	// Buffer is at most MaxRequestBytes long.
	Buffer []byte
	// OnBlock, if Buffer is nil, receives each block of the Length bytes at Offset, which must be whole blocks.
	OnBlock BlockFunc
	Length  int64
	// AvoidedSites are used only if no replica at another site is usable, and with IsUnlisted only if there is none.
	AvoidedSites []exnode.Site
	// AnnouncedCache, if set, is the cache that these bytes fill. It becomes a source for the caches
	// that load the extent later, and those that began earlier become sources for this range.
	AnnouncedCache exnode.Depot
	// SharesSources means that many other processes pull from the same sources. While paths have queues, or on a LAN, each job
	// then runs a few streams, because the oldest would otherwise put all of them on one source's link.
	SharesSources bool
	// IsUnlisted means that an upload is still storing the replicas, and may replace them. Their
	// failure is then no wait to report, and says nothing about the depots.
	IsUnlisted bool
	// DueAt, if set, is when the operation learned that it needs the range. A depot that has timed out only before that is tried again.
	DueAt time.Time
	// OnQueued, if set, is called periodically while a request for the range waits in a depot's queue. It must not block.
	OnQueued func()
	// OnProgress, if set, receives the number of new bytes in each block. It must not block.
	OnProgress func(byteCount int64)
	// Timeout, if positive, replaces Config.Timeout.
	Timeout time.Duration

	// Err is set by Fetch. If it is nil, all bytes were delivered and verified. Otherwise
	// it matches ErrMissing, ErrContentReplaced, ErrCutOff, or the error of OnBlock or of the context.
	Err error
	// Failures has the last error of each source that failed, even if others completed the range.
	Failures map[exnode.DepotID]error
	// WasRefreshed is set by Fetch if it had to re-read the extent's replicas.
	WasRefreshed bool
}

// BlockFunc receives the verified block at offset in an extent, and the extent's hash list. It is called
// once for each block, in any order and concurrently. block is valid only during the call.
type BlockFunc func(offset int64, block []byte, hashes exnode.BlockHashes) error

func (r *Range) getLength() int64 { return max(r.Length, int64(len(r.Buffer))) }

func (r *Range) recordFailure(source exnode.DepotID, err error) {
	if r.Failures == nil {
		r.Failures = map[exnode.DepotID]error{}
	}
	r.Failures[source] = err
}

// Fetcher reads ranges. It is safe for concurrent use.
type Fetcher struct {
	config Config
	flow   *link.Flow
	health *link.Health
	// hashLists has verified lists. A full extent's is half as long as a block, so a small read would otherwise transfer 50% more.
	hashLists *lru.Cache[hashListKey, exnode.BlockHashes]
	// createdAt aligns the ticks of all jobs.
	createdAt time.Time
	// timeouts has the time at which a job last gave up on each depot that has not answered since.
	// Its key includes the address, because one caller's may be outdated.
	timeouts *lru.Cache[exnode.Depot, time.Time]
	// sectionDepots has the replica or site cache that was last asked for each recent section.
	sectionDepots *lru.Cache[sectionKey, exnode.DepotID]
	// unstartedBytes are those of all jobs that no request has been sent for.
	unstartedBytes atomic.Int64
	queue          jobQueue
	// announcements is keyed by the tracker's read key. isAlone means that the last one found no peer.
	announcements *lru.Cache[exnode.ReadKey, *announcement]
	isAlone       atomic.Bool
	widelyReadAt  atomic.Pointer[time.Time]
}

// New returns a Fetcher. It needs no closing.
func New(config Config) *Fetcher {
	announcements, _ := lru.New[exnode.ReadKey, *announcement](recentExtentCount) // fails only for a size below 1
	hashLists, _ := lru.New[hashListKey, exnode.BlockHashes](recentExtentCount)
	timeouts, _ := lru.New[exnode.Depot, time.Time](maxTimedOutDepots)
	sectionDepots, _ := lru.New[sectionKey, exnode.DepotID](recentSectionCount)
	return &Fetcher{
		config: config, flow: config.Network.Receive, health: config.Network.Health, hashLists: hashLists,
		timeouts: timeouts, announcements: announcements, sectionDepots: sectionDepots, createdAt: time.Now(),
	}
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
	f.config.Cache.prepareFor(ctx, ranges, f.config.Site, f.health)
	newJob(f, getOperation(ctx), ranges).run(ctx)
}
