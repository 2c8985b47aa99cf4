package replicate

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

const (
	// maxWriteFailures is how many ranges of one hop are sent again. Each pooled connection can fail once.
	maxWriteFailures = 64
	// A hop has at most orderedStreams in its first orderedTime, so that its blocks arrive about in order. So it has while
	// paths have queues and other extents wait.
	orderedStreams, orderedTime = 6, time.Second
	// A write is late after lateWriteFactor times the hop's usual time, and at least minLateWriteTime. That doubles for each of a hop.
	lateWriteFactor, minLateWriteTime = 3, time.Second
)

// rangeWrite is a request in progress for a range of a hop.
type rangeWrite struct {
	byteRange
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
}

// startHashing fixes the digest of the one extent of b, so that depots can verify each range. It requires s.mutex.
func (s *Scheduler) startHashing(b *batch) {
	extent := b.extents[0]
	b.isHashing = true
	s.goroutines.Go(func() {
		hashes, err := computeHashes(io.NewSectionReader(getPreview(extent.Data), extent.Offset, extent.Length))
		s.update(func() {
			if b.isHashing = false; err == nil {
				extent.hashes, err = hashes, extent.setDigest(hashes.Digest())
			}
			if err != nil {
				s.failJob(extent.job, err)
			}
		})
	})
}

func computeHashes(data *io.SectionReader) (hashes exnode.BlockHashes, err error) {
	input := chunk.NewReader(data)
	defer input.Release()
	for remaining := data.Size(); remaining > 0; {
		blocks, err := input.ReadBlocks(remaining)
		if err != nil {
			return nil, wire.RejectEOF(err)
		}
		hashes, remaining = hashes.AppendBlocks(blocks), remaining-int64(len(blocks))
	}
	return hashes, nil
}

// startWrites gives the free streams the next ranges of b. It requires s.mutex.
func (s *Scheduler) startWrites(b *batch, unit int64) {
	for _, h := range b.hops {
		if !h.isReadable || len(h.unsent) == 0 {
			continue
		}
		streamLimit, length := s.flow.GetMaxStreamsPerExtent(h.target.Depot), unit
		if streamLimit > orderedStreams {
			length = min(unit, wire.ChooseRangeLength(b.byteCount))
			if time.Since(h.startedAt) < orderedTime || len(s.queue) > 0 && !s.flow.HasClearPaths() {
				streamLimit = orderedStreams
			}
		}
		for h.ctx.Err() == nil && len(h.unsent) > 0 && s.mayStartStream(h.target.Depot) && len(h.writing) < streamLimit {
			next := &rangeWrite{byteRange: byteRange{h.unsent[0].start, min(h.unsent[0].start+length, h.unsent[0].end)}, startedAt: time.Now()}
			if h.unsent[0].start = next.end; next.end == h.unsent[0].end {
				h.unsent = h.unsent[1:]
			}
			next.ctx, next.cancel = context.WithCancel(h.ctx)
			h.writing = append(h.writing, next)
			stream := s.startStream(h, next.end-next.start)
			h.writes.Go(func() { s.writeRange(h, next, stream) })
		}
	}
}

// cancelLateWrites ends the writes that take far longer than the others of their hop, so that other connections repeat them.
// After a few losses in a row, TCP leaves a connection idle for seconds. It requires s.mutex.
func (s *Scheduler) cancelLateWrites(now time.Time) {
	for _, b := range s.batches {
		for _, h := range b.hops {
			maxTime := wait.ComputeBackoff(max(lateWriteFactor*h.writeTime, minLateWriteTime), h.lateWriteCount, maxLateTime)
			for _, running := range h.writing {
				if h.writeTime > 0 && running.ctx.Err() == nil && min(now.Sub(running.startedAt), now.Sub(h.queuedAt)) > maxTime {
					running.cancel()
					h.lateWriteCount++
					break
				}
			}
		}
	}
}

func (s *Scheduler) writeRange(h *hop, written *rangeWrite, stream stream) {
	defer written.cancel()
	extent, length := h.extents[0], written.end-written.start
	var result outcome
	body := &bodyReader{input: io.NewSectionReader(extent.Data, extent.Offset+written.start, length), length: length, outcome: &result, hop: h}
	err := s.config.Depots.Write(written.ctx, depotclient.WriteRequest{
		Target: h.target.Depot, Key: h.replicas[0].Key.WriteKey(), Offset: written.start, Length: length, Body: body,
		OnProgress: func(sentBytes int64) { stream.Advance(sentBytes) },
	})
	if stream.Finish(err == nil); err == nil {
		result.readBytes = length
	}
	s.update(func() {
		s.finishStream(h)
		h.writing = slices.DeleteFunc(h.writing, func(other *rangeWrite) bool { return other == written })
		h.writtenBytes += result.readBytes
		switch {
		case result.dataErr != nil:
			s.failJob(extent.job, result.dataErr)
		case errors.Is(err, depotclient.ErrCorrupt):
			s.failJob(extent.job, ErrDataChanged)
		case err == nil:
			h.writeTime = statistics.UpdateMovingAverage(h.writeTime, time.Since(written.startedAt))
		case h.ctx.Err() != nil, errors.Is(err, depotclient.ErrAbsent): // an earlier write of the range may have completed the fill
		case written.ctx.Err() != nil:
			h.unsent = slices.Insert(h.unsent, 0, written.byteRange)
		case errors.Is(err, depotclient.ErrUnreachable) && h.writeFailureCount < maxWriteFailures:
			h.unsent, h.writeFailureCount = slices.Insert(h.unsent, 0, written.byteRange), h.writeFailureCount+1
		default:
			h.writeErr = err
			h.cancel()
		}
	})
}

// waitForWrites ends the writes of a hop whose fill has ended. After a success their replies are on
// the way, and cancelling them would close warm connections.
func (s *Scheduler) waitForWrites(h *hop, hasSucceeded bool) {
	s.mutex.Lock()
	h.isReadable = false
	s.mutex.Unlock()
	var gracePeriod time.Duration
	if hasSucceeded {
		gracePeriod = link.BaseStallTimeout
	}
	defer time.AfterFunc(gracePeriod, h.cancel).Stop()
	h.writes.Wait()
}
