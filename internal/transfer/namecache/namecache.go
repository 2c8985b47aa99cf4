// Package namecache answers lookups and listings of one remote tree from memory.
//
// A cached directory is used only while it is known to be current. By default that takes a read lease, under
// which no change is acknowledged to its writer before this cache has dropped what the change outdated. With a
// tolerance for staleness, the same revalidation request takes no lease, and its answer is trusted for that long.
//
// The cache is only an accelerator: whatever it cannot hold, or does not know to be current, is read from the managers.
package namecache

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"path"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const (
	// maxAttempts bounds how often one call waits for a load or a lease, in a directory that changes faster than it can be cached.
	maxAttempts = 2
	// releaseTimeout bounds the delay of Close. Leases that are not released run out.
	releaseTimeout = time.Second
)

// Config configures a Cache.
type Config struct {
	Files pbconnect.FileServiceClient
	// Root is the canonical path of the tree.
	Root string
	// MaxStaleness is how long an acknowledged change may stay invisible. Zero makes the cache exact.
	MaxStaleness time.Duration
	// MaxEntries bounds the cached entries.
	MaxEntries int
	// IncludeMarkers is as in [listing.Options]. It applies to Stat too.
	IncludeMarkers bool
}

// Cache is safe for concurrent use. Its methods take canonical paths at or below the root, and return Connect errors.
type Cache struct {
	config  Config
	reader  listing.Reader
	cacheID []byte
	ctx     context.Context // of the background requests
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex       sync.Mutex
	directories directoryTable
	planner     loadPlanner
	loads       map[scope]*load
	leases      map[scope]*lease
	// lastMissedScope is that of the last load that a miss started, until loadAhead has used it.
	lastMissedScope scope
	// revision is the last whose changes have been applied to directories and loads.
	revision   uint64
	isWatching bool
	// subleasedUntil is the end of the latest sublease. No request may carry revision before acknowledgeAt.
	subleasedUntil, acknowledgeAt time.Time
}

// Open returns an empty cache, which the caller must close.
func Open(ctx context.Context, config Config) (*Cache, error) {
	// No load may start before this, or the changes between its snapshot and the first revalidation would be unknown.
	response, err := config.Files.Revalidate(ctx, &pb.RevalidateRequest{Path: []byte(config.Root)})
	if err != nil {
		return nil, err
	}
	c := &Cache{
		config: config, reader: listing.Reader{Files: config.Files, SkipLeaseWait: true, InPlace: config.IncludeMarkers},
		cacheID:     []byte(rand.Text()),
		directories: directoryTable{byPath: map[string]*directory{}, maxEntries: config.MaxEntries},
		planner:     loadPlanner{root: config.Root, maxEntries: config.MaxEntries / 2, history: map[string]*missHistory{}},
		loads:       map[scope]*load{}, leases: map[scope]*lease{}, revision: response.GetRevision(),
	}
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	return c, nil
}

// Close gives up the leases, so that no writer waits for them. Later calls read from the managers.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	hasLeases, subleasedUntil := c.isWatching, c.subleasedUntil
	c.mutex.Unlock()
	c.workers.Wait()
	if hasLeases {
		time.Sleep(time.Until(subleasedUntil))
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		_, _ = c.config.Files.Revalidate(ctx, &pb.RevalidateRequest{Path: []byte(c.config.Root), CacheId: c.cacheID, Release: true})
	}
}

// Stat returns the entry at remotePath, without extents. The policy, version and tree summary of a cached entry may be out of date.
func (c *Cache) Stat(ctx context.Context, remotePath string) (listing.Entry, error) {
	if remotePath == c.config.Root {
		return c.statIn(ctx, remotePath, remotePath)
	}
	return c.statIn(ctx, path.Dir(remotePath), remotePath)
}

// statIn takes the entry from the listing of directoryPath, which is its parent or itself.
func (c *Cache) statIn(ctx context.Context, directoryPath, remotePath string) (listing.Entry, error) {
	cached, err := c.getDirectory(ctx, directoryPath)
	switch {
	case err != nil:
		return listing.Entry{}, err
	case cached == nil || c.isOmitted(remotePath):
		return c.reader.Stat(ctx, remotePath, false)
	case directoryPath == remotePath:
		return cached.self, nil
	}
	file, found := cached.findChild(remotePath)
	if _, isChanged := cached.changedChildren.Load(remotePath); isChanged && file.Type == exnode.TypeDirectory {
		return c.statIn(ctx, remotePath, remotePath)
	} else if found {
		return file, nil
	} else if marker, _ := cached.findChild(path.Join(directoryPath, exnode.UnfinishedMarkerName)); marker.IsPlaceholder() {
		return c.reader.Stat(ctx, remotePath, false) // see [exnode.File.IsUnknownName]
	}
	return listing.Entry{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("%q does not exist", remotePath))
}

// isOmitted reports whether a listing of the root would leave remotePath out, although it may exist.
func (c *Cache) isOmitted(remotePath string) bool {
	return c.config.IncludeMarkers && exnode.HasKeptName(remotePath[len(c.config.Root):])
}

// List is [listing.Reader.List] for one directory, with FailOnMove, and with entries like those of Stat.
func (c *Cache) List(ctx context.Context, remotePath string) iter.Seq2[listing.Entry, error] {
	return func(yield func(listing.Entry, error) bool) {
		switch cached, err := c.getDirectory(ctx, remotePath); {
		case err != nil:
			yield(listing.Entry{}, err)
		case cached == nil:
			c.reader.List(ctx, remotePath, listing.Options{Prefetch: true, FailOnMove: true, IncludeMarkers: c.config.IncludeMarkers})(yield)
		default:
			c.loadAhead(remotePath)
			for _, file := range cached.children {
				if !yield(file, nil) {
					return
				}
			}
		}
	}
}

// getDirectory returns a listing that was current at some time during the call, or nil if the caller has to ask the managers.
func (c *Cache) getDirectory(ctx context.Context, remotePath string) (*directory, error) {
	if c.isOmitted(remotePath) {
		return nil, nil
	}
	startedAt := time.Now()
	for attempt := 0; ; attempt++ {
		cached, requests := c.findOrRequest(remotePath, startedAt, attempt < maxAttempts)
		if len(requests) == 0 {
			return cached, nil
		}
		for _, pending := range requests {
			select {
			case <-pending.done:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if connect.CodeOf(pending.err) == connect.CodeUnavailable { // another request would take as long to fail
				return nil, pending.err
			} else if pending.err != nil {
				return nil, nil
			}
		}
	}
}

// findOrRequest returns a directory that is usable for a call that began at startedAt, or else the requests that should make it so.
func (c *Cache) findOrRequest(remotePath string, startedAt time.Time, mayRequest bool) (*directory, []*request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil, nil
	}
	cached := c.directories.byPath[remotePath]
	if cached != nil && c.useLease(cached.scope, startedAt) {
		cached.usedAt = startedAt
		return cached, nil
	}
	if !mayRequest {
		return nil, nil
	}
	if cached != nil {
		return nil, []*request{c.requestLease(cached.scope)}
	}
	pending := c.findOrStartLoad(remotePath)
	switch {
	case pending == nil:
		return nil, nil
	case c.useLease(pending.leaseScope, startedAt):
		return nil, []*request{pending.request}
	default:
		return nil, []*request{pending.request, c.requestLease(pending.leaseScope)}
	}
}

// request is the outcome of background work, for which any number of calls may wait.
type request struct {
	done chan struct{}
	err  error // set before done is closed
}

// startRequest calls run in the background, without the mutex.
func (c *Cache) startRequest(run func() error) *request {
	r := &request{done: make(chan struct{})}
	c.workers.Go(func() {
		r.err = run()
		close(r.done)
	})
	return r
}

// scope is the entries of a directory, or with isTree those of all its descendants too.
type scope struct {
	path   string
	isTree bool
}

func (s scope) contains(directoryPath string) bool {
	return directoryPath == s.path || s.isTree && exnode.IsWithin(directoryPath, s.path)
}

// scopeSet finds the scopes that contain a directory in time proportional to its depth.
type scopeSet map[scope]bool

func (s scopeSet) contains(directoryPath string) bool {
	if s[scope{path: directoryPath}] {
		return true
	}
	for ancestor := directoryPath; !s[scope{ancestor, true}]; ancestor = path.Dir(ancestor) {
		if ancestor == "/" {
			return false
		}
	}
	return true
}
