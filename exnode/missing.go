package exnode

import (
	"cmp"
	"fmt"
	"strings"
)

// MissingExtent is a byte range of a file that no replica could supply.
type MissingExtent struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
}

// Compare orders extents by path, and then by offset.
func (e MissingExtent) Compare(other MissingExtent) int {
	return cmp.Or(cmp.Compare(e.Path, other.Path), cmp.Compare(e.Offset, other.Offset))
}

// MissingExtentsError names the extents that could not be read.
type MissingExtentsError struct {
	// Extents is sorted by path and offset.
	Extents []MissingExtent
	// Cause, if set, says what became of the replicas of the first extent.
	Cause error
}

// Error has one line for each run of adjacent extents.
func (e *MissingExtentsError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "missing extents: %d", len(e.Extents))
	if e.Cause != nil {
		fmt.Fprintf(&text, "; the first has %v", e.Cause)
	}
	for _, run := range mergeAdjacent(e.Extents) {
		fmt.Fprintf(&text, "\n  %q offset %d length %d", run.Path, run.Offset, run.Length)
	}
	return text.String()
}

func mergeAdjacent(extents []MissingExtent) (runs []MissingExtent) {
	for _, extent := range extents {
		if last := len(runs) - 1; last >= 0 && runs[last].Path == extent.Path && runs[last].Offset+runs[last].Length == extent.Offset {
			runs[last].Length += extent.Length
		} else {
			runs = append(runs, extent)
		}
	}
	return runs
}
