package download

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/fetch"
)

// segment is a range of a file that is fetched into memory in the background.
type segment struct {
	reader      *Reader
	offset, end int64
	// isOptional means that no read was waiting for the segment when it started.
	isOptional bool
	references atomic.Int32
	cancel     context.CancelFunc

	done   chan struct{} // closed once the fields below are final
	buffer []byte
	failed []*fetch.Range
	err    error // applies to the whole segment
}

// startSegment starts fetching up to segmentSize bytes, and returns the segment with
// one reference. If isOptional, it returns nil when the Reader has its share of the memory.
func (r *Reader) startSegment(ctx context.Context, offset, maxEnd int64, isOptional bool) *segment {
	length := r.fitSegmentLength(min(r.segmentSize, maxEnd-offset), isOptional)
	if length == 0 {
		return nil
	}
	r.heldBytes.Add(getBufferCapacity(length))
	r.engine.buffers.Charge(getBufferCapacity(length))
	s := &segment{reader: r, offset: offset, end: offset + length, isOptional: isOptional, done: make(chan struct{})}
	s.references.Store(1)
	ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.done)
		s.buffer = acquireBuffer(length)
		s.failed, s.err = r.fetchRanges(ctx, s.buffer, offset)
		s.failed = slices.DeleteFunc(s.failed, func(fetched *fetch.Range) bool { return fetched.Err == nil })
	}()
	return s
}

// fitSegmentLength shortens a segment to the memory that the Reader may still take. A required one keeps a block at
// least. An optional one is dropped once the Reader holds a whole segment, so that its requests stay large.
func (r *Reader) fitSegmentLength(length int64, isOptional bool) int64 {
	heldBytes := r.heldBytes.Load()
	switch allowance := r.engine.buffers.GetAllowance(heldBytes); {
	case getBufferCapacity(length) <= allowance:
		return length
	case isOptional && (allowance < exnode.BlockSize || heldBytes >= r.segmentSize):
		return 0
	default:
		return min(length, units.RoundDownToPowerOfTwo(max(allowance, exnode.BlockSize)))
	}
}

// waitForBytes returns the segment's part of [offset, end). A failure elsewhere
// in the segment does not matter. With an error, it returns the verified prefix.
func (s *segment) waitForBytes(ctx context.Context, offset, end int64) ([]byte, error) {
	select {
	case <-s.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.err != nil {
		return nil, s.err
	}
	offset, end = max(offset, s.offset), min(end, s.end)
	verifiedEnd, missing := end, missingSet{}
	var err error
	for _, failed := range s.failed {
		if failed.Offset < end && offset < failed.Offset+int64(len(failed.Buffer)) {
			verifiedEnd = min(verifiedEnd, max(offset, failed.Offset))
			err = cmp.Or(err, s.reader.collectMissing(missing, failed))
		}
	}
	return s.buffer[offset-s.offset : verifiedEnd-s.offset], cmp.Or(err, missing.toError())
}

func (s *segment) retain() { s.references.Add(1) }

// release drops one reference, and never blocks.
func (s *segment) release() {
	if s.references.Add(-1) > 0 {
		return
	}
	s.cancel()
	s.reader.heldBytes.Add(-getBufferCapacity(s.end - s.offset))
	s.reader.engine.buffers.Release(getBufferCapacity(s.end - s.offset))
	select {
	case <-s.done:
		releaseBuffer(s.buffer)
	default: // the fetch may still write to the buffer, so it is left to the garbage collector
	}
}

func releaseSegments(segments []*segment) {
	for _, segment := range segments {
		segment.release()
	}
}
