package reclaim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestPurgesPauseWhileAnotherProgramTakesTheirSpace(t *testing.T) {
	f := newFixture(t, 2)
	f.SetRepairWindow(4 * time.Hour)
	for index := range 8 {
		f.AddTrash(fmt.Sprint("/item-", index), 1)
	}
	f.damageFile("/damaged", 1, 2)
	var deficitBytes int64
	f.EditHeartbeat = func(_ catalog.DepotNumber, request *pb.HeartbeatRequest) { request.DeficitBytes = deficitBytes }
	purger := f.newReclaimer()
	f.ageDamage(purger, 4*time.Hour)
	countItemsAfterPurge := func(takenBytes int64) int {
		itemCount := len(f.runPurger(purger))
		if len(purger.purges) > 0 {
			f.DelistGarbage()
			f.drainFreeQueue(1)
			f.runPurger(purger)
			f.FillDepot(1, 0)
			deficitBytes += takenBytes
			f.SendHeartbeat(1)
			purger.purges[0].reportedAt = time.Now()
		}
		return itemCount
	}

	for _, expected := range []int{7, 6, 6, 6} {
		require.Equal(t, expected, countItemsAfterPurge(audittest.ExtentLength))
	}

	yield := purger.yields["site-01"]
	require.WithinDuration(t, time.Now().Add(15*time.Minute), yield.retryAt, time.Minute)
	yield.retryAt = time.Now()
	for _, expected := range []int{5, 4, 3} {
		require.Equal(t, expected, countItemsAfterPurge(0), "the program has stopped")
	}
}

func TestTrashOutlastsTheRestartOfADepotThatANewLeaderHasNotHeard(t *testing.T) {
	f := newFixture(t, 4)
	f.SetRepairWindow(4 * time.Hour)
	f.AddTrash("/removed", 1, 2, 3)
	f.FillDepot(3, 0)
	_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000}, 1<<20)
	require.NoError(t, err)
	f.Resolver.Directory = directory.New(f.Logger, &f.Revocations)
	for number := range catalog.DepotNumber(3) {
		f.SendHeartbeat(number + 1)
	}
	f.StopDepot(4)
	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())

	f.SetRepairWindow(time.Nanosecond) // the depot is no longer awaited
	require.Empty(t, f.purgeAndListTrash())
}
