package dashboard

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

func TestFileNamesStayTextAndTheirLinksWork(t *testing.T) {
	cluster := fakeCluster{
		paths:   []string{`/"><marquee>`, "/a&path=b #+%41?", "/line\nbreak\u202e", "/\xff\xfe"},
		extents: []exnode.Extent{newExtent(0, "a")},
	}
	body := cluster.getPage(t, "files", http.StatusOK)
	require.Contains(t, body, `line\nbreak\u202e`)
	require.Contains(t, body, `\xff\xfe`)
	links := findLinks(body, `class="name"`)
	require.Len(t, links, len(cluster.paths))
	for index, link := range links {
		body += cluster.getPage(t, link, http.StatusOK)
		cluster.status.DamagedFiles = append(cluster.status.DamagedFiles, client.DamagedFile{Path: cluster.paths[index]})
	}
	require.NotContains(t, body+cluster.getPage(t, "", http.StatusOK), "<marquee")
}

func TestDirectoryPagesListEachEntryOnce(t *testing.T) {
	var cluster fakeCluster
	var expected, listed []string
	for index := range 3 * directoryPageSize {
		cluster.paths = append(cluster.paths, fmt.Sprintf("/\xff%04d", index))
		expected = append(expected, fmt.Sprintf("files?path=%%2f%%ff%04d", index))
	}
	for next := []string{"files"}; len(next) > 0; {
		body := cluster.getPage(t, next[0], http.StatusOK)
		links := findLinks(body, `class="name"`)
		require.Len(t, links, directoryPageSize)
		listed, next = append(listed, links...), findLinks(body, `rel="next"`)
	}
	require.Equal(t, expected, listed)
}

func TestReplicaTableHasNoKey(t *testing.T) {
	extent, key := newExtent(0, "a"), exnode.NewManageKey().ReadKey()
	extent.Replicas[0].ReadKey = key
	body := fakeCluster{paths: []string{"/file"}, extents: []exnode.Extent{extent}}.getPage(t, "files?path=/file", http.StatusOK)
	require.Contains(t, body, key.AllocationID().String())
	require.NotContains(t, body, exnode.FormatHex(key))
}

func TestZoomLinksSelectTheirExtent(t *testing.T) {
	cluster := fakeCluster{paths: []string{"/file"}, extents: []exnode.Extent{newExtent(0, "a"), newExtent(1, "b"), newExtent(2, "c")}}
	for _, link := range []string{
		findLinks(cluster.getPage(t, "files?path=/file", http.StatusOK), `class="healthy"`)[2],
		"files?path=/file&extents=2-2",
		"files?path=/file&extents=2-2&cursor=0-1-64", // of another range
		"files?path=/file&extents=2-2&cursor=9-2-64", // of a replaced content
	} {
		require.Contains(t, cluster.getPage(t, link, http.StatusOK), "site?name=c", link)
	}
}

func TestErrorsHaveMatchingStatusCodes(t *testing.T) {
	cluster := fakeCluster{paths: []string{"/file"}, extents: []exnode.Extent{newExtent(0)}}
	cluster.getPage(t, "files?path=/missing", http.StatusNotFound)
	cluster.getPage(t, "site?name=missing", http.StatusNotFound)
	cluster.getPage(t, "files?path=/file&extents=0-1", http.StatusBadRequest)
	fakeCluster{err: client.ErrUnavailable}.getPage(t, "", http.StatusServiceUnavailable)
}

func TestOverviewWithoutAQuorumIsNotHealthy(t *testing.T) {
	body := fakeCluster{status: client.ClusterStatus{Stale: true}, err: client.ErrUnavailable}.getPage(t, "", http.StatusOK)
	require.Contains(t, body, "no quorum")
	require.NotContains(t, body, "Healthy")
}

func TestSiteTotalsCoverOnlineDepots(t *testing.T) {
	site := groupBySite([]client.DepotStatus{
		{Online: true, FreeBytes: 1, MaxLease: time.Hour, MinLeaseRemaining: time.Minute},
		{Online: true, FreeBytes: 2, MaxLease: time.Hour},
		{FreeBytes: 4, MinLeaseRemaining: time.Second},
	})[""]
	require.Equal(t, &siteSummary{Depots: site.Depots, OnlineCount: 2, FreeBytes: 3, MinLeaseRemaining: time.Minute, HasLowLease: true}, site)
}

func TestRepairTotalResetsWhenTheBacklogIsEmpty(t *testing.T) {
	var tracker repairTracker
	var peaks []int64
	for _, backlogBytes := range []int64{50, 100, 30, 0, 20} {
		peaks = append(peaks, tracker.recordBacklog(backlogBytes))
	}
	require.Equal(t, []int64{50, 100, 100, 0, 20}, peaks)
}

func TestFindOpensTheNamedEntryOrListsNamesThatContainTheText(t *testing.T) {
	cluster := fakeCluster{paths: []string{"/chk_1", "/plt_1", "/plt_2"}}
	for _, text := range []string{"plt_1", "/plt_1"} {
		response := cluster.sendRequest(http.MethodGet, "http://127.0.0.1/SECRET/files?path=/&find="+text)
		require.Equal(t, "files?path=%2Fplt_1", response.Header().Get("Location"))
	}
	for _, text := range []string{"plt", "PLT", "lt_"} {
		body := cluster.getPage(t, "files?in=%252F&find="+text, http.StatusOK)
		require.Equal(t, []string{"files?path=%2fplt_1", "files?path=%2fplt_2"}, findLinks(body, `class="name"`))
		require.NotContains(t, body, "No name")
	}
	require.Contains(t, cluster.getPage(t, "files?path=/&find=log", http.StatusOK), "No name")
}

func TestFindMatchesANameAsDisplayedAndInEitherUnicodeForm(t *testing.T) {
	for name, text := range map[string]string{
		"line\nbreak": `line\nbreak`, "a\xff.h5": `a\xff.h5`, "caf\u00e9": "cafe\u0301", "cafe\u0301": "CAF\u00c9", "a\u00a0b": "a b",
	} {
		cluster := fakeCluster{paths: []string{"/" + name, "/" + name + "/plot", "/other"}}
		for typedPath, expectedPath := range map[string]string{text: "/" + name, "/" + text + "/plo": "/" + name + "/plot"} {
			links := findLinks(cluster.getPage(t, "files?find="+url.QueryEscape(typedPath), http.StatusOK), `class="name"`)
			require.NotEmpty(t, links, typedPath)
			require.NotContains(t, links, "files?path=%2fother")
			lastLink, err := url.QueryUnescape(links[len(links)-1])
			require.NoError(t, err)
			require.Equal(t, "files?path="+expectedPath, lastLink)
		}
	}
}

func TestNoDamagedFileIsSkippedSilentlyWhileTheCountGrows(t *testing.T) {
	var counted, partlyCounted fakeCluster
	for index := range 4 * damagedPageSize {
		file := client.DamagedFile{Path: fmt.Sprint("/", index), Content: exnode.ContentID(index + 1), UnderReplicatedExtents: 1}
		if counted.status.DamagedFiles = append(counted.status.DamagedFiles, file); index%2 == 1 {
			partlyCounted.status.DamagedFiles = append(partlyCounted.status.DamagedFiles, file)
		}
	}
	next := findLinks(partlyCounted.getPage(t, "damaged", http.StatusOK), `rel="next"`)[0]
	require.NotContains(t, partlyCounted.getPage(t, next, http.StatusOK), "more files now come before")
	require.Contains(t, counted.getPage(t, next, http.StatusOK), "200 more files now come before")

	partlyCounted.status.DamageIsPartial = true
	require.Empty(t, findLinks(partlyCounted.getPage(t, "damaged", http.StatusOK), `rel="next"`))
	for _, relativeURL := range []string{"damaged", "files"} {
		require.Contains(t, partlyCounted.getPage(t, relativeURL, http.StatusOK), "still being counted")
		require.NotContains(t, counted.getPage(t, relativeURL, http.StatusOK), "still being counted")
	}
}

func TestEveryDamagedFileIsListedAndMarked(t *testing.T) {
	cluster := fakeCluster{paths: []string{"/0", "/healthy"}}
	for index := range 2*damagedPageSize + 1 {
		file := client.DamagedFile{Path: fmt.Sprint("/", index), Content: exnode.ContentID(index + 1), UnderReplicatedExtents: 1, LostExtents: 1}
		cluster.status.DamagedFiles = append(cluster.status.DamagedFiles, file)
	}
	var listed []string
	repairing := cluster
	for next := []string{"damaged"}; len(next) > 0; {
		body := repairing.getPage(t, next[0], http.StatusOK)
		repairing.status.DamagedFiles = repairing.status.DamagedFiles[10:]
		listed, next = append(listed, findLinks(body, `class="name"`)...), findLinks(body, `rel="next"`)
	}
	require.Len(t, slices.Compact(listed), len(cluster.status.DamagedFiles))
	require.Equal(t, 1, strings.Count(cluster.getPage(t, "files", http.StatusOK), `class="state lost"`))
}

func TestPagesSayWhyRepairWaitsAndWhichDepotsAreDamaged(t *testing.T) {
	cluster := fakeCluster{depots: []client.DepotStatus{{Online: true, CapacityBytes: 3 << 20, UsedBytes: 1 << 20, DamagedAllocations: 7}, {CapacityBytes: 2 << 20, Problem: "its port is closed"}}}
	cluster.status.Repair = client.RepairStatus{UploadRefusal: "the pool is full", Delays: []client.RepairDelay{{Description: "no site has space"}}}
	require.Regexp(t, `(?s)the pool is full.*no site has space`, cluster.getPage(t, "", http.StatusOK))
	require.Regexp(t, `(?s)1(\.0)? MiB used .* of 5(\.0)? MiB lent.*7 damaged.*unusable.*its port is closed`, cluster.getPage(t, "site?name=", http.StatusOK))
}

func TestUnfinishedDirectoryIsMarkedOnItsOwnPage(t *testing.T) {
	cluster := fakeCluster{marks: []exnode.UnfinishedMark{{Upload: 7, Owner: "mira", State: exnode.UploadInterrupted}}}
	require.Contains(t, cluster.getPage(t, "files", http.StatusOK), "Unfinished: upload 7 by mira (interrupted)")
	require.NotContains(t, fakeCluster{}.getPage(t, "files", http.StatusOK), "Unfinished")
}

func TestLostRangeWithoutALeaseIsNotPromisedToReturn(t *testing.T) {
	cluster := fakeCluster{paths: []string{"/file"}, extents: []exnode.Extent{newExtent(0, "a")}}
	replica := &cluster.extents[0].Replicas[0]
	replica.State, replica.LeaseRemaining = exnode.StateUnreachable, time.Hour
	require.Contains(t, cluster.getPage(t, "files?path=/file", http.StatusOK), "Readable again")
	replica.LeaseRemaining = 0
	require.NotContains(t, cluster.getPage(t, "files?path=/file", http.StatusOK), "Readable again")
}
