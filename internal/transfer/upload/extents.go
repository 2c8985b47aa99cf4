package upload

import (
	"fmt"
	"io"
	"iter"
	"math"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

const (
	// The extent size is the geometric mean of the file's size and extentScale: 16 MiB for 256 MiB, and the maximum from
	// 4 GiB on. Larger extents take fewer rows in the catalog, and smaller ones reach followers sooner.
	extentScale = 1 << 20
	// maxExtentCount bounds the rows of a file, unless its extents have the maximum size.
	maxExtentCount = 16 << 10
	// Below minAutomaticExtentSize, the round trips and fsyncs of each extent cost throughput.
	minAutomaticExtentSize = 4 << 20
	// minExtentsPerDepot keeps extents small enough to fill the last free space of depots.
	minExtentsPerDepot = 16

	minNotableExtentCount = 4096
	// catalogBytesPerExtent is the size of the rows of an extent with three replicas.
	catalogBytesPerExtent = 490
)

// chooseExtentSize returns the extent size for a file of fileSize bytes, given the free space of the best depots.
func (o Options) chooseExtentSize(fileSize, depotFreeBytes int64) int64 {
	if o.ExtentSize != 0 {
		return o.ExtentSize
	}
	size := max(int64(math.Sqrt(float64(fileSize)*extentScale)), minAutomaticExtentSize)
	size = min(size, depotFreeBytes/minExtentsPerDepot)
	size = min(max(size, fileSize/maxExtentCount, 1<<10), exnode.MaxExtentSize)
	return units.RoundDownToPowerOfTwo(size)
}

// byteRange is the offsets in [start, end).
type byteRange struct{ start, end int64 }

// cutExtents divides this range of data into extents of at most extentSize bytes.
func (r byteRange) cutExtents(data io.ReaderAt, extentSize int64) iter.Seq[*replicate.Extent] {
	return func(yield func(*replicate.Extent) bool) {
		for offset := r.start; offset < r.end; offset += extentSize {
			if !yield(&replicate.Extent{Offset: offset, Length: min(extentSize, r.end-offset), Data: data}) {
				return
			}
		}
	}
}

// listRemainingExtents yields the damaged extents of remainder, and then cuts its missing ranges of data into extents.
func (o *operation) listRemainingExtents(data io.ReaderAt, remainder resumedFile) iter.Seq[*replicate.Extent] {
	size := o.options.chooseExtentSize(remainder.entry.Size(), o.session.GetDepotFreeBytes())
	return func(yield func(*replicate.Extent) bool) {
		for _, extent := range remainder.damaged {
			if !yield(extent) {
				return
			}
		}
		for _, r := range remainder.missing {
			for extent := range r.cutExtents(data, size) {
				if !yield(extent) {
					return
				}
			}
		}
	}
}

func withoutErrors[T any](values iter.Seq[T]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) { values(func(value T) bool { return yield(value, nil) }) }
}

// warnOfTinyExtents sends a notice, once, if the chosen extent size cuts byteCount bytes into so many
// extents that it probably lacks a unit.
func (r *reporter) warnOfTinyExtents(byteCount int64) {
	size := r.options.ExtentSize
	if size == 0 || size >= exnode.BlockSize || byteCount/size < minNotableExtentCount {
		return
	}
	r.tinyExtentsOnce.Do(func() {
		r.sendNotice(fmt.Sprintf("warning: the extent size is %d bytes, which cuts %s into %d extents and takes about %s of every manager's catalog; a size needs its unit, as in 64MiB",
			size, units.Size(byteCount), byteCount/size, units.Size(byteCount/size*catalogBytesPerExtent)))
	})
}
