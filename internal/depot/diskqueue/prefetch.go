package diskqueue

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// maxGapBytes is the longest gap between two ranges that is read with them.
const maxGapBytes = 256 << 10

// Range is Length bytes of a file from Offset.
type Range struct {
	Path           string
	Offset, Length int64
}

// Prefetch waits until the page cache has ranges, and takes no turn for those that it has already. It reorders
// ranges, and leaves I/O errors to the caller's reads. It fails only if the requester's context ends.
func (q *Queue) Prefetch(requester Requester, ranges ...Range) error {
	defer q.reportWait(requester)()
	var missing []Range
	for _, merged := range mergeRanges(ranges) {
		if file := q.openIfUncached(merged); file != nil {
			_ = file.Close()
			missing = append(missing, merged)
		}
	}
	return q.runRequest(requester, false, missing, q.prefetchTurn)
}

func mergeRanges(ranges []Range) (merged []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Or(strings.Compare(a.Path, b.Path), cmp.Compare(a.Offset, b.Offset)) })
	for _, next := range ranges {
		last := len(merged) - 1
		if last >= 0 && merged[last].Path == next.Path && next.Offset <= merged[last].Offset+merged[last].Length+maxGapBytes {
			merged[last].Length = max(merged[last].Length, next.Offset+next.Length-merged[last].Offset)
		} else if next.Length > 0 {
			merged = append(merged, next)
		}
	}
	return merged
}

// openIfUncached returns nil if the range is cached, or its file cannot be opened.
func (q *Queue) openIfUncached(checked Range) disk.File {
	file, err := q.fileSystem.OpenFile(checked.Path, os.O_RDONLY)
	if err != nil {
		return nil
	} else if file.IsCached(checked.Offset, checked.Length) {
		_ = file.Close()
		return nil
	}
	return file
}

// prefetchTurn starts all ranges before it waits for one, so that the disk can order them.
func (q *Queue) prefetchTurn(planned turn) (started turn, _ error) {
	var waits []func()
	for _, part := range planned {
		if file := q.openIfUncached(part); file != nil { // another request may have read it meanwhile
			defer file.Close()
			waits, started = append(waits, file.StartPrefetch(part.Offset, part.Length)), append(started, part)
		}
	}
	for _, wait := range waits {
		wait()
	}
	return started, nil
}
