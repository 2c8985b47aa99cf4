package store

import (
	"slices"

	"github.com/suvela/depotfs/internal/depot/chunk"
)

const (
	// maxSmallLength is the longest allocation that goes into a segment.
	maxSmallLength = chunk.Size
	// fullSegmentSize is the size from which a segment takes no further batch.
	fullSegmentSize = 32 << 20
	// minCompactionGain is the least garbage that is worth rewriting a segment for.
	minCompactionGain = 64 << 10
)

type segment struct {
	size      int64
	liveBytes int64 // bytes that the index refers to
	hasWriter bool
}

// isSparse bounds the segments' disk use at twice their live bytes, and the
// bytes that compaction copies at the number that were freed.
func (s *segment) isSparse() bool {
	return !s.hasWriter && s.liveBytes > 0 && s.size-s.liveBytes >= max(s.liveBytes, minCompactionGain)
}

// segmentTable accounts for the space in segments. It does no I/O and no locking.
//
// A segment has one writer at a time. Writers that shared a file would contend
// for its inode lock, and each one's fsync would wait for the others' pages.
type segmentTable struct {
	byNumber   map[uint32]*segment
	appendable []uint32 // segments that have room and no writer
	lastNumber uint32
}

func newSegmentTable() segmentTable { return segmentTable{byNumber: make(map[uint32]*segment)} }

func (t *segmentTable) getOrCreate(number uint32) *segment {
	found := t.byNumber[number]
	if found == nil {
		found = &segment{}
		t.byNumber[number], t.lastNumber = found, max(t.lastNumber, number)
	}
	return found
}

// acquire gives a writer the right to append to a segment, from offset size.
func (t *segmentTable) acquire() (number uint32, size int64) {
	number = t.lastNumber + 1
	if last := len(t.appendable) - 1; last >= 0 {
		number, t.appendable = t.appendable[last], t.appendable[:last]
	}
	acquired := t.getOrCreate(number)
	acquired.hasWriter = true
	return number, acquired.size
}

// release ends a write, and reports whether the segment has space to reclaim.
// Only a segment whose name and content are synced is appended to again. An empty
// one is not, because a writer at offset zero creates the file.
func (t *segmentTable) release(number uint32, size int64, isSynced bool) (isReclaimable bool) {
	released := t.byNumber[number]
	released.size, released.hasWriter = size, false
	if isSynced && size > 0 && size < fullSegmentSize {
		t.appendable = append(t.appendable, number)
	}
	return released.liveBytes == 0 || released.isSparse()
}

func (t *segmentTable) seal(number uint32) {
	t.appendable = slices.DeleteFunc(t.appendable, func(candidate uint32) bool { return candidate == number })
}

// removeEmpty forgets the segments that nothing refers to, and returns their numbers.
func (t *segmentTable) removeEmpty() (numbers []uint32) {
	for number, candidate := range t.byNumber {
		if !candidate.hasWriter && candidate.liveBytes == 0 {
			t.seal(number)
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
		if candidate.isSparse() && liveBytes < fullSegmentSize {
			t.seal(number)
			isSelected[number] = true
			liveBytes += candidate.liveBytes
		}
	}
	return isSelected
}
