package upload

import (
	"bytes"
	"crypto/md5"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

// countingReader counts the bytes that are read from it.
type countingReader struct {
	io.ReaderAt
	readBytes atomic.Int64
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readBytes.Add(int64(len(buffer)))
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestMD5OfASlowUploadIsFinished(t *testing.T) {
	content := sampledata.GenerateBytes("md5", 3*maxMD5WaitBytes+1)
	expected, size := md5.Sum(content), int64(len(content))
	synctest.Test(t, func(t *testing.T) {
		sum := newBackgroundMD5(newMD5Budget())
		for offset := int64(0); offset < size; offset += 1 << 20 {
			end := min(offset+1<<20, size)
			sum.extendInput(bytes.NewReader(content[:end]), end)
			time.Sleep(5 * time.Millisecond)
			sum.budget.recordUpload(end - offset)
			require.Equal(t, end, sum.hashedBytes.Load())
		}
		require.Equal(t, expected[:], sum.finishChecksums(size).GetMd5())
	})
}

func TestFastUploadHashesOnlySmallFiles(t *testing.T) {
	content := sampledata.GenerateBytes("md5", maxMD5WaitBytes+1)
	synctest.Test(t, func(t *testing.T) {
		budget := newMD5Budget()
		computeSum := func(size int64) (sum []byte, readBytes int64) {
			hasher, input := newBackgroundMD5(budget), &countingReader{ReaderAt: bytes.NewReader(content)}
			hasher.extendInput(input, size)
			synctest.Wait()
			return hasher.finishChecksums(size).GetMd5(), input.readBytes.Load()
		}
		budget.recordUpload(maxMD5BurstBytes)
		budget.recordUpload(1)
		sum, readBytes := computeSum(maxMD5WaitBytes + 1)
		require.Nil(t, sum)
		require.Zero(t, readBytes)
		sum, _ = computeSum(maxMD5WaitBytes)
		require.Equal(t, md5.Sum(content[:maxMD5WaitBytes]), [md5.Size]byte(sum))

		time.Sleep(md5PauseTime)
		sum, _ = computeSum(maxMD5WaitBytes + 1)
		require.Equal(t, md5.Sum(content), [md5.Size]byte(sum))
	})
}

func TestUploadDoesNotWaitForALateMD5(t *testing.T) {
	content := sampledata.GenerateBytes("md5", maxMD5WaitBytes+1)
	synctest.Test(t, func(t *testing.T) {
		budget, input := newMD5Budget(), &countingReader{ReaderAt: bytes.NewReader(content)}
		for range maxLargeMD5Cores {
			budget.cores <- struct{}{}
		}
		sum := newBackgroundMD5(budget)
		sum.extendInput(input, int64(len(content)))
		require.Nil(t, sum.finishChecksums(int64(len(content))))
		<-budget.cores
		synctest.Wait()
		require.Zero(t, input.readBytes.Load(), "a stream recycles the buffers that it has released")
	})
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
		checksums, err := inline.finishChecksums(int64(len(content)))
		require.NoError(t, err)
		require.Equal(t, expected[:], checksums.GetMd5())
	}
}

func TestSecondReadOfASmallFileFindsAnyChange(t *testing.T) {
	content := []byte("first extent, second extent")
	var sent []exnode.Extent
	for _, part := range []byteRange{{0, 13}, {13, int64(len(content))}} {
		extent, err := hashRange(t.Context(), bytes.NewReader(content), part.start, part.end-part.start)
		require.NoError(t, err)
		sent = append(sent, extent)
	}
	checksums, err := rereadSmallFile(t.Context(), bytes.NewReader(content), int64(len(content)), withoutErrors(slices.Values(sent)))
	require.NoError(t, err)
	expected := md5.Sum(content)
	require.Equal(t, expected[:], checksums.GetMd5())
	for index := range content {
		changed := bytes.Clone(content)
		changed[index]++
		_, err := rereadSmallFile(t.Context(), bytes.NewReader(changed), int64(len(content)), withoutErrors(slices.Values(sent)))
		require.ErrorIs(t, err, errMismatch)
	}
}
