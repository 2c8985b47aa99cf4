package upload

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/bits"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/chunk"
	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

const (
	// A file is cut into about targetExtentCount extents, so that those in flight, which followers
	// cannot read yet and a crash loses, are a small part of it.
	targetExtentCount = 1024
	// Below minAutomaticExtentSize, the round trips and fsyncs of each extent cost throughput.
	minAutomaticExtentSize = 4 << 20
	// minExtentsPerDepot keeps extents small enough to fill the last free space of depots.
	minExtentsPerDepot = 16
)

// chooseExtentSize returns the extent size for a file of fileSize bytes, given the free space of the best depots.
func (o Options) chooseExtentSize(fileSize, depotFreeBytes int64) int64 {
	if o.ExtentSize != 0 {
		return o.ExtentSize
	}
	size := min(max(fileSize/targetExtentCount, minAutomaticExtentSize), depotFreeBytes/minExtentsPerDepot)
	size = min(max(size, fileSize/(targetExtentCount*minExtentsPerDepot), 1<<10), exnode.MaxExtentSize)
	return 1 << (bits.Len64(uint64(size)) - 1)
}

// byteRange is the offsets in [start, end).
type byteRange struct{ start, end int64 }

func sumLengths(ranges []byteRange) (byteCount int64) {
	for _, r := range ranges {
		byteCount += r.end - r.start
	}
	return byteCount
}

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

func listLocalExtents(data io.ReaderAt, ranges []byteRange, extentSize int64) iter.Seq2[*replicate.Extent, error] {
	return func(yield func(*replicate.Extent, error) bool) {
		for _, r := range ranges {
			for extent := range r.cutExtents(data, extentSize) {
				if !yield(extent, nil) {
					return
				}
			}
		}
	}
}

var errMismatch = errors.New("local data does not match the extent's digest")

// findMissingRanges returns the ranges of data, which has size bytes, that extents do not cover. It
// returns errMismatch unless data can be read and has the digest of every extent.
func findMissingRanges(ctx context.Context, data io.ReaderAt, size int64, extents iter.Seq2[exnode.Extent, error]) (missing []byteRange, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var end int64
	for extent, err := range extents {
		if err == nil {
			err = groupCtx.Err()
		}
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		if extent.Offset > end {
			missing = append(missing, byteRange{end, extent.Offset})
		}
		end = extent.End()
		group.Go(func() error { return checkDigest(data, extent) })
	}
	if end < size {
		missing = append(missing, byteRange{end, size})
	}
	return missing, group.Wait()
}

func checkDigest(data io.ReaderAt, extent exnode.Extent) error {
	reader := chunk.NewReader(io.NewSectionReader(data, extent.Offset, extent.Length))
	defer reader.Release()
	var hashes exnode.BlockHashes
	for remaining := extent.Length; remaining > 0; {
		blocks, err := reader.ReadBlocks(remaining)
		if err != nil {
			return errMismatch // sending the file will report why it cannot be read
		}
		hashes, remaining = hashes.AppendBlocks(blocks), remaining-int64(len(blocks))
	}
	if hashes.Digest() != extent.Digest {
		return errMismatch
	}
	return nil
}
