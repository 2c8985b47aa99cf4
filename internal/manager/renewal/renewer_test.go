package renewal

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// healthyMargin is 2L/3, less a scheduler pass and a request.
const healthyMargin = testMaxLease*2/3 - 2*time.Second

func stallRequest(ctx context.Context, _ []exnode.ManageKey) error {
	<-ctx.Done()
	return ctx.Err()
}

func refuseRequest(context.Context, []exnode.ManageKey) error {
	return errors.New("connection refused")
}

func TestHealthyManagersSweepEachDepotOncePerPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 5, 20)
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots...)
		for _, depot := range s.depots {
			require.LessOrEqual(t, len(listRefreshTimes(depot)), 13, "jitter shortens a period to at least L/4")
		}
	})
}

// A stalled leader once went on to let every lease expire (etcd issue 15247).
func TestLastManagerRenewsEverythingWithoutQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 5, 20)
		time.Sleep(testMaxLease / 2)
		s.noQuorum.Store(true)
		for _, manager := range s.managers[:4] {
			manager.stop()
		}
		time.Sleep(5 * testMaxLease)
		requireLeaseMargin(t, testMaxLease/2, s.depots...)
	})
}

// Calls to slow peers once held the semaphore that renewals needed (CockroachDB issue 16565).
func TestStalledDepotsDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 100)
		for _, depot := range s.depots[10:] {
			depot.setFault(stallRequest)
		}
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots[:10]...)
	})
}

func TestDepotKeepsItsLeasesThroughAnOutageOfHalfALease(t *testing.T) {
	for name, fault := range map[string]func(context.Context, []exnode.ManageKey) error{"stall": stallRequest, "refusal": refuseRequest} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSimulation(t, 1, 30)
				for _, depot := range s.depots { // each outage starts at another phase of the period
					time.Sleep(time.Second)
					depot.setFault(fault)
					time.AfterFunc(testMaxLease/2, func() { depot.setFault(nil) })
				}
				time.Sleep(2 * testMaxLease)
				requireLeaseMargin(t, time.Second, s.depots...)
			})
		})
	}
}

// A restart once gave all leases one deadline for good (etcd issue 8097).
func TestSimultaneousLeasesSpreadOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 200)
		spreadAt := time.Now().Add(3 * testMaxLease)
		time.Sleep(5 * testMaxLease)
		countsBySecond := map[int64]int{}
		for _, refreshedAt := range listRefreshTimes(s.depots...) {
			if refreshedAt.After(spreadAt) {
				countsBySecond[refreshedAt.Unix()]++
				require.Less(t, countsBySecond[refreshedAt.Unix()], len(s.depots)/3)
			}
		}
	})
}

// A partial listing was once taken for a complete one (JuiceFS issue 6479).
func TestPartialSweepExtendsNoReportedLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		manager, depot := s.managers[0], s.depots[0]
		time.Sleep(testMaxLease)
		s.saveFile(manager, depot, sweepBatchSize+10)
		deadline := time.Now().Add(testMaxLease)
		depot.setFault(func(ctx context.Context, keys []exnode.ManageKey) error {
			if len(keys) < sweepBatchSize {
				return refuseRequest(ctx, keys)
			}
			return nil
		})
		time.Sleep(testMaxLease * 3 / 4)
		require.False(t, manager.resolver.Leases.GetCoverage(depot.ID).EarliestDeadline.After(deadline))

		depot.setFault(nil)
		time.Sleep(testMaxLease)
		requireLeaseMargin(t, time.Second, depot)
	})
}

// encodeMark returns the command that records state for a replica on depot 1.
func encodeMark(row catalog.IndexRow, state pb.ReplicaState) *pb.Command {
	marks := []*pb.MarkReplicasCommand_Mark{{Replica: row.EncodeReplicaReference(1, row.Key), State: state}}
	return &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: &pb.MarkReplicasCommand{Marks: marks}}}
}

// Good copies were once written off together as suspect (Rucio issue 4170).
func TestSuspectReplicasAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		for row, err := range s.managers[0].fixture.GetView().ScanDepotIndex(1, catalog.IndexRow{}) {
			require.NoError(t, err)
			s.applyCommand(encodeMark(row, pb.ReplicaState_REPLICA_STATE_CORRUPT))
		}
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots...)
		require.Equal(t, exnode.StateCorrupt, s.managers[0].listReplicas(t)[0].State)
	})
}

func TestUnappliedLogEntriesAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		s.noQuorum.Store(true)
		s.managers[0].tail.Store(&[]consensus.Entry{{Command: s.encodeCommand(s.storeFile(s.depots[0], 3))}})
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, healthyMargin, s.depots...)
	})
}

func TestSweepsOfALaggingManagerDoNotCoverNewReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 20)
		s.managers[1].lagging.Store(true)
		time.Sleep(testMaxLease)
		for _, depot := range s.depots {
			s.saveFile(s.managers[0], depot, 1)
		}
		time.Sleep(3 * testMaxLease)
		requireLeaseMargin(t, testMaxLease/2, s.depots...)
	})
}

func TestRestartedManagerLearnsItsOwnSweepsFromItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 10)
		time.Sleep(5 * time.Second)
		previousCount := len(listRefreshTimes(s.depots...))
		s.restartManagers(s.managers[:1], func() {})
		time.Sleep(5 * time.Second)
		require.Len(t, listRefreshTimes(s.depots...), previousCount)
	})
}

func TestUnknownLeaseAndDepotRestartCauseAPromptRefresh(t *testing.T) {
	for name, causeSweep := range map[string]func(*simulation){
		"unknown lease": func(s *simulation) { s.saveFile(nil, s.depots[0], 1) },
		"depot restart": func(s *simulation) { s.managers[0].receiveHeartbeat(s.t, s.depots[0], 2) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startSimulation(t, 1, 1)
				time.Sleep(5 * time.Second)
				previousCount := len(listRefreshTimes(s.depots...))
				causeSweep(s)
				time.Sleep(5 * time.Second)
				require.Len(t, listRefreshTimes(s.depots...), previousCount+1)
			})
		})
	}
}

func TestOlderViewDoesNotUseASweepThatSkippedADelistedReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		manager, depot := s.managers[0], s.depots[0]
		s.saveFile(manager, depot, 1)
		time.Sleep(5 * time.Second)
		view := manager.fixture.GetView()
		rows, _, err := catalog.Collect(view.ScanDepotIndex(1, catalog.IndexRow{}), 1)
		require.NoError(t, err)
		extent, _, err := view.GetExtent(rows[0].ExtentID)
		require.NoError(t, err)
		getLease := func() time.Duration { return manager.resolver.ResolveExtent(view, extent).Replicas[0].LeaseRemaining }

		initialLease := getLease()
		s.applyCommand(encodeMark(rows[0], pb.ReplicaState_REPLICA_STATE_ABSENT))
		time.Sleep(testMaxLease / 3)
		require.Equal(t, initialLease-testMaxLease/3, getLease())
		time.Sleep(testMaxLease)
		require.Zero(t, getLease())
	})
}

func TestConfirmationBringsAnOfflineDepotBackAtEveryManager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		manager, depot := s.managers[1], s.depots[0]
		manager.receiveHeartbeat(t, depot, 0)
		time.Sleep(5 * time.Second)
		s.saveFile(s.managers[0], depot, 1)
		time.Sleep(time.Millisecond)
		manager.resolver.Directory.ReportUnreachable(depot.ID)
		time.Sleep(time.Second)
		require.True(t, manager.resolver.Directory.Get(depot.ID).IsOffline(), "the confirmation preceded the failure")

		s.saveFile(s.managers[0], depot, 1)
		require.Equal(t, exnode.StateVerified, manager.listReplicas(t)[2].State)
		require.False(t, manager.resolver.Directory.Get(depot.ID).IsOffline())
	})
}

func TestAbsenceIsVisibleWithoutQuorumAndRecordedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 2)
		time.Sleep(time.Second)
		s.noQuorum.Store(true)
		s.depots[0].deleteAllocations()
		time.Sleep(2 * testMaxLease)
		for _, manager := range s.managers {
			require.Equal(t, exnode.StateAbsent, manager.listReplicas(t)[0].State)
		}
		requireLeaseMargin(t, healthyMargin, s.depots[1])

		s.noQuorum.Store(false)
		time.Sleep(5 * time.Second)
		require.Empty(t, s.managers[0].listReplicas(t))
		requireLapseCount(t, s, 0)
	})
}

func TestLapseIsCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 3, 1)
		s.depots[0].setFault(refuseRequest)
		time.Sleep(2 * testMaxLease)
		require.Equal(t, exnode.StateUnreachable, s.managers[0].listReplicas(t)[0].State)
		requireLapseCount(t, s, 0)

		s.depots[0].setFault(nil)
		time.Sleep(testMaxLease)
		require.Empty(t, s.managers[0].listReplicas(t))
		requireLapseCount(t, s, 1)
	})
}

func TestDepotThatCannotBeRenewedGoesOfflineBeforeItsLeasesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		manager, depot := s.managers[0], s.depots[0]
		depot.setFault(stallRequest)
		time.Sleep(testMaxLease * 3 / 4)
		manager.receiveHeartbeat(t, depot, 0)
		require.True(t, manager.resolver.Directory.Get(depot.ID).IsOffline())

		depot.setFault(nil)
		time.Sleep(testMaxLease / 4)
		manager.receiveHeartbeat(t, depot, 0)
		require.True(t, manager.resolver.Directory.Get(depot.ID).Online)
	})
}

func TestRevokedDepotIsRenewedButStaysOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 2, 1)
		manager, depot := s.managers[0], s.depots[0]
		requireOfflineForALease := func() {
			offlineSince := manager.resolver.Directory.Get(depot.ID).OfflineSince
			require.NotZero(t, offlineSince)
			time.Sleep(testMaxLease)
			require.Equal(t, offlineSince, manager.resolver.Directory.Get(depot.ID).OfflineSince)
		}
		manager.receiveHeartbeat(t, depot, 0)
		s.revocations.Add(depot.Address)
		go manager.resolver.Directory.Run(t.Context())
		time.Sleep(time.Second)
		requireOfflineForALease()

		s.restartManagers(s.managers, func() {})
		go manager.resolver.Directory.Run(t.Context())
		time.Sleep(5 * time.Second)
		requireOfflineForALease()
		requireLeaseMargin(t, testMaxLease/2, depot)
	})
}

func requireLapseCount(t *testing.T, s *simulation, expected int64) {
	t.Helper()
	count, err := s.managers[0].fixture.GetView().GetLapsedLeaseCount()
	require.NoError(t, err)
	require.Equal(t, expected, count)
}
