//go:build interop

package interop

import (
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

func (b browser) waitForRefresh() {
	b.t.Helper()
	before := b.getText("#updated")
	harness.WaitUntil(b.t, "the page is refreshed", func() bool { return b.getText("#updated") != before })
}

func TestDashboardNeverShowsOldFiguresAsCurrent(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour})
	command, url := startDashboard(t, c.User)
	b := startBrowser(t)
	b.openURL(url)

	t.Log("a page with focus and a selection is refreshed, and keeps both")
	evaluateScript[bool](b, `document.querySelector("#sites a").focus({focusVisible: true}), getSelection().selectAllChildren(document.querySelector("#sites h2")), true`)
	c.Kill(c.Depots()[2])
	b.waitUntilVisible("#sites i.offline")
	require.True(t, evaluateScript[bool](b, `document.activeElement.matches("#sites a")`))
	require.Equal(t, "Sites", evaluateScript[string](b, "getSelection().toString()"))

	t.Log("a stalled connection makes the page out of date until it recovers")
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	b.waitUntilVisible("#outdated")
	require.Equal(t, "grayscale(1)", evaluateScript[string](b, `getComputedStyle(document.querySelector("main")).filter`))
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	harness.WaitUntil(t, "the page is current", func() bool { return b.countVisible("#outdated") == 0 })
}

func TestDashboardFitsAPhone(t *testing.T) {
	t.Parallel()
	const width, name = 375, "実験\u3000結果.dat"
	c, source := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour}), t.TempDir()
	harness.WriteRandomFile(t, source+"/"+name, 100)
	c.MustRun("put", source, "/run")
	_, url := startDashboard(t, c.User)
	b := startBrowser(t)
	require.NoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 700)))
	for _, page := range []string{"", "site?name=site-01", "files?path=/run", "files?path=/run&find=" + name} {
		b.openURL(url + page)
		rightEdge := evaluateScript[float64](b, `Math.max(...[...document.querySelectorAll("td")].map(cell => cell.getBoundingClientRect().right))`)
		require.LessOrEqual(t, rightEdge, float64(width), page)
	}
	require.Equal(t, name, b.getText(".breadcrumbs a:last-child"))
	require.Contains(t, b.getText("footer"), "lease margin")

	const mapSection = `document.querySelector("section:has(#extent-map)")`
	evaluateScript[int](b, mapSection+".scrollLeft = 50")
	b.waitForRefresh()
	require.Equal(t, 50, evaluateScript[int](b, mapSection+".scrollLeft"))
}

func TestDashboardShowsEachManagerAsTheyFail(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour})
	_, url := startDashboard(t, c.User)
	b := startBrowser(t)
	b.openURL(url)
	require.Equal(t, 3, b.countVisible("#managers .online"))

	c.Kill(c.Managers()[2])
	b.waitUntilVisible("#managers .offline")
	require.Contains(t, b.getText(".banners"), c.Managers()[2].Name)

	c.Kill(c.Managers()[1])
	b.waitUntilVisible(".problem.critical")
	require.Equal(t, 2, b.countVisible("#managers .offline"))
	require.Zero(t, b.countVisible("#health"))
	require.Contains(t, b.getText("#managers .heading"), "renewed")

	c.Kill(c.Managers()[0])
	b.waitUntilVisible("main > .banner.critical")
	require.Contains(t, b.getText("main"), "The managers do not answer")
}

func TestDashboardKeepsRefreshingWhileAManagerIsSilent(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour})
	_, url := startDashboard(t, c.User)
	b := startBrowser(t)
	c.Pause(c.Managers()[2])
	b.openURL(url)
	// The page's clock moves past the least interval, and stops short of ten times its load time.
	evaluateScript[bool](b, `{ const later = Date.now() + 5000; Date.now = () => later; true }`)
	b.waitForRefresh()
}

func TestDashboardFindsNamesBelowAnUnusualDirectory(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, MaxLease: time.Hour})
	c.MustRun("put", "-", "/a\xff\nb/Plot_7")
	_, url := startDashboard(t, c.User)
	b := startBrowser(t)
	b.openURL(url + "files")
	b.followLink("#directory td a")
	query := evaluateScript[string](b, `document.forms[0].find.value = "plot", new URLSearchParams(new FormData(document.forms[0])).toString()`)
	b.openURL(url + "files?" + query)
	require.Equal(t, "Plot_7", b.getText("#directory td a"))
}
