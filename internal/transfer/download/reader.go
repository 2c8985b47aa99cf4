package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// Reader reads one content of a file, whatever later happens to its path, through the Engine's
// read cache. It holds no resources, and is safe for concurrent use.
type Reader struct {
	cache *readCache
	entry listing.Entry
}

// NewReader returns a Reader. The cache keeps the entry's extents for a while, for any Reader of that content.
func (e *Engine) NewReader(entry listing.Entry) (*Reader, error) {
	if entry.Type != exnode.TypeFile {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%q is a %s, not a file", entry.Path, entry.Type))
	}
	r := &Reader{cache: e.reads, entry: entry}
	if len(entry.FirstExtents)+len(entry.RangeExtents) > 0 {
		r.getExtentIndex().addPages(entry.FirstExtents, entry.RangeExtents)
	}
	return r, nil
}

func (r *Reader) getExtentIndex() *extentIndex {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	return r.cache.useFile(&r.entry).extents
}

// IsCached reports whether one segment of the cache holds, or is about to hold, the whole file.
func (r *Reader) IsCached() bool {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	file := r.cache.files[getContentKey(&r.entry)]
	return file != nil && len(file.segments) == 1 && file.segments[0].getLength() == file.size
}

// ReadAt has the contract of [io.ReaderAt].
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (length int, _ error) {
	err := r.readRange(fetch.StartOperation(ctx), offset, int64(len(buffer)), func(data []byte) error {
		length += copy(buffer[length:], data)
		return nil
	})
	if err == nil && length < len(buffer) {
		err = io.EOF
	}
	return length, err
}

// WriteRange writes length bytes from offset to output, in order, stopping at
// the end of the file. If an extent is missing, it writes everything before
// it, and the error also names the later extents that have no replica.
func (r *Reader) WriteRange(ctx context.Context, output io.Writer, offset, length int64) (written int64, _ error) {
	ctx = fetch.StartOperation(ctx)
	err := r.readRange(ctx, offset, length, func(data []byte) error {
		byteCount, err := output.Write(data)
		written += int64(byteCount)
		return err
	})
	if known, ok := errors.AsType[*exnode.MissingExtentsError](err); ok {
		err = r.findLaterMissing(ctx, known, offset+min(length, r.entry.Size-offset))
	}
	return written, err
}

// readRange stops at the end of the file.
func (r *Reader) readRange(ctx context.Context, offset, length int64, deliver func([]byte) error) error {
	if offset < 0 || length < 0 {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("offset %d and length %d must not be negative", offset, length))
	}
	read := rangeRead{ctx: ctx, cache: r.cache, entry: &r.entry, start: offset, end: offset + min(length, r.entry.Size-offset)}
	return read.run(deliver)
}

// findLaterMissing extends known with the extents up to end whose first block cannot be read,
// or under [WithExactMissingExtents] any block. Any other error only ends the search early.
func (r *Reader) findLaterMissing(ctx context.Context, known *exnode.MissingExtentsError, end int64) error {
	missing, extents := missingSet{}, r.getExtentIndex()
	var offset int64
	for _, extent := range known.Extents {
		missing[extent], offset = known.Cause, extent.Offset+extent.Length
	}
	var mutex sync.Mutex
	isExact := ctx.Value(exactMissingExtentsKey{}) != nil
	recordProbe := func(probe *fetch.Range) {
		mutex.Lock()
		defer mutex.Unlock()
		_ = collectMissing(missing, r.entry.Path, probe) // only missing extents are of interest
	}
	isMissing := func(extent exnode.Extent) bool {
		mutex.Lock()
		defer mutex.Unlock()
		return missing[newMissingExtent(r.entry.Path, extent)] != nil
	}
	probes := startBatcher(ctx, r.cache.engine)
	for offset < end {
		extent, err := extents.findExtent(ctx, offset)
		if err != nil {
			break
		}
		probeEnd := offset + 1
		if isExact {
			probeEnd = min(end, extent.End())
		}
		for ; offset < probeEnd && !isMissing(extent); offset += fetch.MaxRequestBytes {
			probes.addPiece(&piece{
				Range: fetch.Range{Content: r.entry.Content, Extent: extent, Offset: offset}, length: min(fetch.MaxRequestBytes, probeEnd-offset), onFinish: recordProbe,
			})
		}
		offset = extent.End()
	}
	probes.stop()
	return missing.toError()
}
