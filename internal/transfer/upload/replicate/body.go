package replicate

import (
	"bufio"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// bodyReader reads one extent and records the result in an outcome.
type bodyReader struct {
	input   io.Reader
	length  int64
	outcome *outcome
	hop     *hop
	// padsOnError supplies zeros after an error, so that one unreadable file does not abort the
	// request that it shares with others. Its allocations are freed, never registered.
	padsOnError bool
}

// newBodyReaders returns one reader per extent of h. They must be read whole and in order, because
// adjacent extents share one buffered input: a tiny extent then costs no system call.
func newBodyReaders(h *hop, outcomes []outcome) []bodyReader {
	extents := h.extents
	readers := make([]bodyReader, 0, len(extents))
	for len(readers) < len(extents) {
		run := takeAdjacent(extents[len(readers):])
		first, last := run[0], run[len(run)-1]
		runLength := last.Offset + last.Length - first.Offset
		var input io.Reader = io.NewSectionReader(first.Data, first.Offset, runLength)
		if len(run) > 1 {
			input = bufio.NewReaderSize(input, int(min(runLength, exnode.BlockSize)))
		}
		for _, extent := range run {
			readers = append(readers, bodyReader{
				input: input, length: extent.Length, outcome: &outcomes[len(readers)], hop: h, padsOnError: len(extents) > 1,
			})
		}
	}
	return readers
}

// takeAdjacent returns the longest prefix of extents that is one byte range of one Data.
func takeAdjacent(extents []*Extent) []*Extent {
	for index, next := range extents[1:] {
		if previous := extents[index]; next.Offset != previous.Offset+previous.Length || next.job != previous.job || next.Data != previous.Data {
			return extents[:index+1]
		}
	}
	return extents
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	remaining := r.length - r.outcome.readBytes
	if remaining == 0 {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), remaining)]
	if r.outcome.dataErr == nil {
		r.hop.activeReadCount.Add(1)
		_, err := io.ReadFull(r.input, buffer)
		if r.hop.activeReadCount.Add(-1); err != nil {
			r.outcome.dataErr = wire.RejectEOF(err)
		}
	}
	if r.outcome.dataErr != nil {
		if !r.padsOnError {
			return 0, r.outcome.dataErr
		}
		clear(buffer)
	}
	r.outcome.readBytes += int64(len(buffer))
	return len(buffer), nil
}
