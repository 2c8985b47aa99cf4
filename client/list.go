package client

import (
	"context"
	"errors"
	"iter"
	"path"
	"strings"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// maxNamedOmissions bounds the error of a listing that meets many private directories.
const maxNamedOmissions = 10

// Entry embeds an [exnode.File], and has those of its extents that were requested with it: FirstExtents is
// a prefix of them, and RangeExtents are the consecutive ones that overlap a requested byte range.
type Entry = listing.Entry

// ListOptions selects what [Client.List] returns.
type ListOptions struct {
	Recursive bool
	// IncludeExtents fetches each file's first extents with the listing, which saves a request per file.
	IncludeExtents bool
	// SkipLeaseWait lets the leases of those extents be unknown, so that no unresponsive depot delays the listing.
	SkipLeaseWait bool
	// Brief makes a listing faster. Regular files then have no Version, Policy, ExtentCount or extents.
	Brief bool
	// IncludeRoot also yields a listed directory itself, first.
	IncludeRoot bool
	// IncludeMarkers lists a placeholder for whatever is unfinished; see [exnode.File.IsPlaceholder]. Each
	// unfinished directory then has one named [exnode.UnfinishedMarkerName], which hides any entry of that name.
	IncludeMarkers bool
	// StartAfter skips entries up to this sort key: a path, followed by "/" for a directory.
	StartAfter string
	// PageSize limits the entries per request. Zero selects the manager's maximum.
	PageSize int
	// Prefetch starts with a short page, and has the manager stream the rest. It is for a caller that reads to the end.
	Prefetch bool
	// FailOnMove ends the listing with a conflict if an entry was moved between two pages, and so may have been missed.
	FailOnMove bool
	// ResolveSymlinks lists what the symlinks in the path lead to, under the path that was requested.
	ResolveSymlinks bool
}

func (o ListOptions) toInternal() listing.Options {
	return listing.Options{
		Recursive: o.Recursive, IncludeExtents: o.IncludeExtents, SkipLeaseWait: o.SkipLeaseWait, Brief: o.Brief, IncludeRoot: o.IncludeRoot,
		IncludeMarkers: o.IncludeMarkers, StartAfter: o.StartAfter, PageSize: o.PageSize, Prefetch: o.Prefetch, FailOnMove: o.FailOnMove, ResolveSymlinks: o.ResolveSymlinks,
	}
}

// Stat returns the entry at remotePath, without extents.
func (c *Client) Stat(ctx context.Context, remotePath string) (Entry, error) {
	return statPath(ctx, c.entries, remotePath, 0, 0)
}

// StatInPlace is [Client.Stat] for the entries that [ListOptions.IncludeMarkers] lists, so its result can be a placeholder.
func (c *Client) StatInPlace(ctx context.Context, remotePath string) (Entry, error) {
	return statPath(ctx, c.entriesInPlace, remotePath, 0, 0)
}

// StatMarker returns the entry at remotePath if that is an unfinished marker, which [Client.Stat] does not find.
// It sends no request unless [exnode.HasMarkerName] is true.
func (c *Client) StatMarker(ctx context.Context, remotePath string) (marker Entry, found bool, err error) {
	if exnode.HasMarkerName(remotePath) {
		if marker, err = c.StatInPlace(ctx, remotePath); errors.Is(err, ErrNotFound) {
			err = nil
		}
	}
	return marker, marker.IsUnfinishedMarker(), err
}

// ResolvePath returns the canonical path that remotePath stands for once every symlink in it is followed. The result need not exist.
func (c *Client) ResolvePath(ctx context.Context, remotePath string) (string, error) {
	return c.resolvePath(ctx, remotePath, true)
}

// ResolveParent is [Client.ResolvePath], but does not follow the last component.
func (c *Client) ResolveParent(ctx context.Context, remotePath string) (string, error) {
	return c.resolvePath(ctx, remotePath, false)
}

func (c *Client) resolvePath(ctx context.Context, remotePath string, followsLast bool) (string, error) {
	if _, err := cleanPath(remotePath); err != nil {
		return "", err
	}
	resolved, err := listing.Reader{Files: c.files}.ResolvePath(ctx, remotePath, followsLast)
	return resolved, classifyError(err)
}

// StatRange is Stat, but includes the extents of length bytes at offset, or the first extents if length
// is not positive. After [Client.OpenEntry], a read of them needs no further request to a manager.
func (c *Client) StatRange(ctx context.Context, remotePath string, offset, length int64) (Entry, error) {
	return statPath(ctx, c.exNodes, remotePath, offset, length)
}

// StatRangeInPlace is [Client.StatInPlace] with the extents of [Client.StatRange].
func (c *Client) StatRangeInPlace(ctx context.Context, remotePath string, offset, length int64) (Entry, error) {
	return statPath(ctx, c.exNodesInPlace, remotePath, offset, length)
}

// LookupOptions selects what [Client.Lookup] returns.
type LookupOptions struct {
	// FollowLast also follows a symlink in the last component, as stat(2) does and lstat(2) does not.
	FollowLast bool
	// IncludeMarkers is as in [ListOptions].
	IncludeMarkers bool
	// IncludeExtents adds the extents that [Client.StatRange] returns for Offset and Length.
	IncludeExtents bool
	Offset, Length int64
}

// Lookup returns the entry that the symlinks in remotePath lead to. An existing path without symlinks takes one request.
func (c *Client) Lookup(ctx context.Context, remotePath string, options LookupOptions) (Entry, error) {
	batcher := c.entries
	switch {
	case options.IncludeExtents && options.IncludeMarkers:
		batcher = c.exNodesInPlace
	case options.IncludeExtents:
		batcher = c.exNodes
	case options.IncludeMarkers:
		batcher = c.entriesInPlace
	}
	entry, err := statPath(ctx, batcher, remotePath, options.Offset, options.Length)
	mayHaveSymlink := errors.Is(err, ErrNotFound) || options.FollowLast && entry.Type == exnode.TypeSymlink || strings.Contains(remotePath, "/..")
	if !mayHaveSymlink {
		return entry, err
	}
	switch resolved, resolveErr := c.resolvePath(ctx, remotePath, options.FollowLast); {
	case resolveErr != nil:
		return Entry{}, resolveErr
	case resolved == path.Clean(remotePath):
		return entry, err
	default:
		return statPath(ctx, batcher, resolved, options.Offset, options.Length)
	}
}

func statPath(ctx context.Context, batcher *listing.StatBatcher, remotePath string, offset, length int64) (Entry, error) {
	remotePath, err := cleanPath(remotePath)
	if err != nil {
		return Entry{}, err
	}
	entry, err := batcher.StatRange(ctx, remotePath, offset, length)
	return entry, classifyError(err)
}

// List yields the entries of a directory, or the entry at remotePath if that is
// not a directory. Paths are in byte order, with a directory sorted as if it
// ended in "/". An error ends the sequence. If a recursive listing meets a directory that the
// caller may not list, it yields all the rest and then ends with [ErrPermission].
func (c *Client) List(ctx context.Context, remotePath string, options ListOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		root, err := cleanPath(remotePath)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		var omissions []error
		for entry, err := range (listing.Reader{Files: c.files}).List(ctx, root, options.toInternal()) {
			if !yield(entry, classifyError(err)) || err != nil {
				return
			}
			if options.Recursive && entry.Unreadable && entry.Type == exnode.TypeDirectory && len(omissions) < maxNamedOmissions {
				omissions = append(omissions, listing.NewUnreadableError(entry.File))
			}
		}
		if len(omissions) > 0 {
			yield(Entry{}, classifyError(errors.Join(omissions...)))
		}
	}
}

// Extents yields every extent of a file in offset order. An error ends the
// sequence; it is [ErrNotFound] if the file was replaced or removed meanwhile.
func (c *Client) Extents(ctx context.Context, entry Entry) iter.Seq2[exnode.Extent, error] {
	return c.ExtentsFrom(ctx, entry, 0)
}

// ExtentsFrom is [Client.Extents], starting at the extent that contains offset.
func (c *Client) ExtentsFrom(ctx context.Context, entry Entry, offset int64) iter.Seq2[exnode.Extent, error] {
	return classifyErrors(listing.Reader{Files: c.files}.ExtentsFrom(ctx, entry, offset))
}

func classifyErrors[T any](sequence iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		sequence(func(value T, err error) bool { return yield(value, classifyError(err)) })
	}
}

// walkTree calls walk with the canonical path that remotePath resolves to. Every operation that reads a tree
// in pages goes through it or through FailOnMove, so that none succeeds on a part of the tree.
func walkTree[Result any](ctx context.Context, c *Client, remotePath string, walk func(root string) (Result, error)) (result Result, err error) {
	root, err := c.ResolvePath(ctx, remotePath)
	if err != nil {
		return result, err
	}
	err = listing.Reader{Files: c.files}.GuardWalk(ctx, root, func() (err error) {
		result, err = walk(root)
		return err
	})
	return result, classifyError(err)
}

// ResolveDestination is [Client.ResolvePath], or without followsLast [Client.ResolveParent], for a path at which the caller is
// going to save. It fails with [ErrPermission] at another user's symlink where the caller had a private directory.
func (c *Client) ResolveDestination(ctx context.Context, remotePath string, followsLast bool) (string, error) {
	if _, err := cleanPath(remotePath); err != nil {
		return "", err
	}
	resolved, err := listing.Reader{Files: c.files}.ResolveDestination(ctx, remotePath, followsLast)
	return resolved, classifyError(err)
}
