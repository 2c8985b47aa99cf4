package upload

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

func TestChooseExtentSize(t *testing.T) {
	for _, test := range []struct{ fileSize, depotFreeBytes, expected int64 }{
		{0, 1 << 40, 4 << 20},
		{256 << 20, 1 << 40, 16 << 20},
		{4 << 30, 1 << 40, exnode.MaxExtentSize},
		{30e12, 1 << 40, exnode.MaxExtentSize},
		{2 << 20, 1 << 20, 64 << 10},
		{20_000, 10_000, 1 << 10},
		{30e12, 0, exnode.MaxExtentSize},
	} {
		require.Equal(t, test.expected, Options{}.chooseExtentSize(test.fileSize, test.depotFreeBytes), "%+v", test)
	}
}

func TestMissingRangesComplementTheRegisteredExtents(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		data := sampledata.GenerateBytes("", random.IntN(2000))
		size, coverage := int64(len(data)), make([]byte, len(data))
		cover := func(r byteRange) {
			for offset := r.start; offset < r.end; offset++ {
				coverage[offset]++
			}
		}
		var registered []exnode.Extent
		for extent := range (byteRange{0, size}).cutExtents(nil, 1+random.Int64N(200)) {
			if end := extent.Offset + extent.Length; random.IntN(2) == 0 {
				registered = append(registered, exnode.Extent{Offset: extent.Offset, Length: extent.Length, Digest: exnode.ComputeDigest(data[extent.Offset:end])})
				cover(byteRange{extent.Offset, end})
			}
		}
		extents := func(yield func(exnode.Extent, error) bool) {
			slices.Values(registered)(func(extent exnode.Extent) bool { return yield(extent, nil) })
		}
		missing, err := findMissingRanges(t.Context(), bytes.NewReader(data), size, extents)
		require.NoError(t, err)
		for _, r := range missing {
			cover(r)
		}
		require.Equal(t, bytes.Repeat([]byte{1}, len(data)), coverage, "seed %d", seed)

		if len(registered) > 0 {
			data[registered[random.IntN(len(registered))].End()-1]++
			_, err = findMissingRanges(t.Context(), bytes.NewReader(data), size, extents)
			require.ErrorIs(t, err, errMismatch, "seed %d", seed)
		}
	}
}

func TestBuffersContainTheWholeStream(t *testing.T) {
	for _, size := range []int{0, 1, pageSize - 1, pageSize, pageSize + 1, 3 * pageSize} {
		for _, limit := range []int64{1000, pageSize, 2*pageSize + 7} {
			data := sampledata.GenerateBytes("", size)
			input := iotest.HalfReader(bytes.NewReader(data))
			var output bytes.Buffer
			for isLast := false; !isLast; {
				buffer, reachedEnd, err := readBuffer(input, int64(output.Len()), limit)
				require.NoError(t, err)
				_, err = output.ReadFrom(io.NewSectionReader(buffer, buffer.start, limit))
				require.NoError(t, err)
				buffer.release()
				isLast = reachedEnd
			}
			require.True(t, bytes.Equal(data, output.Bytes()), "size %d, limit %d", size, limit)
		}
	}
}

func TestStalledStreamCannotBlockAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := budget.NewMemory(40)
		acquire := func(quota *bufferQuota) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return quota.acquire(ctx, 10)
		}
		stalled, other := newBufferQuota(shared), newBufferQuota(shared)
		for range 3 {
			_, err := acquire(stalled)
			require.NoError(t, err)
		}
		_, err := acquire(stalled)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		release, err := acquire(other)
		require.NoError(t, err)
		time.AfterFunc(time.Second, release)
		_, err = acquire(other)
		require.NoError(t, err)

		stalled.close()
		other.close()
		require.Equal(t, budget.NewMemory(40), shared)
	})
}
