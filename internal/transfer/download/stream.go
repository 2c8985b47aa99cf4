package download

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

const (
	// minPipelineDepth is how many segments a stream may hold, however short, when others have taken the memory.
	minPipelineDepth = 2
	// A segment is written only once it is whole, so a long stream starts with short ones (journal/s3-gateway.md).
	firstSegmentSize    = 256 << 10
	segmentGrowthFactor = 4
)

// limitSegmentEnd returns the furthest end of the segment at next, in a stream from offset to end.
// Ending at a multiple of segmentBytes keeps a segment within one extent, and so within one request.
func limitSegmentEnd(offset, next, end, segmentBytes int64) int64 {
	if end-offset <= fetch.MaxRequestBytes {
		return end
	}
	return min(end, next-next%segmentBytes+segmentBytes, offset+max(firstSegmentSize, segmentGrowthFactor*(next-offset)))
}

// WriteRange writes length bytes from offset to output, in order, stopping at
// the end of the file. If an extent is missing, it writes everything before
// it, and the error also names the later extents that have no replica.
func (r *Reader) WriteRange(ctx context.Context, output io.Writer, offset, length int64) (int64, error) {
	length, err := r.clampRange(offset, length)
	if err != nil {
		return 0, err
	}
	ctx = fetch.StartOperation(ctx)
	written, err := r.copyInOrder(ctx, output, offset, offset+length)
	if known, ok := errors.AsType[*exnode.MissingExtentsError](err); ok {
		err = r.findLaterMissing(ctx, known, offset+length)
	}
	return written, err
}

func (r *Reader) copyInOrder(ctx context.Context, output io.Writer, offset, end int64) (written int64, err error) {
	var pipeline []*segment
	defer func() { releaseSegments(pipeline) }()
	var window streamWindow
	for next, waitStart := offset, time.Now(); offset+written < end; {
		limit, raised := r.engine.flow.WatchLimit()
		windowBytes, segmentBytes := window.getLimits(r.engine.flow.GetRoundTrip())
		for next < min(end, offset+written+windowBytes) && len(pipeline) < limit {
			segment := r.startSegment(ctx, next, limitSegmentEnd(offset, next, end, segmentBytes), len(pipeline) >= minPipelineDepth)
			if segment == nil {
				break
			}
			pipeline, next = append(pipeline, segment), segment.end
		}
		select {
		case <-raised:
			continue
		case <-pipeline[0].done:
		case <-ctx.Done():
		}
		data, err := pipeline[0].waitForBytes(ctx, offset, end)
		writeStart := time.Now()
		if len(data) > 0 {
			length, writeErr := output.Write(data)
			written, err = written+int64(length), cmp.Or(writeErr, err)
		}
		if err != nil {
			return written, err
		}
		window.recordSegment(len(data), writeStart.Sub(waitStart), time.Since(writeStart))
		pipeline[0].release()
		pipeline, waitStart = pipeline[1:], time.Now()
	}
	return written, nil
}

// findLaterMissing extends known with the extents up to end whose first block
// cannot be read. Any other error only ends the search early.
func (r *Reader) findLaterMissing(ctx context.Context, known *exnode.MissingExtentsError, end int64) error {
	missing := missingSet{}
	var offset int64
	for _, extent := range known.Extents {
		missing[extent], offset = known.Cause, extent.Offset+extent.Length
	}
	var mutex sync.Mutex
	probes := startBatcher(ctx, r.engine)
	for offset < end {
		extent, err := r.extents.findExtent(ctx, offset)
		if err != nil {
			break
		}
		probes.addPiece(&piece{Range: fetch.Range{Content: r.file.Content, Extent: extent, Offset: offset}, length: 1, onFinish: func(probe *fetch.Range) {
			mutex.Lock()
			defer mutex.Unlock()
			_ = r.collectMissing(missing, probe) // only missing extents are of interest
		}})
		offset = extent.End()
	}
	probes.stop()
	return missing.toError()
}
