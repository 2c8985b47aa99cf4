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
