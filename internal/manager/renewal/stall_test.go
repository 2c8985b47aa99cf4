package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// runCatalogClock commits an entry every second for duration, as a leader with a quorum does.
func (s *simulation) runCatalogClock(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		s.applyCommand(&pb.Command{Operation: &pb.Command_AdvanceTime{AdvanceTime: &pb.AdvanceTimeCommand{}}})
	}
}

// storeUnlistedFile stores a file whose allocations have only T left, and returns their keys and the command that lists them.
func (s *simulation) storeUnlistedFile(depot *simulatedDepot) (keys []exnode.ManageKey, commit *pb.Command) {
	command := s.storeFile(depot, 2)
	update := command.GetSaveFiles().GetFiles()[0]
	depot.mutex.Lock()
	defer depot.mutex.Unlock()
	for _, extent := range update.GetExtents() {
		key := exnode.KeySeed(extent.GetReplicas()[0].GetKeySeed()).DeriveManageKey(s.token.GetGeneration(), string(update.GetPath()), extent.GetOffset())
		keys, depot.deadlines[key] = append(keys, key), time.Now().Add(testSettings.MinLease)
	}
	return keys, command
}

func TestCommitKnownOnlyToStoppedManagersKeepsItsLeases(t *testing.T) {
	for phase := range time.Duration(5) { // seconds between two passes
		synctest.Test(t, func(t *testing.T) {
			s := startSimulation(t, 3, 1)
			s.hasRefreshAll.Store(true)
			s.runCatalogClock(testMaxLease + phase*time.Second)
			_, commit := s.storeUnlistedFile(s.depots[0])
			s.noQuorum.Store(true)
			s.restartManagers(s.managers[:2], func() { time.Sleep(3 * testMaxLease) })

			s.noQuorum.Store(false)
			s.applyCommand(commit)
			s.runCatalogClock(2 * testMaxLease)
			requireLapseCount(t, s, 0)
			replicas := s.managers[2].listReplicas(t)
			require.Len(t, replicas, 3)
			for _, replica := range replicas {
				require.Equal(t, exnode.StateVerified, replica.State)
			}
		})
	}
}

func TestUnlistedAllocationsExpireWhileAnyManagerAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		s.hasRefreshAll.Store(true)
		s.managers[2].lagging.Store(true)
		s.runCatalogClock(testMaxLease)
		keys, _ := s.storeUnlistedFile(s.depots[0])
		deadline := s.depots[0].getDeadline(keys[0].AllocationID())
		s.runCatalogClock(testMaxLease)
		require.Equal(t, deadline, s.depots[0].getDeadline(keys[0].AllocationID()))
	})
}

func TestUnlistedAllocationsExpireSoonAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		s.hasRefreshAll.Store(true)
		keys, _ := s.storeUnlistedFile(s.depots[0])
		time.Sleep(3 * testMaxLease)
		require.Positive(t, time.Until(s.depots[0].getDeadline(keys[0].AllocationID())))

		s.runCatalogClock(testSettings.GetUnlistedLease() + time.Second)
		require.Negative(t, time.Until(s.depots[0].getDeadline(keys[0].AllocationID())))
	})
}
