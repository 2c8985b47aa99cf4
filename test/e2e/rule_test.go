package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRuleDeliversMatchesUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, localcluster.Options{Sites: 4, Managers: 3, Replicas: 2}), t.TempDir()
	c := cluster.NewClient("site-01")
	harness.WriteRandomFile(t, source+"/plt1", 1000)
	harness.WriteRandomFile(t, source+"/chk1", 1000)
	waitForReplicas := func(path string, expectedCount int, isAtRuleSite bool) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			entry, err := c.Stat(t.Context(), path)
			require.NoError(collect, err)
			for extent, err := range c.Extents(t.Context(), entry) {
				require.NoError(collect, err)
				require.Len(collect, extent.Replicas, expectedCount)
				isHeld := slices.ContainsFunc(extent.Replicas, func(replica exnode.Replica) bool { return replica.Depot.Site == "site-04" })
				require.Equal(collect, isAtRuleSite, isHeld)
			}
		}, time.Minute, 50*time.Millisecond, path)
	}
	runPut(cluster.User, source, "/runs/1", "--site", "site-01", "--site", "site-02")
	cluster.MustRun("rule", "add", "/runs", "--include", "plt*", "--site", "site-04", "--for", "14d")
	runPut(cluster.User, source, "/runs/2", "--site", "site-01", "--site", "site-02")
	waitForReplicas("/runs/1/plt1", 3, true)
	waitForReplicas("/runs/2/plt1", 3, true)
	waitForReplicas("/runs/1/chk1", 2, false)

	rules, err := c.ListRules(t.Context())
	require.NoError(t, err)
	require.Len(t, rules, 1)
	require.EqualValues(t, 2, rules[0].Files)
	cluster.MustRun("rule", "rm", fmt.Sprint(rules[0].ID))
	waitForReplicas("/runs/1/plt1", 2, false)
	waitForReplicas("/runs/2/plt1", 2, false)

	cluster.MustRun("augment", "/runs/1/chk1", "--site", "site-04", "--for", "1h")
	waitForReplicas("/runs/1/chk1", 3, true)
	cluster.MustRun("trim", "/runs/1/plt1", "--site", "site-03")
	_, err = c.Augment(t.Context(), "/runs/1", client.PolicyOptions{Sites: []exnode.Site{"site-03"}, Lifetime: time.Hour})
	require.ErrorIs(t, err, client.ErrConflict)
	waitForReplicas("/runs/1/chk1", 3, true)
}
