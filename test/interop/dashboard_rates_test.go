//go:build interop

package interop

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
	"github.com/suvela/depotfs/test/harness"
)

func TestDashboardNamesACappedSiteMinutesLater(t *testing.T) {
	const fileSize = 10e6
	offsetDirectory := t.TempDir()
	t.Setenv("DEPOTFS_CLOCK_OFFSETS", offsetDirectory)
	binary, err := testbinary.Build(t.TempDir(), "-tags=faults") // whose clock can be stepped
	require.NoError(t, err)
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour, Binary: binary})
	stepClocks := func(offset time.Duration) {
		for _, depot := range c.Depots() {
			process, err := depot.Directory.InspectProcess()
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(offsetDirectory, strconv.Itoa(process.PID)), []byte(offset.String()), 0o600))
		}
	}
	capped := c.Depots()[2]
	c.SetDepotRate(capped, 1e6)
	source := filepath.Join(t.TempDir(), "source")
	harness.WriteRandomFile(t, source, fileSize)
	c.MustRun("put", source, "/run")
	harness.WaitUntil(t, "the capped depot has sampled the end of the file", func() bool { return c.CountReceivedBytes("site-03") >= fileSize })
	stepClocks(20 * time.Minute)

	_, url := startDashboard(t, c.User)
	b := startBrowser(t)
	b.openURL(url)
	b.waitUntilVisible("#limits")
	// A busy machine's disk may be saturated too, so only the links are known.
	links := evaluateScript[[]string](b, `[...document.querySelectorAll("#limits tr")].map(row => row.textContent).filter(text => text.includes("link"))`)
	require.Len(t, links, 1)
	require.Regexp(t, `(?s)the link of depot `+capped.Name+` at site-03.*2\dm\d+s ago`, links[0])
	require.Equal(t, 3, b.countVisible("#rates figure svg"))

	t.Log("the site's page plots the transfer a third of an hour ago")
	b.followLink(`#rates figure a[href$="site-03"]`)
	require.Contains(t, b.getText("#rates figure:last-child figcaption"), capped.Name)
	drawing := evaluateScript[string](b, `document.querySelector("#rates figure:last-child path.in").getAttribute("d")`)
	require.Regexp(t, `^M0 100H7\dV`, drawing)

	t.Log("after an hour the open page names nothing")
	b.followLink(".brand")
	require.Contains(t, b.getText("#limiting strong"), "site-0")
	stepClocks(61 * time.Minute)
	harness.WaitUntil(t, "the limit has left the page", func() bool { return !strings.Contains(b.getText("#rates"), "the link of") })
}
