package destination

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

// observedFile calls onChange after each call that changes the file.
type observedFile struct {
	*os.File
	onChange func()
}

func (f observedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.onChange()
	return f.File.WriteAt(data, offset)
}

func (f observedFile) Truncate(size int64) error {
	defer f.onChange()
	return f.File.Truncate(size)
}

func TestEveryStateOfACopyInPlaceIsWholeOrMarked(t *testing.T) {
	sizes := []int{0, 1, len(incompleteMarker), len(incompleteMarker) + 1, 1000, 2<<20 + 1}
	for _, oldSize := range sizes {
		for _, newSize := range sizes {
			localPath, expected := t.TempDir()+"/file", sampledata.GenerateBytes("new", newSize)
			require.NoError(t, os.WriteFile(localPath, sampledata.GenerateBytes("old", oldSize), 0o644))
			file, err := os.OpenFile(localPath, os.O_WRONLY, 0)
			require.NoError(t, err)
			var content []byte
			output := observedFile{file, func() {
				content, err = os.ReadFile(localPath)
				require.NoError(t, err)
				head := string(content[:min(len(content), len(incompleteMarker))])
				isMarked := head != "" && strings.HasPrefix(incompleteMarker, head)
				require.True(t, isMarked || bytes.Equal(content, expected), "from %d to %d bytes, at %d bytes", oldSize, newSize, len(content))
			}}
			syncedSize := 0
			require.NoError(t, copyBehindMarker(output, bytes.NewReader(expected), int64(newSize), func() error {
				syncedSize = len(content)
				return nil
			}))
			require.True(t, bytes.Equal(content, expected))
			require.True(t, newSize <= len(incompleteMarker) || syncedSize == newSize-1)
			require.NoError(t, file.Close())
		}
	}
}
