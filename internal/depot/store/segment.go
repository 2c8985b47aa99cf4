package store

import "github.com/suvela/depotfs/internal/depot/chunk"

const (
	// maxSmallLength is the longest allocation that goes into a segment.
	maxSmallLength = chunk.Size
	// A segment is a sixteenth of the capacity, within these limits.
	minSegmentSize = 1 << 20
	maxSegmentSize = 64 << 20
	// minCompactionGain is the least garbage that is worth rewriting a segment for.
	minCompactionGain = 64 << 10
)

type segment struct {
	size      int64 // bytes handed out to writers
	liveBytes int64 // bytes that the index refers to
	pinCount  int   // writes that the index may yet refer to
}

// isSparse bounds the segments' disk use at twice their live bytes, and the
// bytes that compaction copies at the number that were freed.
func (s *segment) isSparse() bool {
	return s.pinCount == 0 && s.liveBytes > 0 && s.size-s.liveBytes >= max(s.liveBytes, minCompactionGain)
}

// segmentTable accounts for the space in segments. It does no I/O and no locking.
type segmentTable struct {
	byNumber   map[uint32]*segment
	targetSize int64
	lastNumber uint32
	active     uint32 // the segment that takes appends, if it is in byNumber
}

func newSegmentTable(capacity int64) segmentTable {
	return segmentTable{byNumber: make(map[uint32]*segment), targetSize: min(max(capacity/16, minSegmentSize), maxSegmentSize)}
}

func (t *segmentTable) getOrCreate(number uint32) *segment {
	found := t.byNumber[number]
	if found == nil {
		found = &segment{}
		t.byNumber[number], t.lastNumber = found, max(t.lastNumber, number)
	}
	return found
}

// reserve hands out size bytes and pins their segment. isNew reports that no
// earlier write to it is known to be complete, so its name may not be durable.
func (t *segmentTable) reserve(size int64) (start location, isNew bool) {
	if current := t.byNumber[t.active]; current == nil || current.size >= t.targetSize {
		t.active = t.lastNumber + 1
	}
	current := t.getOrCreate(t.active)
	start = location{kind: inSegment, number: t.active, offset: uint32(current.size)}
	current.size += size
	current.pinCount++
	return start, current.liveBytes == 0
}

// unpin reports whether the segment now has space to reclaim.
func (t *segmentTable) unpin(number uint32) (isReclaimable bool) {
	pinned := t.byNumber[number]
	pinned.pinCount--
	return pinned.liveBytes == 0 || pinned.isSparse()
}

// removeEmpty forgets the segments that nothing refers to, and returns their numbers.
func (t *segmentTable) removeEmpty() (numbers []uint32) {
	for number, candidate := range t.byNumber {
		if candidate.pinCount == 0 && candidate.liveBytes == 0 {
			delete(t.byNumber, number)
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// sealSparse selects sparse segments whose live bytes fill about one segment, and ends appends to them.
func (t *segmentTable) sealSparse() map[uint32]bool {
	isSelected := make(map[uint32]bool)
	var liveBytes int64
	for number, candidate := range t.byNumber {
		if candidate.isSparse() && liveBytes < t.targetSize {
			isSelected[number] = true
			liveBytes += candidate.liveBytes
		}
	}
	if isSelected[t.active] {
		t.active = 0
	}
	return isSelected
}
