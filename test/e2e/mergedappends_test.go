package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// Only a tail, NAME.~from-OFFSET~, stays in the trash for the latest backup. An overwritten version expires.
func TestMergeOfALogWithOnlyShortExtentsLeavesATail(t *testing.T) {
	t.Parallel()
	user := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 1}).User
	source, content := t.TempDir()+"/log", strings.Repeat("1234567\n", 300*1024/8)
	require.NoError(t, os.WriteFile(source, []byte(content), 0o644))
	user.MustRun("put", source, "/log", "--extent-size", "1KiB") // the extents of 300 appends
	content += "last line\n"
	require.NoError(t, os.WriteFile(source, []byte(content), 0o644))

	user.MustRun("put", source, "/log")

	require.Contains(t, user.MustRun("trash", "ls").Stdout, "/log.~from-1024~")
	require.Equal(t, content, user.MustRun("cat", "/log").Stdout)
}
