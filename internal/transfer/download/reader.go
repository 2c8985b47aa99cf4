package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

// Reader reads one content of a file, whatever later happens to its path. It is safe for concurrent use.
type Reader struct {
	engine  *Engine
	file    exnode.File
	extents *extentIndex
	cache   *segmentCache
	// segmentSize is about one request: fewer bytes when extents are tiny.
	segmentSize int64
	// heldBytes is what the Reader's segments have charged to Engine.buffers.
	heldBytes atomic.Int64
}

// NewReader returns a Reader, which the caller must close. Its read-ahead runs until then, or until ctx ends.
func (e *Engine) NewReader(ctx context.Context, entry listing.Entry) (*Reader, error) {
	if entry.Type != exnode.TypeFile {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%q is a %s, not a file", entry.Path, entry.Type))
	}
	meanExtentSize := entry.Size / max(entry.ExtentCount, 1)
	r := &Reader{
		engine: e, file: entry.File, extents: newExtentIndex(e.catalog, entry),
		segmentSize: min(alignUp(max(meanExtentSize, 1)*fetch.MaxRequestRanges), fetch.MaxRequestBytes),
	}
	r.cache = newSegmentCache(ctx, r)
	return r, nil
}

// Close stops read-ahead and releases its memory.
func (r *Reader) Close() { r.cache.close() }

// ReadAt has the contract of [io.ReaderAt]. It fetches only the blocks that
// overlap the range, until consecutive calls show that read-ahead would pay.
func (r *Reader) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	length, err := r.clampRange(offset, int64(len(buffer)))
	if err != nil {
		return 0, err
	}
	if length > maxCachedReadSegments*r.segmentSize {
		writer := sliceWriter(buffer)
		_, err = r.copyInOrder(ctx, &writer, offset, offset+length)
	} else if length > 0 {
		err = r.cache.readAt(ctx, buffer[:length], offset)
	}
	switch {
	case err != nil:
		return 0, err
	case length < int64(len(buffer)):
		return int(length), io.EOF
	default:
		return int(length), nil
	}
}

// clampRange shortens a range to the end of the file.
func (r *Reader) clampRange(offset, length int64) (int64, error) {
	if offset < 0 || length < 0 {
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("offset %d and length %d must not be negative", offset, length))
	}
	return max(0, min(length, r.file.Size-offset)), nil
}

// fetchRanges reads into buffer, which is at most segmentSize long, and returns the outcome for each extent.
func (r *Reader) fetchRanges(ctx context.Context, buffer []byte, offset int64) ([]*fetch.Range, error) {
	var ranges []*fetch.Range
	for len(buffer) > 0 {
		extent, err := r.extents.findExtent(ctx, offset)
		if err != nil {
			return nil, err
		}
		length := min(int64(len(buffer)), extent.End()-offset)
		ranges = append(ranges, &fetch.Range{Content: r.file.Content, Extent: extent, Offset: offset, Buffer: buffer[:length]})
		buffer, offset = buffer[length:], offset+length
	}
	if err := r.engine.readerFetches.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	r.engine.fetcher.Fetch(ctx, ranges)
	r.engine.readerFetches.Release(1)
	for _, fetched := range ranges {
		if fetched.WasRefreshed {
			r.extents.invalidatePages(fetched.Offset)
		}
	}
	return ranges, nil
}

// collectMissing adds the range's extent to missing if it is, and returns any other error.
func (r *Reader) collectMissing(missing missingSet, fetched *fetch.Range) error {
	if errors.Is(fetched.Err, fetch.ErrMissing) {
		missing[newMissingExtent(r.file.Path, fetched.Extent)] = fetched.Err
	} else if fetched.Err != nil {
		return fmt.Errorf("%q: %w", r.file.Path, fetched.Err)
	}
	return nil
}

func alignDown(offset int64) int64 { return offset - offset%exnode.BlockSize }
func alignUp(offset int64) int64   { return alignDown(offset + exnode.BlockSize - 1) }

// sliceWriter fills a slice that is known to be long enough.
type sliceWriter []byte

func (w *sliceWriter) Write(data []byte) (int, error) {
	length := copy(*w, data)
	*w = (*w)[length:]
	return length, nil
}
