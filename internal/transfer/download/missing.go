package download

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/fetch"
)

// missingSet names each missing extent once, however many of its ranges fail. Its zero value is empty, and it is safe for concurrent use.
type missingSet struct {
	causes    sync.Map     // an error for each exnode.MissingExtent
	byteCount atomic.Int64 // the total length of those
}

func (s *missingSet) addExtents(cause error, extents ...exnode.MissingExtent) {
	for _, extent := range extents {
		if _, isKnown := s.causes.Swap(extent, cause); !isKnown {
			s.byteCount.Add(extent.Length)
		}
	}
}

// addFailure adds the extent of a fetched range if that is missing, and returns any other error.
func (s *missingSet) addFailure(remotePath string, fetched *fetch.Range) error {
	if errors.Is(fetched.Err, fetch.ErrMissing) {
		s.addExtents(fetched.Err, exnode.MissingExtent{Path: remotePath, Offset: fetched.Extent.Offset, Length: fetched.Extent.Length})
	} else if fetched.Err != nil {
		return fmt.Errorf("%q: %w", remotePath, fetched.Err)
	}
	return nil
}

func (s *missingSet) hasExtent(remotePath string, extent exnode.Extent) bool {
	_, isMissing := s.causes.Load(exnode.MissingExtent{Path: remotePath, Offset: extent.Offset, Length: extent.Length})
	return isMissing
}

// toError returns nil for an empty set.
func (s *missingSet) toError() error {
	if s.byteCount.Load() == 0 {
		return nil
	}
	var extents []exnode.MissingExtent
	for extent := range s.causes.Range {
		extents = append(extents, extent.(exnode.MissingExtent))
	}
	slices.SortFunc(extents, exnode.MissingExtent.Compare)
	cause, _ := s.causes.Load(extents[0])
	return &exnode.MissingExtentsError{Extents: extents, Cause: cause.(error)}
}

const (
	// maxMissingBytes is how much of a file may be missing before each further extent is probed.
	maxMissingBytes = 1 << 30
	// maxConcurrentProbes lets the probes of one file share requests.
	maxConcurrentProbes = 256
)

// probeExtent reads the last block, which shows whether extent is absent or has a false length. Only otherwise does it queue the other blocks.
func (j *fileJob) probeExtent(extent exnode.Extent) {
	lastBlockOffset, finished := extent.Offset+(extent.Length-1)/exnode.BlockSize*exnode.BlockSize, make(chan struct{})
	j.transfer.batcher.addSection(j.newPiece(extent, lastBlockOffset, extent.End(), func(fetched *fetch.Range) {
		j.finishPiece(fetched)
		close(finished)
	}))
	<-finished
	j.queuePrefix(extent, lastBlockOffset)
}

// findLaterMissing extends known with the extents up to end that cannot be read. After searchTime
// it tries only the first block of each. The error says so if the search was not complete.
func (r *Reader) findLaterMissing(ctx context.Context, known *exnode.MissingExtentsError, end int64, searchTime time.Duration) error {
	var missing missingSet
	var isIncomplete atomic.Bool
	missing.addExtents(known.Cause, known.Extents...)
	recordProbe := func(probe *fetch.Range) {
		if missing.addFailure(r.entry.Path, probe) != nil {
			isIncomplete.Store(true)
		}
	}
	startedAt, last := time.Now(), known.Extents[len(known.Extents)-1]
	probes, extents := startBatcher(ctx, r.cache.engine), r.getExtentIndex()
	for offset := last.Offset + last.Length; offset < end; {
		extent, err := extents.findExtent(ctx, offset)
		if err != nil {
			isIncomplete.Store(true)
			break
		}
		probeEnd := min(end, extent.End())
		if time.Since(startedAt) > searchTime {
			probeEnd = offset + 1
			isIncomplete.Store(true)
		}
		for ; offset < probeEnd && !missing.hasExtent(r.entry.Path, extent); offset += fetch.MaxRequestBytes {
			probes.addSection(&piece{
				Range: fetch.Range{Content: r.entry.Content, Extent: extent, Offset: offset}, length: min(fetch.MaxRequestBytes, probeEnd-offset), onFinish: recordProbe,
			})
		}
		offset = extent.End()
	}
	if probes.stop(); isIncomplete.Load() {
		return fmt.Errorf("%w; not all later extents were checked", missing.toError())
	}
	return missing.toError()
}
