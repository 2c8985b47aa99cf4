package upload

import (
	"crypto/md5"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// zeroFile counts the bytes that are read from it.
type zeroFile struct{ readBytes atomic.Int64 }

func (z *zeroFile) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	z.readBytes.Add(int64(len(buffer)))
	return len(buffer), nil
}

func TestMD5FollowsASlowUploadAndGivesWayToAFastOne(t *testing.T) {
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
		require.Nil(t, checksums)
	})
}
