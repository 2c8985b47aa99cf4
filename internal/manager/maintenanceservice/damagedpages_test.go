package maintenanceservice

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestNextPageOfDamagedFilesSkipsNoneAfterRepair(t *testing.T) {
	damage := plan.Damage{UnderReplicatedExtents: 1}
	ranking := []plan.DamagedContent{{Content: 1, Damage: damage}, {Content: 2, Damage: damage}, {Content: 3, Damage: damage}}
	require.Zero(t, findPageStart(ranking, nil))
	for repairedCount := range 3 {
		remaining := ranking[repairedCount:]
		require.Equal(t, ranking[2:], remaining[findPageStart(remaining, &pb.DamagedFile{ContentId: 2, UnderReplicatedExtents: 1}):])
	}
}

func TestPagesListEveryDamagedFileAlthoughASurveyKeepsOnlyTheWorst(t *testing.T) {
	service, c := startService(t, 1<<20)
	service.maxRankedFiles = 3
	var expected, actual []string
	for index := range 8 {
		c.SaveFile(fmt.Sprint("/", index), 1+index, 5)
		expected = slices.Insert(expected, 0, fmt.Sprint("/", index))
	}
	c.StopDepot(5)

	for request := (&pb.ListDamagedFilesRequest{Limit: 2}); len(actual) < len(expected); {
		page, err := service.ListDamagedFiles(t.Context(), request)
		require.NoError(t, err)
		require.NotEmpty(t, page.GetFiles())
		require.Equal(t, []int64{int64(len(actual)), 8}, []int64{page.GetPrecedingFiles(), page.GetTotalFiles()})
		for _, request.After = range page.GetFiles() {
			actual = append(actual, string(request.GetAfter().GetPath()))
		}
	}

	require.Equal(t, expected, actual)
	sums, err := service.ListDamagedFiles(t.Context(), &pb.ListDamagedFilesRequest{SummedPaths: [][]byte{[]byte("/0")}})
	require.NoError(t, err)
	require.True(t, sums.GetIsPartial())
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
