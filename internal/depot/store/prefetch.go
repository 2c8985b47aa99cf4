package store

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

// segmentWindowBytes is the aligned part of a segment that a slow disk reads once two of its allocations are requested together.
// Neighbours were stored together, so the reader of a tree is about to request the others.
const segmentWindowBytes = 4 << 20

// Range is Length bytes of an allocation from Offset, and with WithHashes its block hashes.
type Range struct {
	ID             exnode.AllocationID
	Offset, Length int64
	WithHashes     bool
}

// Prefetch waits until ranges can be read without the disk. It skips what is not stored, and leaves I/O errors to the reads.
// It fails only if the context of the Requester ends.
func (r *Reader) Prefetch(ranges ...Range) error {
	s, isSlow := r.store, r.store.directory.queue.IsSlow()
	fileRanges := make([]diskqueue.Range, 0, len(ranges))
	var previous entry
	var path string
	for _, requested := range ranges {
		found, err := s.getStoredEntry(requested.ID)
		if err != nil || requested.Offset+requested.Length > int64(found.length) {
			continue
		}
		start, length := int64(found.offset), int64(found.length)
		if found.kind != inSegment || previous.kind != inSegment || found.number != previous.number {
			path = s.directory.getDataPath(&found)
		} else if isSlow && found.id != previous.id && found.offset/segmentWindowBytes == previous.offset/segmentWindowBytes {
			windowStart := start - start%segmentWindowBytes
			windowLength := min(segmentWindowBytes, s.getSegmentSize(found.number)-windowStart)
			fileRanges = append(fileRanges, diskqueue.Range{Path: path, Offset: windowStart, Length: windowLength})
		}
		previous = found
		fileRanges = append(fileRanges, diskqueue.Range{Path: path, Offset: start + requested.Offset, Length: requested.Length})
		if requested.WithHashes {
			fileRanges = append(fileRanges, diskqueue.Range{Path: path, Offset: start + length, Length: found.getStoredSize() - length})
		}
	}
	if r.skippedRanges = nil; !isSlow {
		r.skippedRanges = fileRanges
	}
	return s.prefetchRanges(r.Requester, fileRanges...)
}

// prefetchSkipped makes reads that began on a fast disk join the queue once it is slow. They would otherwise keep it seeking.
func (r *Reader) prefetchSkipped() {
	if r.skippedRanges != nil && r.store.directory.queue.IsSlow() {
		_ = r.store.prefetchRanges(r.Requester, r.skippedRanges...) // the caller notices the end of its context
		r.skippedRanges = nil
	}
}

func (s *Store) getSegmentSize(number uint32) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.segments.byNumber[number]; found != nil {
		return found.size
	}
	return 0
}

func (s *Store) prefetchRanges(requester diskqueue.Requester, ranges ...diskqueue.Range) error {
	requester.OnStep = s.watchRead
	return s.directory.queue.Prefetch(requester, ranges...)
}
