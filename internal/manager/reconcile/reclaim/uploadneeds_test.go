package reclaim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestHeartbeatFromBeforeAFreeDoesNotEndItsRelease(t *testing.T) {
	f := newFixture(t, 2)
	f.AddTrash("/older", 1)
	f.AddTrash("/newer", 1)
	f.damageFile("/damaged", 1, 2)
	purger := f.newReclaimer()
	require.Equal(t, []string{"/newer"}, f.runPurger(purger))
	deliverDelayed := f.PrepareHeartbeat(1)
	f.DelistGarbage()
	f.drainFreeQueue(1)
	f.runPurger(purger)

	deliverDelayed()

	for range 3 {
		require.Equal(t, []string{"/newer"}, f.runPurger(purger))
	}
}

func TestUnlistedBytesAreAnUploadsOwnUntilItsClientReportsOtherwise(t *testing.T) {
	const uploadBytes = 8 * audittest.ExtentLength
	for name, doneBytes := range map[string]int64{"all is stored": uploadBytes, "nothing is stored": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.AddTrash("/removed", 1, 2, 3)
			opened, err := f.Catalog.OpenUpload(t.Context(), &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: uploadBytes}, 1<<20)
			require.NoError(t, err)
			for number := catalog.DepotNumber(1); number <= 3; number++ {
				f.FillDepot(number, 0)
				f.SendHeartbeat(number)
			}
			purger := f.newReclaimer()
			update := &pb.UpdateUploadRequest{
				Token: opened.GetToken(), RemainingBytes: uploadBytes, Progress: &pb.UploadProgress{DoneBytes: doneBytes, TotalBytes: uploadBytes},
			}
			for range freshHeartbeatCount {
				require.Equal(t, []string{"/removed"}, f.runPurger(purger))
				f.sendUploadHeartbeat(update)
			}
			require.Equal(t, doneBytes == 0, len(f.runPurger(purger)) == 0)
		})
	}
}

func TestUnclaimedBytesOfAReservationPurgeNothing(t *testing.T) {
	const reservedBytes = 4 * audittest.ExtentLength
	f := newListedFixture(t, 4, 4, 4)
	f.AddTrash("/removed", 1, 2, 3)
	request := &pb.OpenUploadRequest{Root: []byte("/open"), RemainingBytes: reservedBytes, UnclaimedBytes: reservedBytes / 2}
	opened, err := f.Catalog.OpenUpload(t.Context(), request, 1<<20)
	require.NoError(t, err)
	require.Len(t, f.runPurger(f.newReclaimer()), 1)

	f.sendUploadHeartbeat(&pb.UpdateUploadRequest{Token: opened.GetToken(), RemainingBytes: reservedBytes, Progress: &pb.UploadProgress{}})

	require.Empty(t, f.runPurger(f.newReclaimer()))
}
