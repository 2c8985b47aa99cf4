package dashboard

import (
	"context"
	"html"
	"iter"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// fakeCluster has the directory "/", and those of paths that contain another. Every file has the same extents.
type fakeCluster struct {
	status  client.ClusterStatus
	depots  []client.DepotStatus
	err     error // of GetStatus and ListDepots
	paths   []string
	extents []exnode.Extent
	marks   []exnode.UnfinishedMark
	rates   client.RateHistory
	tasks   []client.Task
}

func (c fakeCluster) GetStatus(context.Context) (client.ClusterStatus, error) { return c.status, c.err }

func (c fakeCluster) ListDepots(context.Context) ([]client.DepotStatus, error) {
	return c.depots, c.err
}

// ListDamagedFiles expects the files to have equal damage and rising content IDs.
func (c fakeCluster) ListDamagedFiles(_ context.Context, after client.DamagedFile, limit int) (client.DamagedFilePage, error) {
	files := c.status.DamagedFiles
	start := sort.Search(len(files), func(index int) bool { return files[index].Content > after.Content })
	return client.DamagedFilePage{
		Files: files[start:min(len(files), start+limit)], PrecedingFiles: int64(start), TotalFiles: int64(len(files)),
		IsPartial: c.status.DamageIsPartial,
	}, nil
}

func (c fakeCluster) ListDamagedTree(_ context.Context, remotePath string) ([]client.DamagedFile, bool, error) {
	isOutside := func(file client.DamagedFile) bool { return remotePath != "/" && path.Dir(file.Path) != remotePath }
	return slices.DeleteFunc(slices.Clone(c.status.DamagedFiles), isOutside), c.status.DamageIsPartial, nil
}

func (c fakeCluster) GetRateHistory(context.Context, time.Duration) (client.RateHistory, error) {
	return c.rates, c.err
}

func (c fakeCluster) ListTasks(context.Context, client.ListTasksOptions) ([]client.Task, error) {
	return c.tasks, nil
}

func (c fakeCluster) SumDamage(_ context.Context, remotePaths []string) (sums []client.DamagedFile, isPartial bool, _ error) {
	for _, remotePath := range remotePaths {
		sums = append(sums, client.DamagedFile{})
		if index := slices.IndexFunc(c.status.DamagedFiles, func(file client.DamagedFile) bool { return file.Path == remotePath }); index >= 0 {
			sums[len(sums)-1] = c.status.DamagedFiles[index]
		}
	}
	return sums, c.status.DamageIsPartial, nil
}

func (fakeCluster) GetManagerGroup(context.Context) (client.ManagerGroup, error) {
	return client.ManagerGroup{HasLeader: true}, nil
}

func (c fakeCluster) Stat(_ context.Context, remotePath string) (entry client.Entry, err error) {
	entry.Path, entry.Type, entry.ExtentCount = remotePath, exnode.TypeFile, int64(len(c.extents))
	switch {
	case remotePath == "/":
		entry.Type, entry.Tree.Unfinished = exnode.TypeDirectory, c.marks
	case slices.ContainsFunc(c.paths, func(other string) bool { return path.Dir(other) == remotePath }):
		entry.Type = exnode.TypeDirectory
	case !slices.Contains(c.paths, remotePath):
		err = client.ErrNotFound
	}
	return entry, err
}

func (c fakeCluster) List(ctx context.Context, directory string, options client.ListOptions) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		for _, remotePath := range c.paths {
			if path.Dir(remotePath) == directory && remotePath > options.StartAfter && !yield(c.Stat(ctx, remotePath)) {
				return
			}
		}
	}
}

func (c fakeCluster) ExtentsFrom(_ context.Context, _ client.Entry, offset int64) iter.Seq2[exnode.Extent, error] {
	return exnode.IterateExtents(slices.DeleteFunc(slices.Clone(c.extents), func(extent exnode.Extent) bool { return extent.End() <= offset }))
}

func (c fakeCluster) sendRequest(method, url string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	restrictAccess(newPageHandler(c), "SECRET").ServeHTTP(response, httptest.NewRequest(method, url, nil))
	return response
}

func (c fakeCluster) getPage(t *testing.T, relativeURL string, expectedStatus int) string {
	t.Helper()
	response := c.sendRequest(http.MethodGet, "http://127.0.0.1/SECRET/"+relativeURL)
	require.Equal(t, expectedStatus, response.Code, response.Body.String())
	return response.Body.String()
}

// findLinks returns the targets of the links that have attribute.
func findLinks(body, attribute string) (links []string) {
	for _, match := range regexp.MustCompile(`<a `+attribute+` href="([^"]*)"`).FindAllStringSubmatch(body, -1) {
		links = append(links, html.UnescapeString(match[1]))
	}
	return links
}

func TestAccessNeedsTheSecretAndALoopbackHost(t *testing.T) {
	for url, expectedStatus := range map[string]int{
		"http://127.0.0.1:7180/SECRET/":               http.StatusOK,
		"http://localhost:9000/SECRET/files":          http.StatusOK,
		"http://[::1]:7180/SECRET/static/style.css":   http.StatusOK,
		"http://127.0.0.1:7180/SECRET":                http.StatusFound,
		"http://127.0.0.1:7180/":                      http.StatusForbidden,
		"http://127.0.0.1:7180/files":                 http.StatusForbidden,
		"http://127.0.0.1:7180/SECRE/":                http.StatusForbidden,
		"http://127.0.0.1:7180/SECRET2/":              http.StatusForbidden,
		"http://localhost.other.example:7180/SECRET/": http.StatusForbidden,
	} {
		response := fakeCluster{}.sendRequest(http.MethodGet, url)
		require.Equal(t, expectedStatus, response.Code, url)
		require.Equal(t, "no-referrer", response.Header().Get("Referrer-Policy"))
		if expectedStatus == http.StatusForbidden {
			require.NotContains(t, response.Body.String(), "SECRET")
		}
	}
	require.Equal(t, http.StatusMethodNotAllowed, fakeCluster{}.sendRequest(http.MethodPost, "http://127.0.0.1/SECRET/").Code)
}

func TestListenRefusesOtherInterfaces(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "127.0.0.1"} {
		_, err := Listen(address)
		require.ErrorContains(t, err, "not a loopback HOST:PORT")
	}
}
