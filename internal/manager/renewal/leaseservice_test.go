package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestDelayedPollUnderstatesTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target, depot := lease.NewTable(), lease.NewTable(), exnode.NewDepotID()
		sentAt := time.Now()
		source.RecordSweep(depot, lease.Sweep{Revision: 1, StartedAt: sentAt, Deadline: sentAt.Add(time.Minute)})
		time.Sleep(time.Second)
		response, err := NewLeaseService(source).PollLeases(t.Context(), &pb.PollLeasesRequest{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		require.NoError(t, mergeObservations(target, response.GetObservations(), sentAt))
		require.Equal(t, sentAt.Add(59*time.Second), target.GetStatus(depot, lease.Replica{Added: 1, ListedAt: 1}).Deadline)
	})
}

func TestPollCursorPagesAndRestartsWithTheProcess(t *testing.T) {
	table := lease.NewTable()
	for range maxPageItems + 1 {
		table.RecordSweep(exnode.NewDepotID(), lease.Sweep{Revision: 1, StartedAt: time.Now()})
	}
	service := NewLeaseService(table)
	first, err := service.PollLeases(t.Context(), &pb.PollLeasesRequest{})
	require.NoError(t, err)
	require.True(t, first.GetMore())

	second, err := service.PollLeases(t.Context(), &pb.PollLeasesRequest{Cursor: first.GetCursor()})
	require.NoError(t, err)
	require.Len(t, second.GetObservations(), 1)
	require.False(t, second.GetMore())

	restarted, err := NewLeaseService(table).PollLeases(t.Context(), &pb.PollLeasesRequest{Cursor: second.GetCursor()})
	require.NoError(t, err)
	require.Len(t, restarted.GetObservations(), maxPageItems)
}

func FuzzMergeObservations(f *testing.F) {
	seed, err := proto.Marshal(&pb.PollLeasesResponse{Observations: []*pb.LeaseObservation{
		encodeObservation(lease.Observation{Sweep: lease.Sweep{Revision: 1, Deadline: time.Now(), Absent: []exnode.ManageKey{{1}}}}),
	}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		table, response := lease.NewTable(), &pb.PollLeasesResponse{}
		if proto.Unmarshal(data, response) == nil && mergeObservations(table, response.GetObservations(), time.Now()) == nil {
			require.Empty(t, table.ListObservations(0), "merged observations are not passed on")
		}
	})
}

func TestConfirmationOfAnEarlierReleaseIsNoSweep(t *testing.T) {
	const observationsField, confirmationField = 1, 3 // in catalog formats 1 to 4
	table, depot := lease.NewTable(), exnode.NewDepotID()
	table.ObserveLoad(depot, 1)
	confirmation, err := proto.Marshal(&pb.LeaseObservation{DepotId: depot[:], Revision: 2, RemainingNanos: new(int64(time.Hour))})
	require.NoError(t, err)
	confirmation = protowire.AppendVarint(protowire.AppendTag(confirmation, confirmationField, protowire.VarintType), 1)
	encoded, response := protowire.AppendTag(nil, observationsField, protowire.BytesType), &pb.PollLeasesResponse{}
	require.NoError(t, proto.Unmarshal(protowire.AppendBytes(encoded, confirmation), response))

	require.NoError(t, mergeObservations(table, response.GetObservations(), time.Now()))
	require.Zero(t, table.GetStatus(depot, lease.Replica{Added: 1, ListedAt: 2}).Deadline)
}
