package reclaim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestTrashOutlastsTheRestartOfADepotWithFreeSpace(t *testing.T) {
	for _, need := range []string{"upload", "drain", "repair"} {
		t.Run(need, func(t *testing.T) {
			f := newListedFixture(t, 8, 8, 1, 8, 8)
			f.AddTrash("/removed", 1, 2, 3)
			switch need {
			case "upload":
				f.loseDepots(5)
				_, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: 1000}, 1<<20)
				require.NoError(t, err)
			case "drain":
				f.SaveFile("/file", 1, 1, 2, 5)
				f.drainSite("site-05")
			case "repair":
				f.SaveFile("/file", 1, 1, 2, 5)
				f.loseDepots(5)
			}
			f.SendHeartbeats()
			f.StopDepot(4)
			require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())

			f.SetRepairWindow(time.Nanosecond) // the depot is no longer awaited
			require.Empty(t, f.purgeAndListTrash())
		})
	}
}

func TestRestartOfAHolderPurgesNothingForAPinThatWaits(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 1)
	f.AddTrash("/removed", 1, 2, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Replicas: 4, Sites: []string{"site-04"}})
	f.SendHeartbeats()
	f.StopDepot(3)

	require.Equal(t, []string{"/removed"}, f.purgeAndListTrash())
}

func TestLoweredCapacityPurgesOnlyWhatCannotMove(t *testing.T) {
	f := newListedFixture(t, 8, 8, 8, 8)
	f.AddTrash("/older", 1, 2, 3)
	f.AddTrash("/newer", 1, 2, 3)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.ReportListedSpace([]int64{2, 8, 8, 8})
	f.StopDepot(2)
	require.Len(t, f.purgeAndListTrash(), 2, "site 4 has room, although nothing moves while depot 2 is down")

	f.ReportListedSpace([]int64{2, 8, 8, 0})
	require.Equal(t, []string{"/newer"}, f.purgeAndListTrash())
}
