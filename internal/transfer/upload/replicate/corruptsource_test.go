package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaThatAPullFindsCorruptDoesNotCount(t *testing.T) {
	// With a slow disk, the first replica is not sealed yet when the pull fails.
	for name, disk := range map[string]*fakeDisk{"sealed": nil, "filling": {rate: 8 << 20}} {
		for _, extentSize := range []int64{64 << 10, 8 << 20} {
			synctest.Test(t, func(t *testing.T) {
				depots, job := newFakeDepots(5, 1), newRandomJob(4, extentSize)
				depots.setFault(fault{isCorrupt: true}, 0)
				depots.disks[depots.candidates[0].ID] = disk
				depots.mustRunJob(t, depots.startScheduler(t), job)
				for _, extent := range job.Extents {
					require.NotContains(t, extent.Sites, depots.candidates[0].Site, "%s, %d bytes", name, extentSize)
				}
				time.Sleep(time.Second)
				require.Equal(t, 3*len(job.Extents), depots.countAllocations(), "the corrupt replicas are freed")
			})
		}
	}
}

func TestJobFailsIfTooFewDepotsReturnItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(4, 1)
		depots.setFault(fault{isCorrupt: true}, 0, 1, 2, 3)
		_, err := runJob(t, depots.startScheduler(t), newRandomJob(1, 1<<20))
		require.ErrorContains(t, err, "2 depots have returned wrong bytes")
	})
}
