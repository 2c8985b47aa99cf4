package session

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDepotsThatTrashHasFilledStillAllowLargeExtents(t *testing.T) {
	var directory []*pb.DepotInfo
	for index := range 3 {
		id := exnode.NewDepotID()
		depot := &pb.Depot{Id: id[:], Site: fmt.Sprint("site-", index), Address: "127.0.0.1:1"}
		directory = append(directory, &pb.DepotInfo{Depot: depot, Online: true, CapacityBytes: 1 << 40})
	}
	s := &Session{Policy: exnode.Policy{MinReplicas: 3}}
	require.Len(t, s.readDirectory(directory), 3)
	require.EqualValues(t, 64<<30, s.GetDepotFreeBytes())
}
