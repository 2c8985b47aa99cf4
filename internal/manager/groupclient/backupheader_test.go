package groupclient

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func FuzzReadBackupHeader(f *testing.F) {
	header, err := formatBackupHeader(BackupHeader{"0123", &pb.RaftMembership{Index: 1}})
	require.NoError(f, err)
	for _, seed := range []string{"", "depotfs catalog snapshot 1\nrows", header + "rows", backupMagic + "3 cluster 0123\nrows", backupMagic + "\n", backupMagic + "9 cluster 0\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) {
		source := bufio.NewReader(strings.NewReader(content))
		decoded, err := ReadBackupHeader(source)
		if err != nil {
			require.True(t, strings.HasPrefix(content, backupMagic))
			return
		}
		snapshot, err := io.ReadAll(source)
		require.NoError(t, err)
		header, expectedSnapshot, _ := strings.Cut(content, "\n")
		if decoded.Cluster == "" {
			expectedSnapshot = content
		}
		require.Contains(t, header, decoded.Cluster)
		require.Equal(t, expectedSnapshot, string(snapshot))
	})
}
