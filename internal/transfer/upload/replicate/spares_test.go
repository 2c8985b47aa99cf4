package replicate

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallTransferLeavesSilentDepotsBeforeTheStallTimeout(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			depots, random := newFakeDepots(10, 1), rand.New(rand.NewPCG(seed, 0))
			depots.setFault(paused, 0, random.IntN(10), random.IntN(10)) // depot 0 is always the first hop
			require.Less(t, depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, 64<<10)), baseStallTimeout, "seed %d", seed)
		})
	}
}

func TestDepotThatResumesDoesNotRaiseTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(10, 1)
		depots.setFault(fault{silence: baseStallTimeout * 3 / 2}, 0)
		scheduler := depots.startScheduler(t)
		depots.mustRunJob(t, scheduler, newRandomJob(1, 64<<10))
		time.Sleep(time.Minute)
		require.Equal(t, baseStallTimeout, scheduler.GetStallTimeout())
	})
}

func TestUniformlySlowDepotsGetTheBytesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(10, 1)
		for index := range depots.candidates {
			depots.setFault(fault{silence: 2 * minOverdueAge}, index)
		}
		depots.mustRunJob(t, depots.startScheduler(t), newRandomJob(1, 64<<10))
		require.EqualValues(t, 1, depots.storeCount.Load())
	})
}
