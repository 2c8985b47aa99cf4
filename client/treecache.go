package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/namecache"
)

const (
	maxCachedEntries = 1 << 18
	maxLoadedExtents = 1 << 16
	// cachedEntryBytes is about the memory of one entry, with the garbage collector's share.
	cachedEntryBytes = 1 << 10
)

// TreeCacheOptions configures a [TreeCache].
type TreeCacheOptions struct {
	// MaxStaleness is how long an acknowledged change may stay invisible. With zero the cache is exact: while it is
	// in use it holds leases, and a change to what it has cached is acknowledged one round trip to this client later.
	MaxStaleness time.Duration
	// IncludeMarkers is as in [ListOptions]. Stat is then [Client.StatInPlace].
	IncludeMarkers bool
}

// TreeCache answers Stat and List for one tree from memory, for a program that visits many entries one at a time. It
// loads whole subtrees once it sees them being walked. Names, attributes and contents are as current as its
// options say; the Policy, Version and Tree of an entry may be older. It is safe for concurrent use.
type TreeCache struct {
	root   string
	cache  *namecache.Cache
	client *Client
}

// OpenTreeCache returns an empty cache of the tree at root. Close it before the client.
func (c *Client) OpenTreeCache(ctx context.Context, root string, options TreeCacheOptions) (*TreeCache, error) {
	root, err := cleanPath(root)
	if err != nil {
		return nil, err
	}
	allowance := budget.Get().Buffers.GetAllowance(0)
	cache, err := namecache.Open(ctx, namecache.Config{
		Files: c.files, Root: root, MaxStaleness: max(options.MaxStaleness, 0), IncludeMarkers: options.IncludeMarkers,
		MaxEntries: int(min(maxCachedEntries, allowance/cachedEntryBytes)),
	})
	if err != nil {
		return nil, classifyError(err)
	}
	return &TreeCache{root: root, cache: cache, client: c}, nil
}

// Stat is [Client.Stat] for a path at or below the cache's root.
func (t *TreeCache) Stat(ctx context.Context, remotePath string) (Entry, error) {
	remotePath, err := t.cleanPath(remotePath)
	if err != nil {
		return Entry{}, err
	}
	entry, err := t.cache.Stat(ctx, remotePath)
	return entry, classifyError(err)
}

// List is [Client.List] for one directory at or below the cache's root, with [ListOptions.FailOnMove].
func (t *TreeCache) List(ctx context.Context, remotePath string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		directory, err := t.cleanPath(remotePath)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		for entry, err := range t.cache.List(ctx, directory) {
			if !yield(entry, classifyError(err)) {
				return
			}
		}
	}
}

// GetDirectoryCacheTime returns for how long the caller may assume that the directory of an entry still exists, without
// asking again. That is some milliseconds or zero. An exact cache delays a move or a removal until the time has passed.
func (t *TreeCache) GetDirectoryCacheTime(entry Entry) time.Duration {
	return t.cache.SubleaseDirectory(entry.Path)
}

// LoadExtents returns up to the first 65,536 extents of a file. An entry that has them as its FirstExtents stays readable after the file is replaced,
// when the catalog no longer lists them. After a failure it returns fewer, and a read of the others reports that failure.
func (t *TreeCache) LoadExtents(ctx context.Context, entry Entry) (extents []exnode.Extent) {
	for extent, err := range (listing.Reader{Files: t.client.files, SkipLeaseWait: true}).Extents(ctx, entry) {
		if err != nil || len(extents) == maxLoadedExtents {
			break
		}
		extents = append(extents, extent)
	}
	return extents
}

// Close gives up the cache's leases and frees its memory.
func (t *TreeCache) Close() { t.cache.Close() }

func (t *TreeCache) cleanPath(remotePath string) (string, error) {
	cleaned, err := cleanPath(remotePath)
	if err == nil && !exnode.IsWithin(cleaned, t.root) {
		err = fmt.Errorf("%w: %q is outside the cached tree %q", ErrInvalid, cleaned, t.root)
	}
	return cleaned, err
}
