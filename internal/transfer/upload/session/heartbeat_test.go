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

func TestChangedDepotsAreMergedAndAWholeListReplaces(t *testing.T) {
	newInfo := func(number uint32, isOnline bool) *pb.DepotInfo {
		return &pb.DepotInfo{Depot: &pb.Depot{Number: number}, Online: isOnline}
	}
	s := &Session{depots: []*pb.DepotInfo{newInfo(1, true), newInfo(3, true)}}
	changes := []*pb.DepotInfo{newInfo(2, true), newInfo(3, false)}
	s.mergeDepots(&pb.UpdateUploadResponse{Depots: changes, DepotsVersion: 7, HasOnlyChangedDepots: true})
	require.Equal(t, []*pb.DepotInfo{newInfo(1, true), newInfo(2, true), newInfo(3, false)}, s.depots)
	require.EqualValues(t, 7, s.newUpdateRequest(0).GetDepotsVersion())

	s.mergeDepots(&pb.UpdateUploadResponse{Depots: changes})
	require.Equal(t, changes, s.depots)
}

func TestExtraBytesAreReportedAndGivenBack(t *testing.T) {
	s := &Session{}
	s.reservation.claimedBytes.Store(100)
	s.reservation.grantedBytes.Store(150)
	require.EqualValues(t, 50, s.newUpdateRequest(150).GetProgress().GetUnclaimedBytes())

	s.dropExtraBytes()

	request := s.newUpdateRequest(s.reservation.grantedBytes.Load())
	require.EqualValues(t, 100, request.GetRemainingBytes())
	require.NotNil(t, request.GetProgress(), "an unset progress would keep the earlier figure")
	require.Zero(t, request.GetProgress().GetUnclaimedBytes())
}
