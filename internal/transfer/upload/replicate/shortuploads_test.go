package replicate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/placement"
)

// saveShortRuns saves runs that each take under a second, with the directory that the depots' heartbeats would give.
// It returns the share of the bytes that each site has stored.
func (f *fakeDepots) saveShortRuns(t *testing.T, runCount int) map[exnode.Site]float64 {
	const runBytes = 32 << 20
	for index := range runCount {
		for index, candidate := range f.candidates {
			f.candidates[index].LinkRate = f.getLoad(candidate.Depot).GetLinkRate()
		}
		f.saveRun(t, host{formatSite(0), "client"}, uint64(index), runBytes, nil)
	}
	shares := map[exnode.Site]float64{}
	for _, candidate := range f.candidates {
		shares[candidate.Site] += float64(f.disks[candidate.ID].storedBytes) / float64(runCount*runBytes)
	}
	return shares
}

func newFastPool() *fakeDepots {
	depots := collaboration{links: slices.Repeat([]siteLink{{1000 * megabit, 5 * time.Millisecond}}, 6), depotCount: 2}.newDepots()
	for _, candidate := range depots.candidates {
		depots.disks[candidate.ID] = &fakeDisk{rate: 1e9}
	}
	return depots
}

func TestShortUploadsUseASiteWhoseFirstFillWaitedForItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFastPool()
		for _, candidate := range depots.candidates {
			fill := placement.Fill{Size: 100e6}
			if candidate.Site == formatSite(1) {
				fill.Size = 1 << 20
			}
			depots.updateMeter(candidate.Depot, func(meter *placement.LoadMeter) {
				meter.RecordFill(time.Now().Add(-1500*time.Millisecond), fill, fill.Size, 0, 1)
				meter.RecordFill(time.Now(), fill, -fill.Size, fill.Size, -1)
			})
		}
		require.Greater(t, depots.saveShortRuns(t, 60)[formatSite(1)], 0.2, "an equal share is 0.4")
	})
}

func TestShortUploadsSeldomTryASlowSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFastPool()
		depots.network.setRate(host{site: formatSite(1)}, 10*megabit)
		startedAt := time.Now()
		depots.saveShortRuns(t, 100)
		elapsed := time.Since(startedAt)
		startedAt = time.Now()
		newFastPool().saveShortRuns(t, 100)
		require.Less(t, elapsed.Seconds(), 1.25*time.Since(startedAt).Seconds())
	})
}
