package e2e

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// waitForOutput runs a command until it has the expected exit code, and its output matches every pattern.
func waitForOutput(t *testing.T, user harness.User, commandLine string, exitCode int, patterns ...string) string {
	t.Helper()
	var result harness.Result
	defer func() {
		t.Logf("depotfs %s: exit code %d\n%s%s", commandLine, result.ExitCode, result.Stdout, result.Stderr)
	}()
	harness.WaitUntil(t, commandLine+" has the expected result", func() bool {
		result = user.Run(strings.Fields(commandLine)...)
		require.NotEqual(t, 2, result.ExitCode)
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(result.Stdout) {
				return false
			}
		}
		return result.ExitCode == exitCode
	})
	return result.Stdout
}

func TestUnusableDepotsAreReportedWithTheReason(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 5, Managers: 3, Capacity: 1 << 30})
	waitForOutput(t, c.User, "doctor", 0)
	closed, shortLease := c.Depots()[0], c.Depots()[1]
	c.Stop(closed, shortLease)
	moveListener(t, closed, harness.NewAddressAllocator(t))
	config, err := shortLease.Directory.LoadConfig()
	require.NoError(t, err)
	config.MaxLease = units.Duration(time.Minute)
	require.NoError(t, shortLease.Directory.SaveConfig(config))
	c.Start(closed, shortLease)

	reasons := map[localcluster.Node]string{closed: "no manager can connect to " + closed.Address, shortLease: "its maximum lease is 1m0s"}
	for depot, reason := range reasons {
		waitForOutput(t, c.User, "depots", 0, depot.Name+` .* unusable `, depot.Name+" is unusable: "+reason)
		waitForOutput(t, c.User, "doctor", 1, depot.Name+" at .* is unusable: "+reason)
		harness.WaitUntil(t, depot.Name+" logs the reason", func() bool { return strings.Contains(c.ReadLog(depot), reason) })
	}
	waitForOutput(t, c.User, "status --json", 0, `"free_bytes":3221225472`, `"unusable_depots":2`)

	c.Stop(closed)
	config, err = closed.Directory.LoadConfig()
	require.NoError(t, err)
	config.ListenAddress = ""
	require.NoError(t, closed.Directory.SaveConfig(config))
	c.Start(closed)
	waitForOutput(t, c.User, "depots", 0, closed.Name+` .* online `)
}

func TestStatusTellsAtRiskFromLostAndHasAnExitCodeOnRequest(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3})
	putMarkerFile(c, "/file")
	waitForOutput(t, c.User, "status --check", 0, `Managers: +3 of 3 ready`)
	c.Kill(c.Depots()[0])
	require.NotRegexp(t, "Lost:|Damaged", waitForOutput(t, c.User, "status --check", 1, `At risk: +/file`))
	c.MustRun("status")
	c.Kill(c.Depots()...)
	waitForOutput(t, c.User, "status --check", 5, `Lost: +/file`, `renewed on 0 of 3 depots`)
	waitForOutput(t, c.User, "doctor", 1, "offline: depot-001, depot-002, depot-003", "no reachable replica: 1")
}

func TestDepotHasOneNameInEveryCommand(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{})
	putMarkerFile(c, "/file")
	replicas := c.MustRun("stat", "/file").Stdout // a late transfer is repeated elsewhere, so any three depots may have them
	depot := c.Depots()[slices.IndexFunc(c.Depots(), func(depot localcluster.Node) bool { return strings.Contains(replicas, depot.Address) })]
	for _, commandLine := range []string{"node list", "depots", "stat /file"} {
		require.Contains(t, c.MustRun(strings.Fields(commandLine)...).Stdout, depot.Name, commandLine)
	}
	c.MustRun("drain", depot.Name)
	require.NotContains(t, c.MustRun("stat", "/file").Stdout, depot.Name)

	type versioned struct{ Version string }
	expected := harness.DecodeLastLine[versioned](c.MustRun("version", "--json"))
	require.Equal(t, expected, harness.DecodeLastLine[versioned](c.MustRun("depots", "--json")))
	require.Equal(t, expected, harness.DecodeLastLine[versioned](c.MustRun("manager", "list", "--json")))
}

func TestUserSeesManagersAndRenewalWithAndWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 5, Managers: 5, MaxLease: time.Minute})
	putMarkerFile(c, "/file")
	user := harness.NewUser(t, "")
	waitForOutput(t, user, "doctor", 1, "login +PROBLEM: no client configuration", "managers +not checked")
	user.MustRun("login", strings.TrimSpace(c.MustRun("user", "add", "mira", "--site", "site-01").Stdout))

	managers := c.Managers()
	c.Kill(managers[3:]...)
	waitForOutput(t, user, "status", 0, `Managers: +3 of 5 ready`, `Warning: +manager-04 .* does not answer`)
	c.Kill(managers[1:]...)
	waitForOutput(t, user, "status --timeout 2s", 7, `Warning: +the managers have no leader`, `Leases: +renewed on 3 of 3 depots`)
	waitForOutput(t, user, "manager list", 7, `manager-01 .* leaderless`, `manager-02 .* unreachable`)
	waitForOutput(t, user, "doctor", 1, "the managers have no leader", "leases +ok", "depots +not checked")
	c.Kill(managers...)
	waitForOutput(t, user, "doctor", 1, "managers +PROBLEM: no manager answered")
}
