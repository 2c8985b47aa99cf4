package renewal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func (d *simulatedDepot) getRenewalCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.renewalCount
}

func TestSteadyUploadsAddNoSweeps(t *testing.T) {
	const saveCount = 1500
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		for index := range saveCount {
			s.saveFile(s.managers[index%3], s.depots[0], 1)
			time.Sleep(testMaxLease / saveCount)
		}
		require.LessOrEqual(t, len(listRefreshTimes(s.depots...)), 5, "the first sweep, and one for each L/4")
		time.Sleep(testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots...)
	})
}

func TestUnknownLeasesAreRefreshedAloneAndByOneManager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		depot := s.depots[0]
		s.saveFile(s.managers[0], depot, 100)
		time.Sleep(4 * time.Second)
		previousCount := depot.getRenewalCount()
		s.saveFile(nil, depot, 3)
		time.Sleep(6 * time.Second)
		require.Equal(t, previousCount+3, depot.getRenewalCount())
		for _, manager := range s.managers {
			require.Zero(t, manager.resolver.Leases.GetCoverage(depot.ID).UnknownSince)
		}
	})
}

func TestAbsentReplicaWithAnUnknownLeaseGetsNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		time.Sleep(4 * time.Second)
		rollBack := s.depots[0].takeSnapshot()
		s.saveFile(nil, s.depots[0], 1)
		rollBack()
		time.Sleep(6 * time.Second)
		s.depots[0].setFault(refuseRequest)
		for _, manager := range s.managers {
			require.Equal(t, exnode.StateAbsent, manager.listReplicas(t)[1].State)
		}
	})
}

func TestUnknownLeasesOnAStalledDepotAreRefreshedWhenItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		time.Sleep(4 * time.Second)
		s.depots[0].setFault(stallRequest)
		s.saveFile(nil, s.depots[0], 1)
		time.Sleep(testMaxLease / 2)
		s.depots[0].setFault(nil)
		time.Sleep(2 * testMaxLease)
		requireLeaseMargin(t, testMaxLease/4, s.depots...)
	})
}

func TestRestartedManagerLearnsOfRecentUploadsWithoutASweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		time.Sleep(4 * time.Second)
		s.saveFile(s.managers[0], s.depots[0], 10)
		previousCount := s.depots[0].getRenewalCount()
		s.restartManagers(s.managers[:1], func() {})
		time.Sleep(6 * time.Second)
		require.Equal(t, previousCount, s.depots[0].getRenewalCount())
		require.Zero(t, s.managers[0].resolver.Leases.GetCoverage(s.depots[0].ID).UnknownSince)
	})
}

func TestForgottenDepotLeavesNoStateAndIsRenewedIfItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		s.depots[0].deleteAllocations()
		time.Sleep(testMaxLease)
		s.applyCommand(&pb.Command{Operation: &pb.Command_ForgetDepots{ForgetDepots: &pb.ForgetDepotsCommand{DepotNumbers: []uint32{1}}}})
		time.Sleep(testSettings.MinLease)
		for _, manager := range s.managers {
			manager.renewer.mutex.Lock()
			require.Empty(t, manager.renewer.states)
			manager.renewer.mutex.Unlock()
			require.Zero(t, manager.resolver.Leases.GetCoverage(s.depots[0].ID))
		}

		s.saveFile(s.managers[0], s.depots[0], 1)
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots...)
	})
}
