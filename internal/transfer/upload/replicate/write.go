package replicate

import (
	"errors"
	"io"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
)

// maxWriteFailures is how many ranges of one hop are sent again. Each pooled connection can fail once.
const maxWriteFailures = 64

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
		for h.isReadable && h.ctx.Err() == nil && len(h.unsent) > 0 && s.mayStartStream(h.target.Depot) &&
			h.writeCount < s.flow.GetMaxStreamsPerExtent(h.target.Depot) {
			next := byteRange{h.unsent[0].start, min(h.unsent[0].start+unit, h.unsent[0].end)}
			if h.unsent[0].start = next.end; next.end == h.unsent[0].end {
				h.unsent = h.unsent[1:]
			}
			h.writeCount++
			stream := s.startStream(h, next.end-next.start)
			h.writes.Go(func() { s.writeRange(h, next, stream) })
		}
	}
}

func (s *Scheduler) writeRange(h *hop, written byteRange, stream stream) {
	extent, length := h.extents[0], written.end-written.start
	var result outcome
	body := &bodyReader{input: io.NewSectionReader(extent.Data, extent.Offset+written.start, length), length: length, outcome: &result}
	err := s.config.Depots.Write(h.ctx, depotclient.WriteRequest{
		Target: h.target.Depot, Key: h.replicas[0].Key.WriteKey(), Offset: written.start, Length: length, Body: body,
		OnProgress: func(sentBytes int64) { stream.Advance(sentBytes) },
	})
	if stream.Finish(err == nil); err == nil {
		result.readBytes = length
	}
	s.update(func() {
		s.finishStream(h)
		h.writeCount, h.writtenBytes = h.writeCount-1, h.writtenBytes+result.readBytes
		switch {
		case result.dataErr != nil:
			s.failJob(extent.job, result.dataErr)
		case errors.Is(err, depotclient.ErrCorrupt):
			s.failJob(extent.job, ErrDataChanged)
		case err == nil || h.ctx.Err() != nil:
		case errors.Is(err, depotclient.ErrUnreachable) && h.writeFailureCount < maxWriteFailures:
			h.unsent, h.writeFailureCount = append(h.unsent, written), h.writeFailureCount+1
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
