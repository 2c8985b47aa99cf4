package journal

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/disk"
)

func TestResizeBeforeTheFirstRewriteKeepsTheReplayedFrames(t *testing.T) {
	directory, payload := t.TempDir(), strings.Repeat("x", 2*headerSize)
	spare := 1 - createJournal(t, directory, []byte(payload)).active
	require.NoError(t, os.Remove(filepath.Join(directory, FileNames[spare])))
	journal, err := Open(disk.OS, directory)
	require.NoError(t, err)
	defer journal.Close()
	_, err = journal.Replay(func([]byte) error { return nil })
	require.NoError(t, err)

	require.NoError(t, journal.Resize(2*headerSize))

	payloads, _ := replayImage(t, readImage(t, directory))
	require.Equal(t, []string{payload}, payloads)
}
