package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestMisspeltSiteIsRefusedAndNewSiteIsAnnounced(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 1, Replicas: 1})
	createToken := func(site string) harness.Result { return c.Run("token", "create", "--role", "depot", "--site", site) }
	for _, site := range []string{"Site-01", "site01", "site_01", "SITE.01"} {
		require.Contains(t, createToken(site).RequireExitCode(2).Stderr, `the known site "site-01"`)
	}
	c.Run("user", "add", "mira", "--site", "Site-01").RequireExitCode(2)
	require.NotContains(t, createToken("site-01").RequireExitCode(0).Stderr, "new site")

	c.MustRun("user", "add", "mira", "--site", "SiteB") // a user's site reserves no name
	require.Contains(t, createToken("site-b").RequireExitCode(0).Stderr, "site-b is a new site")
	require.Contains(t, createToken("Site-B").RequireExitCode(2).Stderr, `the known site "site-b"`, "an unused token makes its site known")
}
