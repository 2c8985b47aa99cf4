package prefetch

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/transfer/listing"
)

const testFileCount, testFileSize = 2000, 32 << 10

func newTestFile(index int) exnode.File {
	return exnode.File{Path: fmt.Sprintf("/run/%03d/%02d", index/20, index%20), Size: testFileSize, ExtentCount: 1, Content: exnode.ContentID(index + 1)}
}

func listTestFiles(_ context.Context, root string, options listing.Options) iter.Seq2[listing.Entry, error] {
	return func(yield func(listing.Entry, error) bool) {
		for index := range testFileCount {
			entry := listing.Entry{File: newTestFile(index), FirstExtents: make([]exnode.Extent, 1)}
			if exnode.IsWithin(entry.Path, root) && entry.Path > options.StartAfter && !yield(entry, nil) {
				return
			}
		}
	}
}

// readInOrder returns the number of misses, and of files that were read ahead.
func readInOrder(t *testing.T, maxBytes int64, indexes []int) (missCount, fetchCount int) {
	var fetched atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		p := New(Config{List: listTestFiles, MaxBytes: maxBytes, ReadFiles: func(_ context.Context, entries iter.Seq[listing.Entry], onRead func(listing.Entry, []byte)) {
			for entry := range entries {
				fetched.Add(1)
				onRead(entry, []byte(entry.Path))
			}
		}})
		defer p.Close()
		for _, index := range indexes {
			if data := p.TakeFile(t.Context(), newTestFile(index)); data == nil {
				missCount++
			} else {
				require.Equal(t, newTestFile(index).Path, string(data))
			}
			synctest.Wait()
			require.LessOrEqual(t, p.heldBytes, maxBytes)
		}
	})
	return missCount, int(fetched.Load())
}

func TestSequentialReadsMissRarelyWithLittleMemory(t *testing.T) {
	indexes := make([]int, testFileCount)
	for index := range indexes {
		indexes[index] = index
	}
	missCount, fetchCount := readInOrder(t, 4<<20, indexes)
	require.LessOrEqual(t, missCount, 3)
	require.Equal(t, testFileCount, missCount+fetchCount)
}

func TestRandomReadsMissRarely(t *testing.T) {
	missCount, fetchCount := readInOrder(t, 256<<20, rand.New(rand.NewPCG(1, 2)).Perm(testFileCount))
	require.Less(t, missCount, 20)
	require.Equal(t, testFileCount, missCount+fetchCount)
}

func TestFewReadsWasteLittle(t *testing.T) {
	_, fetchCount := readInOrder(t, 256<<20, []int{5})
	require.Zero(t, fetchCount)
	_, fetchCount = readInOrder(t, 256<<20, []int{5, 1000})
	require.LessOrEqual(t, fetchCount, missCredit/testFileSize)
}
