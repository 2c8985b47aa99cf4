package objectstore

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/frontend/gateway/s3error"
)

// extraCatalogEntries are requested beyond ListQuery.Limit, because directories are not
// keys. Without them, one subdirectory would cost a second catalog page (journal/s3-gateway.md).
const extraCatalogEntries = 64

// ListQuery selects a page of keys.
type ListQuery struct {
	Prefix, Delimiter string
	// StartAfter excludes the keys and common prefixes up to and including it.
	StartAfter string
	// Limit is the maximum of items and common prefixes together.
	Limit int
	// LacksMarker means that the query continues a listing that has had no unfinished marker. An
	// upload may have begun since, whose marker sorts before StartAfter. The page then has it under a later name.
	LacksMarker bool
}

// Page is the result of a ListQuery, in byte order.
type Page[T any] struct {
	Items          []T
	CommonPrefixes []string
	IsTruncated    bool
	// LastKey is the last key or common prefix, and so the StartAfter of the next page.
	LastKey string
	// HasMarker means that an unfinished marker is among the items or common prefixes.
	HasMarker bool
}

// addItem adds an item, or the common prefix of its key, and reports whether the page takes more.
// Keys must have the query's prefix and arrive in order.
func (p *Page[T]) addItem(query ListQuery, key string, item T) bool {
	index := strings.Index(key[len(query.Prefix):], query.Delimiter)
	isGrouped := query.Delimiter != "" && index >= 0
	if isGrouped {
		if key = key[:len(query.Prefix)+index+len(query.Delimiter)]; key <= max(query.StartAfter, p.LastKey) {
			return true
		}
	}
	switch {
	case len(p.Items)+len(p.CommonPrefixes) == query.Limit:
		p.IsTruncated = query.Limit > 0
		return false
	case isGrouped:
		p.CommonPrefixes = append(p.CommonPrefixes, key)
	default:
		p.Items = append(p.Items, item)
	}
	p.LastKey = key
	return true
}

// ObjectSummary is what a listing shows of an object.
type ObjectSummary struct {
	Key, ETag string
	Size      int64
	ModTime   time.Time
}

// ListObjects returns a page of a bucket. The catalog's order is that of S3, so this is one range scan.
// If entries move between two catalog pages, as in a publication, the page ends with the first.
func (s Store) ListObjects(ctx context.Context, bucket string, query ListQuery) (Page[ObjectSummary], error) {
	page, err := s.listPage(ctx, bucket, query, true)
	if !errors.Is(err, client.ErrConflict) {
		return page, err
	} else if page.IsTruncated = true; page.LastKey != "" {
		return page, nil
	}
	return s.listPage(ctx, bucket, query, false)
}

func (s Store) listPage(ctx context.Context, bucket string, query ListQuery, failsOnMove bool) (page Page[ObjectSummary], err error) {
	directory := Name{bucket, query.Prefix[:strings.LastIndexByte(query.Prefix, '/')+1]}.getPath()
	if exnode.ValidatePath(directory) != nil {
		return page, s.CheckBucket(ctx, bucket)
	}
	options := client.ListOptions{
		Recursive: query.Delimiter != "/", IncludeRoot: true, IncludeMarkers: !s.Partial, PageSize: query.Limit + extraCatalogEntries,
		StartAfter: Name{bucket, max(query.StartAfter, findKeyBefore(query.Prefix))}.getSortKey(), FailOnMove: failsOnMove,
	}
	for entry, err := range s.listEntries(ctx, bucket, directory, query, options) {
		if errors.Is(err, client.ErrNotFound) || entry.Path == directory && entry.Type != exnode.TypeDirectory {
			return page, cmp.Or(s.CheckBucket(ctx, bucket), s.checkNotThroughSymlink(ctx, directory, s.resolveDirectory))
		} else if err != nil {
			return page, err
		}
		key := getKey(entry.File)
		// A page that left out a private directory would make "sync --delete" remove its copies.
		if options.Recursive && entry.Unreadable && entry.Type == exnode.TypeDirectory && strings.HasPrefix(key, query.Prefix) {
			return page, s3error.AccessDenied.Errorf("the directory %q belongs to %s and cannot be listed; use a prefix that excludes it", entry.Path, entry.Owner)
		}
		if key < query.Prefix || key <= query.StartAfter {
			continue
		}
		if !strings.HasPrefix(key, query.Prefix) {
			break
		}
		isCommonPrefix := !options.Recursive && entry.Type == exnode.TypeDirectory && entry.Path != directory
		if entry, err = s.maskIfLost(ctx, entry); err != nil {
			return page, err
		}
		summary := ObjectSummary{Key: key, ETag: getETag(entry.File), Size: entry.Size, ModTime: clampTime(entry.GetArrivalTime())}
		if (isCommonPrefix || isObject(entry.File)) && !page.addItem(query, key, summary) {
			break
		}
		page.HasMarker = page.HasMarker || entry.IsUnfinishedMarker()
	}
	return page, nil
}

// resolveDirectory returns remotePath itself unless its symlinks lead to a directory.
func (s Store) resolveDirectory(ctx context.Context, remotePath string) (string, error) {
	entry, err := s.Client.Lookup(ctx, remotePath, client.LookupOptions{FollowLast: true})
	if entry.Type != exnode.TypeDirectory {
		return remotePath, err
	}
	return entry.Path, nil
}

// listEntries lists directory, with the entries that only the gateway adds.
func (s Store) listEntries(ctx context.Context, bucket, directory string, query ListQuery, options client.ListOptions) iter.Seq2[client.Entry, error] {
	findPassedSymlinks := sync.OnceValues(func() ([]client.Entry, error) {
		return s.findPassedSymlinks(ctx, directory, Name{bucket, max(query.StartAfter, query.Prefix)}.getSortKey())
	})
	go func() { _, _ = findPassedSymlinks() }() // beside the first request of the listing
	entries := replaceSymlinks(s.Client.List(ctx, directory, options), findPassedSymlinks)
	if query.LacksMarker && !s.Partial {
		entries = insertMarker(entries, directory, func() (client.Entry, error) {
			return s.findPassedMarker(ctx, directory, Name{bucket, query.Prefix}.getSortKey(), options)
		})
	}
	return entries
}

// findKeyBefore returns a string that sorts before a non-empty key, with no valid UTF-8 between the two.
func findKeyBefore(key string) string {
	if key == "" {
		return ""
	}
	head, last := key[:len(key)-1], key[len(key)-1]
	if last == 0 {
		return head
	}
	return head + string([]byte{last - 1, 0xff})
}

// insertMarker inserts the result of findMarker, unless that is zero, into entries, a listing that begins with an unfinished root.
func insertMarker(
	entries iter.Seq2[client.Entry, error], root string, findMarker func() (client.Entry, error),
) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		var marker client.Entry
		for entry, err := range entries {
			if err == nil && entry.Path == root && len(entry.Tree.Unfinished) > 0 {
				marker, err = findMarker()
			} else if err == nil && marker.Path != "" && getKey(entry.File) > getKey(marker.File) {
				if !yield(marker, nil) {
					return
				}
				marker = client.Entry{}
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
		if marker.Path != "" {
			yield(marker, nil)
		}
	}
}

// findPassedMarker returns a marker that has prefix and sorts before options.StartAfter, although its directory
// contains that. Its name sorts just after the child that was listed last. The result is zero if there is none.
func (s Store) findPassedMarker(ctx context.Context, root, prefix string, options client.ListOptions) (client.Entry, error) {
	rest, isBelow := strings.CutPrefix(options.StartAfter, root+"/")
	for directory := root; isBelow; isBelow = isBelow && options.Recursive {
		var child string
		child, rest, isBelow = strings.Cut(rest, "/")
		name := child + exnode.UnfinishedMarkerName
		if isBelow {
			name = child + "0" + exnode.UnfinishedMarkerName // "0" follows "/"
		}
		if passedPath := directory + "/" + exnode.UnfinishedMarkerName; passedPath <= options.StartAfter && strings.HasPrefix(passedPath, prefix) {
			if marker, found, err := s.Client.StatMarker(ctx, passedPath); found || err != nil {
				marker.Path = directory + "/" + name
				return marker, err
			}
		}
		directory += "/" + child
	}
	return client.Entry{}, nil
}
