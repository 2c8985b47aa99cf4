package replicate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestPreferredSiteGetsAReplicaOnlyWhileItKeepsUp(t *testing.T) {
	const preferredIndex = 7
	for name, siteFault := range map[string]fault{"healthy": {}, "paused": paused, "slow": {slowness: time.Minute}, "down": {isDown: true}} {
		for _, size := range []int64{1000, 3 << 20, 8 << 20} {
			synctest.Test(t, func(t *testing.T) {
				depots := newFakeDepots(10, 1)
				depots.setFault(siteFault, preferredIndex)
				job, site := newRandomJob(1, size), depots.candidates[preferredIndex].Site
				job.PreferredSites = []exnode.Site{site}
				require.Less(t, depots.mustRunJob(t, depots.startScheduler(t), job), 3*minPreferredHopTime, "%s, size %d", name, size)
				require.Equal(t, name == "healthy", slices.Contains(job.Extents[0].Sites, site), "%s, size %d", name, size)
			})
		}
	}
}
