package exnode

import (
	"fmt"
	"iter"
	"sort"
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
