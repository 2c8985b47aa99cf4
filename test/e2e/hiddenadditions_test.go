package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testTrimAfterLossOfAccess(t *testing.T, f treesFixture) {
	f.mira.MustRun("put", writeSmallTree(t, 3), "/closed")
	f.omar.MustRun("augment", "/closed/0")
	f.omar.MustRun("augment", "/closed/1")
	f.mira.MustRun("chmod", "-R", "go=", "/closed/0")
	f.omar.MustRun("trim", "/closed")
	f.omar.Run("trim", "/closed").RequireExitCode(1) // nothing is left to withdraw in the private directory

	f.omar.MustRun("augment", "/closed/1")
	f.mira.MustRun("chmod", "700", "/closed")
	require.Contains(t, f.mira.MustRun("ls", "-r", "--json", "/closed").Stdout, `"target_replicas":4`)
	f.omar.MustRun("trim", "/closed")
	require.NotContains(t, f.mira.MustRun("ls", "-r", "--json", "/closed").Stdout, `"target_replicas":4`)
	f.omar.Run("trim", "/closed").RequireExitCode(1)
}
