// Package listing reads exNodes from the catalog's paged RPCs as sequences.
package listing

import (
	"context"
	"iter"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// Entry is a file and those of its extents that arrived with it.
type Entry struct {
	exnode.File
	// FirstExtents is a prefix of a saved file's extents. It is empty unless extents were requested.
	FirstExtents []exnode.Extent
	// RangeExtents are consecutive extents that overlap the byte range that was requested, if any.
	RangeExtents []exnode.Extent
	// LinkRevision and RelativeLinkRevision are as in [pb.File]. They are zero in a brief listing.
	LinkRevision, RelativeLinkRevision exnode.Version
	// LastRemoval is as in [pb.Tree].
	LastRemoval exnode.Version

	arrivalTimeUnixNanos, accessChangeTimeUnixNanos, nameChangeTimeUnixNanos int64
}

// GetArrivalTime returns when the entry was last saved at its path or moved there, by a
// manager's clock. If that was before catalog format 4, it returns ModTime instead.
func (e Entry) GetArrivalTime() time.Time { return e.decodeTime(e.arrivalTimeUnixNanos) }

// GetChangeTime returns the later of [Entry.GetArrivalTime] and the time of the last chmod or chown.
func (e Entry) GetChangeTime() time.Time {
	return e.decodeTime(max(e.arrivalTimeUnixNanos, e.accessChangeTimeUnixNanos))
}

// GetEffectiveModTime returns ModTime, except for a directory whose children were last changed by anything
// but an upload of that directory. It then returns the time of that change, by a manager's clock.
func (e Entry) GetEffectiveModTime() time.Time { return e.decodeTime(e.nameChangeTimeUnixNanos) }

// decodeTime returns ModTime if unixNanos is zero.
func (e Entry) decodeTime(unixNanos int64) time.Time {
	if unixNanos == 0 {
		return e.ModTime
	}
	return time.Unix(0, unixNanos)
}

// Options selects what List returns.
type Options struct {
	Recursive bool
	// IncludeExtents fetches each file's first extents with the listing, which saves a request per file.
	IncludeExtents bool
	// SkipLeaseWait lets the leases of those extents be unknown, so that no unresponsive depot delays the listing.
	SkipLeaseWait bool
	// Brief makes a listing faster. Regular files then have no Version, Policy, ExtentCount or extents.
	Brief bool
	// IncludeRoot also yields a listed directory itself, first.
	IncludeRoot bool
	// IncludeMarkers selects the view of a reader in place; see [exnode.File.IsPlaceholder].
	IncludeMarkers bool
	// StartAfter skips entries up to this sort key: a path, followed by "/" for a directory.
	StartAfter string
	// PageSize limits the entries per request. Zero selects the manager's maximum.
	PageSize int
	// Prefetch starts with a short page, and has the manager stream the rest. It is for a caller that reads to the end.
	Prefetch bool
	// FailOnMove ends the listing with a conflict if an entry was moved between two pages, and so may have been missed.
	FailOnMove bool
	// Include and Exclude are the patterns of package pattern. The manager omits what they do not select, except
	// directories that may hold something selected. A caller must still filter, because this is only an optimization.
	Include, Exclude []string
	// PatternRoots are the spellings of the root, besides its path, that a pattern may start with.
	PatternRoots []string
	// ExtentsSizeLimit, if set, restricts IncludeExtents to files of at most this size.
	ExtentsSizeLimit int64
	// ResolveSymlinks lists what the symlinks in the path lead to, under the path that was requested. If they lead to
	// nothing, a last component that is a symlink is listed itself.
	ResolveSymlinks bool
	// RequiresTarget makes such a symlink NotFound instead.
	RequiresTarget bool
	// OnRoot, if set, gets the root under its resolved path, before any entry is yielded.
	OnRoot func(Entry)
	// OnUnfinished, if set, gets each directory that has been yielded, and is unfinished when a later page lists more of it. It requires FailOnMove.
	OnUnfinished func(directory exnode.File)
}

// Reader reads exNodes. Its methods take canonical paths and return Connect errors.
type Reader struct {
	Files pbconnect.FileServiceClient
	// SkipLeaseWait saves a round trip by letting the leases of a file that was just saved be unknown.
	SkipLeaseWait bool
	// InPlace makes Stat return placeholders, as [Options.IncludeMarkers] does for List.
	InPlace bool
	// OmitReplicas leaves the extents from StatPaths only their ranges and digests.
	OmitReplicas bool
}

// Stat returns the entry at path.
func (r Reader) Stat(ctx context.Context, path string, includeExtents bool) (Entry, error) {
	sentAt := time.Now()
	response, err := r.Files.Stat(ctx, &pb.StatRequest{
		Path: []byte(path), IncludeExtents: includeExtents, SkipLeaseWait: r.SkipLeaseWait, InPlace: r.InPlace,
	})
	if err != nil {
		return Entry{}, err
	}
	return DecodeEntry(response.GetFile(), pbconv.NewDepotTable(response.GetDepots()), sentAt)
}

// List yields the entries of the directory at path in sort key order, or the
// entry at path if that is not a directory. An error ends the sequence.
func (r Reader) List(ctx context.Context, path string, options Options) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if options.ResolveSymlinks {
			r.listThroughSymlinks(ctx, path, options, yield)
		} else if err := r.listEntries(ctx, path, options, yield); err != nil {
			yield(Entry{}, err)
		}
	}
}

func (r Reader) listEntries(ctx context.Context, path string, options Options, yield func(Entry, error) bool) error {
	request := &pb.ListRequest{
		Path: []byte(path), Recursive: options.Recursive, IncludeExtents: options.IncludeExtents, Brief: options.Brief,
		StartAfter: []byte(options.StartAfter), Limit: uint32(options.PageSize), SkipLeaseWait: r.SkipLeaseWait || options.SkipLeaseWait,
		InPlace: options.IncludeMarkers, ExtentsSizeLimit: options.ExtentsSizeLimit,
	}
	options.SetPatterns(request)
	isFirst := true
	for page, err := range r.ReadPages(ctx, request, options) {
		if err != nil {
			return err
		} else if isFirst && options.OnRoot != nil {
			root := page.GetRoot()
			options.OnRoot(Entry{
				File: pbconv.DecodeFile(root), LinkRevision: exnode.Version(root.GetLinkRevision()), LastRemoval: exnode.Version(root.GetTree().GetLastRemoval()),
			})
		}
		for _, directory := range page.GetUnfinishedAncestors() {
			if options.OnUnfinished != nil {
				options.OnUnfinished(pbconv.DecodeFile(directory))
			}
		}
		depots := pbconv.NewDepotTable(page.GetDepots())
		for _, file := range page.ListFiles(isFirst && (options.IncludeRoot || !isDirectoryPage(page.ListResponse))) {
			if entry, err := DecodeEntry(file, depots, page.SentAt); err != nil || !yield(entry, nil) {
				return err
			}
		}
		isFirst = false
	}
	return nil
}

// Extents yields every extent of a saved file in offset order. An error ends
// the sequence; it is NotFound if the file was replaced or removed meanwhile.
func (r Reader) Extents(ctx context.Context, entry Entry) iter.Seq2[exnode.Extent, error] {
	return r.ExtentsFrom(ctx, entry, 0)
}

// ExtentsFrom is Extents, starting at the extent that contains startOffset.
func (r Reader) ExtentsFrom(ctx context.Context, entry Entry, startOffset int64) iter.Seq2[exnode.Extent, error] {
	if startOffset > 0 {
		entry.FirstExtents = nil
	}
	return func(yield func(exnode.Extent, error) bool) {
		if err := CheckContent(entry.File); err != nil && entry.Type == exnode.TypeFile {
			yield(exnode.Extent{}, err)
			return
		}
		page, offset := ExtentPage{Extents: entry.FirstExtents, More: entry.Type == exnode.TypeFile}, max(0, startOffset)
		for {
			for _, extent := range page.Extents {
				if !yield(extent, nil) {
					return
				}
				offset = extent.End()
			}
			if !page.More || offset >= entry.Size {
				return
			}
			var err error
			if page, err = r.ReadExtentPage(ctx, entry.Content, offset, 0); err != nil {
				yield(exnode.Extent{}, err)
				return
			}
		}
	}
}

// ExtentPage is consecutive extents of one content.
type ExtentPage struct {
	Extents []exnode.Extent
	More    bool
}

// ReadExtentPage returns up to limit extents, starting at the first that ends
// after offset. A limit of zero selects the manager's maximum.
func (r Reader) ReadExtentPage(ctx context.Context, content exnode.ContentID, offset int64, limit int) (ExtentPage, error) {
	return r.readExtentPage(ctx, &pb.ListExtentsRequest{ContentId: uint64(content), Offset: offset, Limit: uint32(limit)})
}

// ReadRemovedExtentPage is ReadExtentPage for a content that may be in the trash. known is any of its extents.
func (r Reader) ReadRemovedExtentPage(
	ctx context.Context, content exnode.ContentID, known exnode.Extent, offset int64,
) (ExtentPage, error) {
	return r.readExtentPage(ctx, &pb.ListExtentsRequest{
		ContentId: uint64(content), Offset: offset, KnownOffset: known.Offset, KnownDigest: known.Digest[:],
	})
}

func (r Reader) readExtentPage(ctx context.Context, request *pb.ListExtentsRequest) (ExtentPage, error) {
	sentAt := time.Now()
	request.SkipLeaseWait = r.SkipLeaseWait
	response, err := r.Files.ListExtents(ctx, request)
	if err != nil {
		return ExtentPage{}, err
	}
	extents, err := decodeExtents(response.GetExtents(), pbconv.NewDepotTable(response.GetDepots()), sentAt)
	return ExtentPage{Extents: extents, More: response.GetMore()}, err
}

// DecodeEntry converts a file from the response to a request that was sent at sentAt.
func DecodeEntry(file *pb.File, depots pbconv.DepotTable, sentAt time.Time) (Entry, error) {
	extents, err := decodeExtents(file.GetExtents(), depots, sentAt)
	return Entry{
		File: pbconv.DecodeFile(file), LinkRevision: exnode.Version(file.GetLinkRevision()), FirstExtents: extents,
		RelativeLinkRevision: exnode.Version(file.GetRelativeLinkRevision()), LastRemoval: exnode.Version(file.GetTree().GetLastRemoval()),
		accessChangeTimeUnixNanos: file.GetAccessChangeTimeUnixNanos(),
		arrivalTimeUnixNanos:      file.GetArrivalTimeUnixNanos(), nameChangeTimeUnixNanos: file.GetTree().GetNameChangeTimeUnixNanos(),
	}, err
}

// decodeExtents ages each lease from sentAt, so that none is overstated.
func decodeExtents(messages []*pb.Extent, depots pbconv.DepotTable, sentAt time.Time) ([]exnode.Extent, error) {
	extents, err := depots.DecodeExtents(messages)
	age := time.Since(sentAt)
	for _, extent := range extents {
		for index := range extent.Replicas {
			replica := &extent.Replicas[index]
			replica.LeaseRemaining = max(0, replica.LeaseRemaining-age)
		}
	}
	return extents, err
}

// SetPatterns copies the patterns of o and their roots to request. Like names, they need not be valid UTF-8.
func (o Options) SetPatterns(request *pb.ListRequest) {
	encode := pbconv.ConvertStrings[[]byte, string]
	request.Include, request.Exclude, request.PatternRoots = encode(o.Include), encode(o.Exclude), encode(o.PatternRoots)
}
