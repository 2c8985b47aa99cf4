package e2e

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func TestRatesNameACappedDepotAfterTheManagersRestart(t *testing.T) {
	t.Parallel()
	const fileSize = 10e6
	type limit struct{ Resource, Site, Depot string }
	cluster := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour})
	require.Contains(t, cluster.MustRun("status", "--rates").Stdout, "no link or disk in the last 1h")
	require.Contains(t, cluster.Run("status", "--rates", "--last", "2h").RequireExitCode(2).Stderr, "the period is 2h0m0s, expected 1s to 1h")
	capped, source := cluster.Depots()[2], filepath.Join(t.TempDir(), "source")
	cluster.SetDepotRate(capped, 1e6)
	harness.WriteRandomFile(t, source, fileSize)
	require.Contains(t, cluster.MustRun("put", source, "/run", "--verbose").Stderr, "the link of depot "+capped.Name+" at site-03, saturated")

	cluster.Kill(cluster.Managers()...)
	cluster.Start(cluster.Managers()...)
	cluster.WaitUntilReady()
	harness.WaitUntil(t, "the rates have the whole file", func() bool { return cluster.CountReceivedBytes("site-03") >= fileSize })
	rates := harness.DecodeLastLine[struct{ Limits []limit }](cluster.MustRun("status", "--rates", "--json"))
	links := slices.DeleteFunc(rates.Limits, func(l limit) bool { return l.Resource == "depot_disk" }) // a busy machine's disk may be saturated
	require.Equal(t, []limit{{"depot_link", "site-03", capped.Name}}, links)
}
