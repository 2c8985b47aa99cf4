package listing

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestDotDotMustFollowADirectory(t *testing.T) {
	reader := Reader{Files: &clockedFiles{}}
	for _, remotePath := range []string{"/absent/..", "/file/..", "/file/./../other"} {
		_, err := reader.ResolvePath(t.Context(), remotePath, false)
		require.Equal(t, connect.CodeNotFound, connect.CodeOf(err), remotePath)
	}
	resolved, err := reader.ResolvePath(t.Context(), "/../file", false)
	require.NoError(t, err)
	require.Equal(t, "/file", resolved)
}
