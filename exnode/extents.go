package exnode

import (
	"cmp"
	"fmt"
	"iter"
	"sort"
	"strings"
)

// ExNode is a file and its extents.
type ExNode struct {
	File
	// Extents yields the extents in offset order; an error ends the sequence.
	// It may be iterated more than once, and concurrently.
	Extents iter.Seq2[Extent, error]
}

// CheckedExtents is Extents, with an error unless they cover the file exactly.
func (n ExNode) CheckedExtents() iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		var offset int64
		for extent, err := range n.Extents {
			if err == nil {
				err = validateExtent(extent, offset, n.Size)
			}
			if !yield(extent, err) || err != nil {
				return
			}
			offset = extent.End()
		}
		if offset != n.Size {
			yield(Extent{}, fmt.Errorf("extents end at offset %d, expected the file size %d", offset, n.Size))
		}
	}
}

func validateExtent(extent Extent, expectedOffset, fileSize int64) error {
	if extent.Offset != expectedOffset {
		return fmt.Errorf("extent has offset %d, expected %d", extent.Offset, expectedOffset)
	}
	if maxLength := min(MaxExtentSize, fileSize-extent.Offset); extent.Length < 1 || extent.Length > maxLength {
		return fmt.Errorf("extent at offset %d has length %d, expected 1 to %d", extent.Offset, extent.Length, maxLength)
	}
	return nil
}

// FindExtent returns the extent that contains offset. extents must be in offset order.
func FindExtent(extents []Extent, offset int64) (Extent, bool) {
	index := sort.Search(len(extents), func(index int) bool { return extents[index].End() > offset })
	if index == len(extents) || extents[index].Offset > offset {
		return Extent{}, false
	}
	return extents[index], true
}

// IterateExtents returns extents as the Extents of an [ExNode].
func IterateExtents(extents []Extent) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		for _, extent := range extents {
			if !yield(extent, nil) {
				return
			}
		}
	}
}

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
