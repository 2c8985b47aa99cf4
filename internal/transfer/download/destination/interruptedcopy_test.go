package destination

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestFailedCopyInPlaceLeavesOneWholeVersion(t *testing.T) {
	file, err := os.Create(t.TempDir() + "/file")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("old")
	require.NoError(t, err)
	require.ErrorIs(t, copyBehindMarker(file, strings.NewReader("new"), 3, func() error { return syscall.EIO }), syscall.EIO)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	knownbug.ExpectFailure(t, string(content) == "old" || string(content) == "new", "an interrupted copy in place leaves neither version")
}
