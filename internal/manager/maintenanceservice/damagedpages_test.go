package maintenanceservice

import (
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
