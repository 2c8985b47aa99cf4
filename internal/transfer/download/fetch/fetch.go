// Package fetch reads verified byte ranges of extents into memory, from
// whichever replicas answer best. Every download path goes through it.
//
// One call to [Fetcher.Fetch] is a job. A job groups its ranges into one
// request per depot, hedges a request that falls behind, moves to another
// replica when one fails, and re-reads the exNode when none is left. What jobs
// learn about depots is shared through a scoreboard.
package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/link/streams"
)

// Limits on one request to a depot.
const (
	// MaxRequestBytes is about one bandwidth-delay product of a wide-area TCP
	// stream. It also bounds the bytes that one hedge can duplicate.
	MaxRequestBytes = 4 << 20
	// MaxRequestRanges bounds a request for many small extents.
	MaxRequestRanges = 512
)

// The range of [Fetcher.GetStreamLimit] while no link is full.
const (
	MinStreams = 16
	MaxStreams = 64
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
	// Site is the reader's site, whose replicas are tried first.
	Site exnode.Site
	// Timeout is how long a job waits without progress for unreachable replicas.
	Timeout time.Duration
	Streams streams.Options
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
	config  Config
	scores  *scoreboard
	hashes  *hashCache
	streams *streams.Controller
}

// New returns a Fetcher. It needs no closing.
func New(config Config) *Fetcher {
	return &Fetcher{
		config: config, scores: newScoreboard(config.Site), hashes: newHashCache(),
		streams: streams.NewController(config.Streams, config.Site, streams.Range{BaseStreams: MinStreams, MaxStreams: MaxStreams}),
	}
}

// Fetch fills the buffer of each range or sets its Err. The failure of one
// range does not affect the others. No buffer is written after Fetch returns.
func (f *Fetcher) Fetch(ctx context.Context, ranges []*Range) {
	if len(ranges) == 0 {
		return
	}
	finishRequest := f.streams.StartRequest(f.listLikelySources(ranges[0]))
	newJob(f, getOperation(ctx), ranges).run(ctx)
	finishRequest(f.sumRemoteBytes(ranges))
}

func (f *Fetcher) listLikelySources(requested *Range) (depots []exnode.Depot) {
	for _, replica := range f.scores.listBestRanked(requested.Extent.Replicas, requested.AvoidedSites, time.Now()) {
		depots = append(depots, replica.Depot)
	}
	return depots
}

// sumRemoteBytes leaves out the local site, whose rate says nothing about the wide-area link.
func (f *Fetcher) sumRemoteBytes(ranges []*Range) (byteCount int64) {
	isLocal := func(replica exnode.Replica) bool { return replica.Depot.Site == f.config.Site }
	for _, fetched := range ranges {
		if fetched.Err == nil && !slices.ContainsFunc(fetched.Extent.Replicas, isLocal) {
			byteCount += int64(len(fetched.Buffer))
		}
	}
	return byteCount
}

// GetStreamLimit returns how many concurrent calls to Fetch, of
// MaxRequestBytes each, should fill the link. It changes over time.
func (f *Fetcher) GetStreamLimit() int { return f.streams.GetLimit() }

// WatchStreamLimit is GetStreamLimit with a channel that is closed when the limit next rises.
// The limit starts low, so a caller that it blocks should wait for the channel too.
func (f *Fetcher) WatchStreamLimit() (limit int, raised <-chan struct{}) {
	return f.streams.WatchLimit()
}

// GetRoundTrip is [streams.Controller.GetRoundTrip] for the depots that are being read.
func (f *Fetcher) GetRoundTrip() time.Duration { return f.streams.GetRoundTrip() }
