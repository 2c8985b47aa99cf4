package replicate

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestDepotIsUsedAtItsNewAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := newFakeDepots(3, 1)
		scheduler, moved := depots.startScheduler(t), slices.Clone(depots.candidates)
		moved[2].Address = "new"
		depots.setFault(fault{address: "new"}, 2)
		time.AfterFunc(5*time.Second, func() { scheduler.UpdateCandidates(moved) })
		depots.mustRunJob(t, scheduler, newRandomJob(4, 1<<20))
	})
}
