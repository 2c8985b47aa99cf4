package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestExportsKeepOutputsWhole(t *testing.T) {
	t.Parallel()
	runSubtests(t, localcluster.Options{Sites: 1, Managers: 1, Replicas: 1}, map[string]func(*testing.T, harness.User){
		"through a symlink": testExportThroughSymlinkKeepsOutputs,
	})
}

func testExportThroughSymlinkKeepsOutputs(t *testing.T, user harness.User) {
	run := newWatchedRun(t, user, "/linked")
	run.writeVersion("42/chk", "a b", "first")
	require.NoError(t, os.Symlink("42", run.source+"/latest"))
	require.NoError(t, os.Symlink("42/chk", run.source+"/newest"))
	user.MustRun("put", run.source+"/", "/linked", "--output", "rename:chk")
	require.Equal(t, []string{"/linked/latest/chk"}, listExportedOutputs(user, "/linked/latest"))
	require.Equal(t, []string{"/linked/newest"}, listExportedOutputs(user, "/linked/newest"))
}
