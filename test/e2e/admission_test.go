package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/test/harness"
)

// The limit of 100 files comes from the loss of the large site, although a small one holds the most.
func TestConcurrentPutsShareOneLimitWhenASmallSiteIsTheFullest(t *testing.T) {
	const fileCount = 18
	f := startSpaceFixture(t, 1000, 100, 100, 100)
	for index, sites := range [][]string{{"site-01", "site-03"}, {"site-01", "site-04"}, {"site-03", "site-04"}} {
		f.preparePut(fmt.Sprint("/saved-", index), fileCount, "--site", "site-02", "--site", sites[0], "--site", sites[1]).Run().RequireExitCode(0)
	}
	var puts []*harness.Command
	for index, site := range []string{"site-02", "site-02", "site-03"} {
		puts = append(puts, f.preparePut(fmt.Sprint("/run-", index), fileCount, "--site", site, refusalTimeoutFlag))
	}
	for _, put := range puts {
		put.Start()
	}
	exitCodeCounts := map[int]int{}
	for _, put := range puts {
		exitCodeCounts[put.Wait().ExitCode]++
	}
	require.Equal(t, map[int]int{0: 2, 4: 1}, exitCodeCounts)

	f.loseSitesAndWaitForRepair("site-01")
}
