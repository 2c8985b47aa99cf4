package store

import (
	"cmp"
	"slices"

	"github.com/suvela/depotfs/internal/depot/chunk"
)

const (
	// maxSmallLength is the longest allocation that goes into a segment.
	maxSmallLength = chunk.Size
	// A segment takes no further batch from fullSegmentSize, or from a lower size on a small disk; see computeFullSegmentSize.
	minFullSegmentSize, fullSegmentSize = 1 << 20, 32 << 20
	// minCompactionGain is the least garbage that is worth rewriting a segment for.
	minCompactionGain = 64 << 10
	// On a disk that is short of space, a segment is rewritten for this part of garbage. Admission counts every freed byte as free.
	shortDiskGainDivisor = 32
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

// hasGarbage reports whether the segment is rewritten if the disk is short of space.
func (s *segment) hasGarbage() bool {
	return !s.hasWriter && s.liveBytes > 0 && s.size-s.liveBytes >= max(s.size/shortDiskGainDivisor, minCompactionGain)
}

// computeFullSegmentSize lets the copy of a segment fit into the part of the disk's reserve that compaction may use.
func computeFullSegmentSize(diskReserveBytes int64) int64 {
	return min(max(int64(float64(diskReserveBytes)*(1-compactionReserveFraction))/2, minFullSegmentSize), fullSegmentSize)
}

// segmentTable accounts for the space in segments. It does no I/O and no locking.
//
// A segment has one writer at a time. Writers that shared a file would contend
// for its inode lock, and each one's fsync would wait for the others' pages.
type segmentTable struct {
	byNumber   map[uint32]*segment
	appendable []uint32 // segments that have room and no writer
	lastNumber uint32
	fullSize   int64
	// garbageBytes is the result of the last countGarbage.
	garbageBytes int64
}

func newSegmentTable() segmentTable {
	return segmentTable{byNumber: make(map[uint32]*segment), fullSize: fullSegmentSize}
}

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
	if isSynced && size > 0 && size < t.fullSize {
		t.appendable = append(t.appendable, number)
	}
	return released.liveBytes == 0 || released.hasGarbage()
}

func (t *segmentTable) seal(number uint32) {
	t.appendable = slices.DeleteFunc(t.appendable, func(candidate uint32) bool { return candidate == number })
}

// removeEmpty forgets the segments that nothing refers to, and returns their numbers and total size.
func (t *segmentTable) removeEmpty() (numbers []uint32, byteCount int64) {
	for number, candidate := range t.byNumber {
		if !candidate.hasWriter && candidate.liveBytes == 0 {
			t.seal(number)
			delete(t.byNumber, number)
			numbers, byteCount = append(numbers, number), byteCount+candidate.size
		}
	}
	return numbers, byteCount
}

// sumFreedBytes returns the bytes of all segments that the index does not refer to.
func (t *segmentTable) sumFreedBytes() (byteCount int64) {
	for _, candidate := range t.byNumber {
		byteCount += max(0, candidate.size-candidate.liveBytes)
	}
	return byteCount
}

// countGarbage sums the garbage of the segments that satisfy hasGarbage.
func (t *segmentTable) countGarbage() {
	t.garbageBytes = 0
	for _, candidate := range t.byNumber {
		if candidate.hasGarbage() {
			t.garbageBytes += candidate.size - candidate.liveBytes
		}
	}
}

// sealSparse selects the sparsest segments whose live bytes fill about one segment and fit into usableBytes, and ends appends to them.
func (t *segmentTable) sealSparse(isDiskShort bool, usableBytes int64) map[uint32]bool {
	var numbers []uint32
	for number, candidate := range t.byNumber {
		if candidate.isSparse() || isDiskShort && candidate.hasGarbage() {
			numbers = append(numbers, number)
		}
	}
	getLiveShare := func(number uint32) float64 {
		return float64(t.byNumber[number].liveBytes) / float64(t.byNumber[number].size)
	}
	slices.SortFunc(numbers, func(a, b uint32) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	isSelected := make(map[uint32]bool)
	var liveBytes int64
	for _, number := range numbers {
		if candidate := t.byNumber[number]; liveBytes < fullSegmentSize && liveBytes+candidate.liveBytes <= usableBytes {
			t.seal(number)
			isSelected[number] = true
			liveBytes += candidate.liveBytes
		}
	}
	return isSelected
}
