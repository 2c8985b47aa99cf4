package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
)

var errMismatch = errors.New("the source does not have the saved content")

type hashBuffer [4 * exnode.BlockSize]byte

var hashBuffers = sync.Pool{New: func() any { return new(hashBuffer) }}

// getHashSlots bounds the ranges that the process hashes at once. Each takes a core, a buffer and a descriptor.
var getHashSlots = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0), 8), max(1, budget.Get().LocalFiles/4))))
})

// hashRange returns the extent of up to length bytes of data at offset. It is shorter only if a read reached the end of data.
func hashRange(ctx context.Context, data io.ReaderAt, offset, length int64) (exnode.Extent, error) {
	if getHashSlots().Acquire(ctx, 1) != nil {
		return exnode.Extent{}, context.Cause(ctx)
	}
	defer getHashSlots().Release(1)
	buffer, _ := hashBuffers.Get().(*hashBuffer)
	defer hashBuffers.Put(buffer)
	extent, hashes := exnode.Extent{Offset: offset}, exnode.BlockHashes(nil)
	for extent.Length < length {
		byteCount, err := data.ReadAt(buffer[:min(length-extent.Length, int64(len(buffer)))], extent.End())
		hashes, extent.Length = hashes.AppendBlocks(buffer[:byteCount]), extent.Length+int64(byteCount)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return exnode.Extent{}, err
		}
	}
	extent.Digest = hashes.Digest()
	return extent, nil
}

// checkDigests returns errMismatch unless data can be read and has the digest of every extent.
func checkDigests(ctx context.Context, data io.ReaderAt, extents iter.Seq2[exnode.Extent, error]) error {
	_, err := findMissingRanges(ctx, data, 0, extents)
	return err
}

// findMissingRanges is like checkDigests, and also returns the ranges of data, which has size bytes, that extents do not cover.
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
		group.Go(func() error {
			// Sending the file will report why it cannot be read.
			if actual, err := hashRange(groupCtx, data, extent.Offset, extent.Length); err != nil || actual.Digest != extent.Digest {
				return cmp.Or(context.Cause(ctx), errMismatch)
			}
			return nil
		})
	}
	if end < size {
		missing = append(missing, byteRange{end, size})
	}
	return missing, group.Wait()
}
