package replicate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeExtentIsReportedOnceBeforeItsReplicasAreSealed(t *testing.T) {
	for length, expectedCount := range map[int64]int{minAnnouncedLength - 1: 0, minAnnouncedLength: 1, 2 * MaxBatchBytes: 1} {
		synctest.Test(t, func(t *testing.T) {
			depots := newFakeDepots(3, 1)
			depots.setFault(fault{slowness: time.Second}, 0, 1, 2)
			for _, candidate := range depots.candidates {
				depots.disks[candidate.ID] = &fakeDisk{rate: 2 * float64(length)}
			}
			job := newRandomJob(1, length)
			var reported []*Extent
			job.OnReadable = func(extent *Extent) {
				if len(job.Extents[0].Replicas) < 3 {
					reported = append(reported, extent)
				}
			}
			depots.mustRunJob(t, depots.startScheduler(t), job)
			require.Len(t, reported, expectedCount)
			for _, extent := range reported {
				require.Equal(t, job.Extents[0].Digest, extent.Digest)
				require.ElementsMatch(t, job.Extents[0].Replicas, extent.Replicas)
			}
		})
	}
}
