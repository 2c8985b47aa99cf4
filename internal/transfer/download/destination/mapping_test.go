package destination

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/fetch/fetchtest"
)

func TestMappedWriteCrossesChunksAndWindows(t *testing.T) {
	const offset, length = mappingWindowSize - mappedChunkSize - 5, 3 * mappedChunkSize
	file, err := os.Create(t.TempDir() + "/sparse")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(offset+length+1))
	mapping := newFileMapping(file)
	defer mapping.unmap()
	if err := mapping.write(0, []byte{1}); errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		t.Skip("MADV_POPULATE_WRITE needs Linux 5.14")
	}

	data := fetchtest.GenerateData(1, length)
	require.NoError(t, mapping.write(offset, data))
	actual := make([]byte, length+2)
	_, err = file.ReadAt(actual, offset-1)
	require.NoError(t, err)
	require.Equal(t, slices.Concat([]byte{0}, data, []byte{0}), actual)
}
