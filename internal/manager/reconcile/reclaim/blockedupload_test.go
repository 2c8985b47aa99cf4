package reclaim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestBytesInFlightThatFillTheDepotsCountOnceAgainstTheTrash(t *testing.T) {
	f := newSizedFixture(t, 3, 16*audittest.ExtentLength) // the slack is one extent
	for index := range 12 {
		f.AddTrash(fmt.Sprint("/item-", index), 1, 2, 3)
	}
	opened, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 6 * audittest.ExtentLength}, 1<<30)
	require.NoError(t, err)
	fillDepots := func() {
		for number := catalog.DepotNumber(1); number <= 3; number++ {
			f.FillDepot(number, 0)
			f.SendHeartbeat(number)
		}
	}
	fillDepots()
	purger := f.newReclaimer()
	require.Len(t, f.runPurger(purger), 9, "4 of the 6 extents are stored")
	require.Len(t, f.runPurger(purger), 9, "the purged space is pending")

	f.DelistGarbage()
	for number := catalog.DepotNumber(1); number <= 3; number++ {
		f.drainFreeQueue(number)
	}
	purger.purges = nil
	fillDepots()
	for range freshHeartbeatCount {
		require.Len(t, f.runPurger(purger), 9, "all extents may be stored")
		f.sendUploadHeartbeat(&pb.UpdateUploadRequest{Token: opened.GetToken(), RemainingBytes: 6 * audittest.ExtentLength})
	}
	require.Len(t, f.runPurger(purger), 3, "the client has stored nothing, so the unlisted bytes are orphans")
}
