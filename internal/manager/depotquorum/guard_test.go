package depotquorum

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// guardFixture has k = 3, and five sites with one depot each.
type guardFixture struct {
	*catalogtest.Fixture
	guard  *Guard
	depots []catalog.Depot
	uptime int64
}

func runGuardTest(t *testing.T, test func(*testing.T, *guardFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &guardFixture{Fixture: catalogtest.New(t), depots: newDepots("abcde")}
		f.guard = &Guard{OpenView: f.OpenLocalView, Revocations: &identity.Revocations{}, GetEpoch: func() uint64 { return 0 }}
		require.NoError(t, f.guard.Check(time.Now()), "a cluster without depots")
		command := &pb.RegisterDepotsCommand{}
		for _, depot := range f.depots {
			depot.MaxLease = time.Hour
			command.Depots = append(command.Depots, depot.EncodeRecord())
		}
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: command}})
		f.GuardAgainstReplacement(f.guard.Wait)
		test(t, f)
	})
}

// sendHeartbeats delivers one heartbeat of each of depots, and replies at once.
func (f *guardFixture) sendHeartbeats(depots []catalog.Depot, fencedEpoch uint64) {
	time.Sleep(time.Millisecond)
	f.uptime++
	for _, depot := range depots {
		request := &pb.HeartbeatRequest{Incarnation: 1, UptimeNanos: f.uptime, ClusterDigest: []byte{1}, FencedEpoch: fencedEpoch}
		f.guard.RecordHeartbeat(identity.Identity{Name: depot.NodeName, Site: depot.Site}, request)()
	}
}

// hearOnly lets the silence limit pass, and then has depots send the two heartbeats that are evidence.
func (f *guardFixture) hearOnly(depots []catalog.Depot, fencedEpoch uint64) {
	time.Sleep(GetSilenceLimit(f.guard.GetSet()))
	f.sendHeartbeats(depots, fencedEpoch)
	f.sendHeartbeats(depots, fencedEpoch)
}

func (f *guardFixture) purgeTrash(t *testing.T) error {
	_, err := f.Propose(t.Context(), &pb.Command{Operation: &pb.Command_PurgeTrash{PurgeTrash: &pb.PurgeTrashCommand{}}})
	return err
}

func TestManagerThatHearsAMinorityOfSitesPurgesNothing(t *testing.T) {
	runGuardTest(t, func(t *testing.T, f *guardFixture) {
		f.hearOnly(f.depots[:3], 0)
		require.NoError(t, f.purgeTrash(t))

		f.hearOnly(f.depots[:2], 0)
		revision := f.Store.AppliedIndex()
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(f.purgeTrash(t)))
		require.Equal(t, revision, f.Store.AppliedIndex())
		f.AdvanceTime(time.Second) // the managers' other commands pass

		f.guard.Revocations.Add(f.depots[4].NodeName)
		f.hearOnly(f.depots[:2], 0)
		require.NoError(t, f.purgeTrash(t))
	})
}

func TestHeartbeatOfADepotThatHasPromisedALaterEpochIsNoSupport(t *testing.T) {
	runGuardTest(t, func(t *testing.T, f *guardFixture) {
		f.hearOnly(f.depots, 1)
		require.Error(t, f.guard.Check(time.Now()))
	})
}

func TestHeartbeatThatWaitedDuringAPauseIsNoSupport(t *testing.T) {
	runGuardTest(t, func(t *testing.T, f *guardFixture) {
		f.hearOnly(f.depots, 0)
		time.Sleep(GetSilenceLimit(f.guard.GetSet()))

		f.sendHeartbeats(f.depots, 0)

		require.Error(t, f.guard.Check(time.Now()))
	})
}

func TestLateHeartbeatsDelayACommandButDoNotFailIt(t *testing.T) {
	runGuardTest(t, func(t *testing.T, f *guardFixture) {
		f.hearOnly(nil, 0)
		result := make(chan error)
		go func() { result <- f.purgeTrash(t) }()
		time.Sleep(maxWait / 2)

		f.sendHeartbeats(f.depots, 0)
		f.sendHeartbeats(f.depots, 0)

		require.NoError(t, <-result)
	})
}

func TestBackupIsRecordedWithoutDepots(t *testing.T) {
	runGuardTest(t, func(t *testing.T, f *guardFixture) {
		f.hearOnly(nil, 0)
		require.Error(t, f.guard.Check(time.Now()))

		f.MustPropose(t.Context(), &pb.Command{
			Caller: &pb.Caller{Name: "admin", Admin: true}, Operation: &pb.Command_RecordBackup{RecordBackup: &pb.RecordBackupRequest{}},
		})
	})
}
