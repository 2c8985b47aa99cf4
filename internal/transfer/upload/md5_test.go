package upload

import (
	"bytes"
	"crypto/md5"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/transfer/upload/replicate"
)

// zeroFile counts the bytes that are read from it.
type zeroFile struct{ readBytes atomic.Int64 }

func (z *zeroFile) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	z.readBytes.Add(int64(len(buffer)))
	return len(buffer), nil
}

func TestMD5FollowsASlowUploadAndOutlastsAFastOne(t *testing.T) {
	const size = maxMD5LagBytes + 10<<20
	expected := md5.New()
	_, err := io.Copy(expected, io.NewSectionReader(&zeroFile{}, 0, size))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var file zeroFile
		var uploadedBytes atomic.Int64
		slow := startTrailingMD5(t.Context(), &file, size, &uploadedBytes)
		synctest.Wait()
		require.InDelta(t, maxMD5LagBytes, file.readBytes.Load(), 1<<20)
		uploadedBytes.Store(size)
		slow.notifyProgress()
		checksums, err := slow.waitForResult()
		require.NoError(t, err)
		require.Equal(t, expected.Sum(nil), checksums.GetMd5())

		checksums, err = startTrailingMD5(t.Context(), &file, size, &uploadedBytes).waitForResult()
		require.NoError(t, err)
		require.Equal(t, expected.Sum(nil), checksums.GetMd5())
	})
	checksums, err := computeMD5(t.Context(), &zeroFile{}, size)
	require.NoError(t, err)
	require.Equal(t, expected.Sum(nil), checksums.GetMd5())
}

func TestInlineMD5IsExactForAnyOrderOfReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	content := []byte("a file that is read in parts, some of them twice and some never")
	expected := md5.Sum(content)
	for range 1000 {
		inline := &inlineMD5{data: bytes.NewReader(content), sum: md5.New()}
		for range random.IntN(8) {
			_, _ = inline.ReadAt(make([]byte, 16*random.IntN(3)), 16*random.Int64N(4)) // the last part ends with io.EOF
		}
		checksums, err := inline.finishChecksums(t.Context(), int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, expected[:], checksums.GetMd5())
	}
}

func TestSecondReadOfASmallFileFindsAnyChange(t *testing.T) {
	content := []byte("first extent, second extent")
	var sent []*replicate.Extent
	for _, part := range []byteRange{{0, 13}, {13, int64(len(content))}} {
		extent, err := hashRange(t.Context(), bytes.NewReader(content), part.start, part.end-part.start)
		require.NoError(t, err)
		sent = append(sent, &replicate.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest})
	}
	checksums, err := rereadSmallFile(t.Context(), bytes.NewReader(content), int64(len(content)), listDigests(sent))
	require.NoError(t, err)
	expected := md5.Sum(content)
	require.Equal(t, expected[:], checksums.GetMd5())
	for index := range content {
		changed := bytes.Clone(content)
		changed[index]++
		_, err := rereadSmallFile(t.Context(), bytes.NewReader(changed), int64(len(content)), listDigests(sent))
		require.ErrorIs(t, err, errMismatch)
	}
}
