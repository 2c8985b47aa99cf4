package diskqueue

import (
	"cmp"
	"slices"
	"strings"
)

const (
	// seekCost is the cost of reaching a range, where a byte costs 1. It is 10 ms of a hard disk.
	seekCost = 2 << 20
	// turnBytes takes a hard disk eight times as long as the seek before it.
	turnBytes = 16 << 20
	// maxGapBytes is the longest gap between two ranges that is read with them.
	maxGapBytes = 256 << 10
	// maxTailBytes is the longest end of a range that stays with the part before it. It covers an extent's block hashes.
	maxTailBytes = 64 << 10
)

// Range is Length bytes of a file from Offset.
type Range struct {
	Path           string
	Offset, Length int64
}

func countBytes(ranges []Range) (byteCount int64) {
	for _, part := range ranges {
		byteCount += part.Length
	}
	return byteCount
}

func computeCost(ranges []Range) int64 { return countBytes(ranges) + int64(len(ranges))*seekCost }

// cut returns the first headBytes of r, or all of it if it has at most maxTailBytes more.
func (r Range) cut(headBytes int64) (head, rest Range) {
	if r.Length <= headBytes+maxTailBytes {
		return r, Range{}
	}
	return Range{r.Path, r.Offset, headBytes}, Range{r.Path, r.Offset + headBytes, r.Length - headBytes}
}

// planTurns divides ranges into turns that cost about as much as one range of turnBytes.
func planTurns(ranges []Range) (turns [][]Range) {
	for _, rest := range ranges {
		for rest.Length > 0 {
			var part Range
			part, rest = rest.cut(turnBytes)
			if last := len(turns) - 1; last >= 0 && computeCost(turns[last])+part.Length <= turnBytes {
				turns[last] = append(turns[last], part)
			} else {
				turns = append(turns, []Range{part})
			}
		}
	}
	return turns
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
