package hashpipe

import (
	"crypto/md5"
	"crypto/sha256"
	"hash"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

func TestHashesGetEveryByteInOrder(t *testing.T) {
	const bufferSize = len(buffer{})
	for _, size := range []int{0, 1, bufferSize, 3*maxQueuedBuffers*bufferSize + 1} {
		for _, writeSize := range []int{1000, bufferSize, 2*bufferSize + 1} {
			content, writer := sampledata.GenerateBytes("content", size), Writer{Hashes: []hash.Hash{md5.New(), sha256.New()}}
			for part := range slices.Chunk(slices.Clone(content), writeSize) {
				_, _ = writer.Write(part)
				clear(part)
			}
			writer.Flush()
			writer.Flush()
			require.Equal(t, md5.Sum(content), [md5.Size]byte(writer.Hashes[0].Sum(nil)))
			require.Equal(t, sha256.Sum256(content), [sha256.Size]byte(writer.Hashes[1].Sum(nil)))
		}
	}
}
