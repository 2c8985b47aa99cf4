package maintenanceservice

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/reconcile"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestNextPageOfDamagedFilesSkipsNoneAfterRepair(t *testing.T) {
	damage := reconcile.Damage{UnderReplicatedExtents: 1}
	ranking := []reconcile.DamagedContent{{Content: 1, Damage: damage}, {Content: 2, Damage: damage}, {Content: 3, Damage: damage}}
	require.Zero(t, findPageStart(ranking, nil))
	for repairedCount := range 3 {
		remaining := ranking[repairedCount:]
		require.Equal(t, ranking[2:], remaining[findPageStart(remaining, &pb.DamagedFile{ContentId: 2, UnderReplicatedExtents: 1}):])
	}
}

func TestSumOfDamageCoversMoreFilesThanAPage(t *testing.T) {
	service, c := startService(t, 1<<30)
	for index := range maxDamagedFilePage {
		c.SaveFile(fmt.Sprint("/run/first/", index), 1, 5)
	}
	c.SaveFile("/run/last/deep/lost", 1, 5)
	c.SaveFile("/run/last/at-risk", 1, 4, 5)
	c.SaveFile("/run/las", 2, 4)
	c.StopDepot(5)
	paths := [][]byte{[]byte("/run/first"), []byte("/run/last"), []byte("/run/las"), []byte("/run/last/at-risk")}
	response, err := service.ListDamagedFiles(t.Context(), &pb.ListDamagedFilesRequest{SummedPaths: paths})
	require.NoError(t, err)
	var sums [][2]int64
	for _, sum := range response.GetFiles() {
		sums = append(sums, [2]int64{sum.GetUnderReplicatedExtents(), sum.GetLostExtents()})
	}
	require.Equal(t, [][2]int64{{maxDamagedFilePage, maxDamagedFilePage}, {2, 1}, {0, 0}, {1, 0}}, sums)
}
