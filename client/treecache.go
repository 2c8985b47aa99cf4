package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/transfer/listing"
	"github.com/suvela/depotfs/internal/transfer/namecache"
)

const (
	maxCachedEntries = 1 << 18
	maxSmallFileSize = 1 << 20
	maxLoadedExtents = 1 << 16
	// cachedEntryBytes is about the memory of one entry, with the garbage collector's share.
	cachedEntryBytes = 1 << 10
)

// TreeCacheOptions configures a [TreeCache].
type TreeCacheOptions struct {
	// MaxStaleness is how long an acknowledged change may stay invisible. With zero the cache is exact: while it is
	// in use it holds leases, and a change to what it has cached is acknowledged one round trip to this client later.
	MaxStaleness time.Duration
	// IncludeMarkers is as in [ListOptions]. Stat then finds the markers too.
	IncludeMarkers bool
}

// TreeCache answers Stat and List for one tree from memory, for a program that visits many entries one at a time. It
// loads whole subtrees once it sees them being walked. Names, attributes and contents are as current as its
// options say; the Policy, Version and Tree of an entry may be older. It is safe for concurrent use.
type TreeCache struct {
	root   string
	cache  *namecache.Cache
	client *Client
	// activeMarkers has the time at which all uploads of a marker were found running. No lease covers the state of an upload.
	activeMarkers sync.Map
	maxStateAge   time.Duration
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
	return &TreeCache{root: root, cache: cache, client: c, maxStateAge: max(time.Second, options.MaxStaleness)}, nil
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

// MayHaveMarks reports whether [CheckFinished] needs a result of [Client.Stat] instead of a file's entry from this cache. That is so in a
// directory that a stopped upload has left unfinished, up to a second after it has stopped. It requires [TreeCacheOptions.IncludeMarkers].
func (t *TreeCache) MayHaveMarks(ctx context.Context, entry Entry) bool {
	markerPath := path.Join(path.Dir(entry.Path), exnode.UnfinishedMarkerName)
	if _, err := t.Stat(ctx, markerPath); len(entry.Tree.Unfinished) > 0 || err != nil {
		return len(entry.Tree.Unfinished) > 0 || !errors.Is(err, ErrNotFound)
	}
	if checkedAt, found := t.activeMarkers.Load(markerPath); found && time.Since(checkedAt.(time.Time)) < t.maxStateAge {
		return false
	}
	checkedAt := time.Now()
	marker, _, err := t.client.StatMarker(ctx, markerPath)
	if err != nil || slices.ContainsFunc(marker.Tree.Unfinished, func(mark exnode.UnfinishedMark) bool { return mark.State != exnode.UploadActive }) {
		return true
	}
	t.activeMarkers.Store(markerPath, checkedAt)
	time.AfterFunc(t.maxStateAge, func() { t.activeMarkers.CompareAndDelete(markerPath, checkedAt) })
	return false
}

// GetRevision returns a version of the catalog such that every later Stat and List shows all changes up to it.
func (t *TreeCache) GetRevision() exnode.Version { return t.cache.GetRevision() }

// HoldDirectory returns for how long the caller may assume that the directory of an entry still exists, without
// asking again. That is some milliseconds or zero. An exact cache delays a move or a removal until the time has passed.
func (t *TreeCache) HoldDirectory(entry Entry) time.Duration {
	return t.cache.HoldDirectory(entry.Path)
}

// TakeSmallFile returns the verified content of a small file that the client has cached or is reading ahead.
// Otherwise it returns nil: the caller then opens the entry, which also reports any failure.
func (t *TreeCache) TakeSmallFile(ctx context.Context, entry Entry) []byte {
	file, err := t.client.OpenEntry(ctx, entry)
	if err != nil || entry.Size > maxSmallFileSize || !file.reader.IsCached() {
		return nil
	}
	content := make([]byte, entry.Size)
	if _, err := file.ReadAt(content, 0); err != nil {
		return nil
	}
	return content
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
