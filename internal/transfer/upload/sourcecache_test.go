package upload

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

func TestSourceCacheReadsOnceIfMemoryAllows(t *testing.T) {
	content := sampledata.GenerateBytes("cache", 20*int(cachePageSize)+7)
	size := int64(len(content))
	for name, capacity := range map[string]int64{"ample": 1 << 30, "scarce": 4 * cachePageSize, "none": 0} {
		t.Run(name, func(t *testing.T) {
			source, memory := &countingReader{ReaderAt: bytes.NewReader(content)}, budget.NewMemory(capacity)
			allowance := memory.GetAllowance(0)
			cache := newSourceCache(source, size, memory, func() int64 { return 3 })
			var readers sync.WaitGroup
			for range 3 {
				readers.Go(func() {
					var output bytes.Buffer
					buffer := make([]byte, 1000+rand.Int64N(3*cachePageSize))
					_, err := io.CopyBuffer(struct{ io.Writer }{&output}, io.NewSectionReader(cache, 0, size+1), buffer)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(content, output.Bytes()))
				})
			}
			readers.Wait()
			require.Equal(t, allowance, memory.GetAllowance(0), "a page is dropped after its last read")
			require.Equal(t, source.readBytes.Load(), cache.sourceBytes.Load())
			if name != "scarce" {
				require.Equal(t, map[string]int64{"ample": size, "none": 3 * size}[name], source.readBytes.Load())
			}
		})
	}
}

func TestSourceCacheKeepsNothingOfAReleasedRange(t *testing.T) {
	content, memory := sampledata.GenerateBytes("cache", 3*int(cachePageSize)), budget.NewMemory(1<<30)
	allowance := memory.GetAllowance(0)
	cache := newSourceCache(bytes.NewReader(content), int64(len(content)), memory, func() int64 { return 3 })
	for range 2 {
		output := make([]byte, len(content))
		_, err := cache.ReadAt(output, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, output))
		cache.release(byteRange{1, int64(len(content)) - 1})
		require.Equal(t, allowance, memory.GetAllowance(0))
		require.Empty(t, cache.pages)
	}
}

func TestSourceCacheKeepsAPreviewUntilItIsSent(t *testing.T) {
	content, memory := sampledata.GenerateBytes("cache", 3*int(cachePageSize)), budget.NewMemory(1<<30)
	allowance, output := memory.GetAllowance(0), make([]byte, len(content))
	cache := newSourceCache(bytes.NewReader(content), int64(len(content)), memory, func() int64 { return 1 })
	for _, isPreview := range []bool{true, false} {
		clear(output)
		_, err := cache.readRange(output, 0, isPreview)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, output))
		require.Equal(t, isPreview, memory.GetAllowance(0) < allowance)
	}
	require.EqualValues(t, len(content), cache.sourceBytes.Load())
}
