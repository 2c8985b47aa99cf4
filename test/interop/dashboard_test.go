//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/harness"
)

// browser is one tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	ctx, cancel := context.WithTimeout(context.Background(), harness.Timeout)
	t.Cleanup(cancel)
	// Chromium's sandbox does not start as root or in most containers.
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WindowSize(1280, 900))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func evaluateScript[T any](b browser, format string, values ...any) T {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, values...), chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return result
}

func (b browser) openURL(url string) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}

func (b browser) followLink(selector string) {
	b.t.Helper()
	b.openURL(evaluateScript[string](b, "document.querySelector(%q).href", selector))
}

func (b browser) getText(selector string) string {
	b.t.Helper()
	return evaluateScript[string](b, "document.querySelector(%q).textContent", selector)
}

func (b browser) countVisible(selector string) int {
	b.t.Helper()
	return evaluateScript[int](b, "[...document.querySelectorAll(%q)].filter(element => element.getBoundingClientRect().width >= 3).length", selector)
}

func (b browser) waitUntilVisible(selector string) {
	b.t.Helper()
	harness.WaitUntil(b.t, selector+" is visible", func() bool { return b.countVisible(selector) > 0 })
}

func startDashboard(t *testing.T, user harness.User) (command *harness.Command, url string) {
	command = user.Command("dashboard", "--json")
	command.Stdout = nil
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Start()
	var result struct{ URL string }
	require.NoError(t, json.NewDecoder(stdout).Decode(&result))
	return command, result.URL
}

func TestDashboardInChromium(t *testing.T) {
	const fileName = `<img src=x onerror="document.body.remove()"> & #1`
	c := harness.StartCluster(t, localcluster.Options{Sites: 3, DepotsPerSite: 2, MaxLease: time.Hour})
	source := t.TempDir()
	harness.WriteRandomFile(t, filepath.Join(source, fileName), 1000*64)
	for index := range 250 {
		require.NoError(t, os.Mkdir(filepath.Join(source, fmt.Sprintf("step-%03d", index)), 0o755))
	}
	c.MustRun("put", source, "/run", "--extent-size", "64")
	command, url := startDashboard(t, c.User)
	b := startBrowser(t)

	t.Log("another origin cannot read a page, even with its URL")
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<html></html>") }))
	defer otherOrigin.Close()
	b.openURL(otherOrigin.URL)
	require.False(t, evaluateScript[bool](b, "fetch(%q).then(() => true, () => false)", url))

	t.Log("a directory is paged")
	b.openURL(url + "files")
	b.followLink("#directory td a")
	require.Equal(t, fileName, b.getText("#directory td a"))
	require.Equal(t, 200, b.countVisible("#directory td a"))
	b.followLink("[rel=next]")
	require.Equal(t, "step-199/", b.getText("#directory td a"))
	require.Equal(t, 51, b.countVisible("#directory td a"))

	t.Log("an open overview shows a site failure")
	b.followLink(".brand")
	require.Equal(t, "Healthy", b.getText("#health strong"))
	c.Kill(c.NodesAt("site-03")...)
	b.waitUntilVisible("#sites i.offline + i.offline")
	b.waitUntilVisible("#damaged")
	require.Equal(t, 4, b.countVisible("#sites i.online"))
	require.Equal(t, "/run/"+fileName, b.getText("#damaged td a"))

	b.openURL(url + "files")
	b.waitUntilVisible("#directory .under-replicated")
	b.followLink(".brand")
	b.followLink("#damaged .heading a")
	require.Equal(t, "/run/"+fileName, b.getText("#damaged-files td a"))
	require.Contains(t, c.MustRun("status", "--files").Stdout, "/run/"+fileName)
	require.Equal(t, "Lost: 0", b.getText("#lost-count"))
	require.Contains(t, evaluateScript[string](b, `fetch(document.querySelector("#export").href).then(response => response.text())`), `"/run/<img`)
	b.followLink(".brand")

	t.Log("the extent map zooms in to the failed depot")
	b.followLink("#damaged td a")
	b.waitUntilVisible("#extent-map rect.unreachable")
	b.followLink("#extent-map a.under-replicated:last-child")
	b.followLink("#extent-map a.under-replicated:last-child")
	require.Equal(t, "64 B at offset 63,936", b.getText("#replicas p"))
	require.Equal(t, 2, b.countVisible("#replicas .verified"))
	require.Zero(t, evaluateScript[int](b, `document.querySelectorAll("main img").length`))
	b.followLink("#replicas tr:has(.unreachable) a")
	require.Equal(t, 2, b.countVisible("#depots .offline"))

	t.Log("an open page reports that the server has stopped")
	require.Zero(t, b.countVisible("#outdated"))
	require.NoError(t, command.Process.Signal(os.Interrupt))
	command.Wait().RequireExitCode(0)
	b.waitUntilVisible("#outdated")
}

func TestDashboardShowsArrivingRunsThatTheViewerMayList(t *testing.T) {
	c := harness.StartCluster(t, localcluster.Options{Sites: 5, Managers: 3, DepotsPerSite: 2, MaxLease: time.Hour})
	source := t.TempDir()
	for index := range 100 {
		harness.WriteRandomFile(t, filepath.Join(source, fmt.Sprintf("plt%03d", index)), 1<<20)
	}
	c.MustRun("put", filepath.Join(source, "plt000"), "/private/notes")
	c.MustRun("chmod", "700", "/private")
	viewer := c.LogInNewUser("ana")
	c.Command("put", source, "/private/secret", "--bwlimit", "100K").Start()
	c.Command("put", source, "/sn42", "--bwlimit", "4M").Start()
	killed := viewer.Command("put", source, "/sn43", "--bwlimit", "4M").Start()
	_, url := startDashboard(t, viewer)
	b := startBrowser(t)
	b.openURL(url)
	harness.WaitUntil(t, "the page shows rates", func() bool {
		return evaluateScript[bool](b, `["#uploads", "#sites"].every(id => document.querySelector(id).textContent.includes("iB/s"))`)
	})
	require.Contains(t, c.MustRun("uploads", "ls").Stdout, "secret")
	require.NoError(t, killed.Process.Kill())
	b.waitUntilVisible("#uploads .warning")
	require.Contains(t, b.getText("#uploads tr:has(.warning)"), "/sn43ana at site-01")
	require.Contains(t, b.getText("#uploads"), "/sn42")
	require.NotContains(t, b.getText("#uploads"), "secret")
}
