package groupclient

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadBackupHeader(f *testing.F) {
	for _, seed := range []string{"", "depotfs catalog snapshot 1\nrows", formatBackupHeader("0123") + "rows", backupMagic + "\n", backupMagic + "9 cluster 0\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) {
		source := bufio.NewReader(strings.NewReader(content))
		cluster, err := ReadBackupHeader(source)
		if err != nil {
			require.True(t, strings.HasPrefix(content, backupMagic))
			return
		}
		snapshot, err := io.ReadAll(source)
		require.NoError(t, err)
		header, expectedSnapshot, _ := strings.Cut(content, "\n")
		if cluster == "" {
			expectedSnapshot = content
		}
		require.Contains(t, header, cluster)
		require.Equal(t, expectedSnapshot, string(snapshot))
	})
}
