package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/exnode"
)

func TestPlotsShareOneScaleAndNamesStayText(t *testing.T) {
	newRates := func(rate int64) client.Rates {
		return client.Rates{Inbound: []int64{0, rate, 0}, Outbound: make([]int64, 3), Disk: make([]int64, 3)}
	}
	cluster := fakeCluster{
		depots: []client.DepotStatus{{Depot: exnode.Depot{Site: "slow"}}},
		tasks:  []client.Task{{Kind: "augment", Path: "/<marquee>"}},
		rates: client.RateHistory{
			Step: time.Second, StepCount: 3,
			Sites: []client.SiteRates{
				{Site: "fast", Rates: newRates(1e9)},
				{Site: "slow", Rates: newRates(1e7), Depots: []client.DepotRates{{Name: "<marquee>", Rates: newRates(1e7)}}},
			},
			Limits: []client.Limit{{Resource: transferapi.ResourceDepotDisk, Site: "slow", Depot: "<marquee>"}},
		},
	}
	body := cluster.getPage(t, "", http.StatusOK)
	require.Regexp(t, `(?s)>fast</a>\s*</figcaption>.*"M0 100H1V0H2V100H3V100".*>slow</a>.*disk limited to.*"M0 100H1V99H2V100H3V100"`, body)
	require.Contains(t, body, "augment <span class=\"name\">/&lt;marquee&gt;")
	body += cluster.getPage(t, "site?name=slow", http.StatusOK)
	require.Equal(t, 3, strings.Count(body, "disk limited to"))
	require.NotContains(t, body, "<marquee")
}

// slowCluster takes ten seconds to collect rates, whose StepCount is the number of the call.
type slowCluster struct {
	fakeCluster
	callCount atomic.Int64
}

func (c *slowCluster) GetRateHistory(context.Context, time.Duration) (client.RateHistory, error) {
	time.Sleep(10 * time.Second)
	return client.RateHistory{StepCount: int(c.callCount.Add(1))}, nil
}

func TestSlowDepotsDelayNoPageAndOldRatesAreNotShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache rateCache
		cluster := &slowCluster{}
		for _, step := range []struct {
			pause, expectedWait time.Duration
			expectedCall        int
		}{{0, maxRateWait, 0}, {20 * time.Second, 0, 1}, {time.Second, 0, 1}, {10 * time.Second, 0, 2}, {time.Hour, maxRateWait, 0}} {
			time.Sleep(step.pause)
			startedAt := time.Now()
			history, err := cache.getHistory(t.Context(), cluster, time.Hour)
			require.NoError(t, err)
			require.Equal(t, step.expectedCall, history.StepCount)
			require.Equal(t, step.expectedWait, time.Since(startedAt))
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 3, cluster.callCount.Load())
	})
}

func TestFilteredDamageIsCountedPagedAndExported(t *testing.T) {
	var cluster fakeCluster
	for index := range 4 * damagedPageSize {
		file := client.DamagedFile{Path: fmt.Sprintf("/run&%d/%d", index%2, index), Content: exnode.ContentID(index + 1)}
		if index < 10 {
			file.LostExtents = 1
		}
		cluster.status.DamagedFiles = append(cluster.status.DamagedFiles, file)
	}
	first := cluster.getPage(t, "damaged?path=/run%261", http.StatusOK)
	require.Contains(t, first, "1 to 200 of 400 files")
	require.Contains(t, first, "Lost: 5<")
	second := cluster.getPage(t, findLinks(first, `rel="next"`)[0], http.StatusOK)
	require.Contains(t, second, "201 to 400 of 400 files")
	require.NotContains(t, first+second, "/run&amp;0")

	export := findLinks(first, `id="export"`)[0]
	require.Equal(t, 400, strings.Count(cluster.getPage(t, export, http.StatusOK), `"/run&1/`))
	cluster.status.DamageIsPartial = true
	require.Contains(t, cluster.getPage(t, export, http.StatusServiceUnavailable), "still being counted")
}
