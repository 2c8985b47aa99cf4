package audit_test

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func listStoredStates(c *audittest.Cluster) []exnode.ReplicaState {
	var states []exnode.ReplicaState
	for _, replica := range c.ListExtents("/file")[0].Replicas {
		states = append(states, replica.State)
	}
	return states
}

func verifyFile(t *testing.T, c *audittest.Cluster) []exnode.ReplicaState {
	var states []exnode.ReplicaState
	for _, replica := range c.Auditor.VerifyExtents(t.Context(), c.Catalog.GetView().Depots(), c.ListExtents("/file"))[0].Replicas {
		states = append(states, replica.State)
	}
	return states
}

func TestVerifyKeepsAbsentCorruptAndUnreachableApart(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 4, 1<<20)
	c.SaveFile("/file", 1, 1, 2, 3, 4)
	replicas := c.ListExtents("/file")[0].Replicas
	c.Depots[2].Corrupt(replicas[1].Key.ReadKey())
	c.Depots[3].Stop()
	require.NoError(t, c.DepotClient.Free(t.Context(), c.Depots[4].Depot, []exnode.ManageKey{replicas[3].Key}))

	require.Equal(t, []exnode.ReplicaState{"verified", "corrupt", "unreachable", "absent"}, verifyFile(t, c))
	require.Equal(t, []exnode.ReplicaState{"verified", "corrupt", "verified"}, listStoredStates(c))

	c.Depots[2].Corrupt(replicas[1].Key.ReadKey()) // inverts the byte back
	verifyFile(t, c)
	require.Equal(t, []exnode.ReplicaState{"verified", "verified", "verified"}, listStoredStates(c))
}

func TestSlowDepotIsNotAwaitedForAnExtentThatIsDamagedOnAllOthers(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 3, 1<<20)
	c.SaveFile("/file", 2, 1, 2, 3)
	extents := c.ListExtents("/file")
	c.Depots[2].Corrupt(extents[0].Replicas[1].Key.ReadKey())
	c.Depots[3].Corrupt(extents[0].Replicas[2].Key.ReadKey())
	c.Depots[1].Pause()
	defer c.Depots[1].Resume()

	var replaced []catalog.ExtentID
	replace := func(_ context.Context, ids []catalog.ExtentID, _ []catalog.DepotNumber) bool {
		replaced = ids
		return !slices.Contains(ids, extents[0].ExtentID) // no copy of it has a source
	}
	observed := c.Auditor.VerifyOrReplace(t.Context(), c.Catalog.GetView().Depots(), extents, replace)
	require.Equal(t, []catalog.ExtentID{extents[1].ExtentID}, replaced)
	require.Empty(t, exnode.AssessHealth(observed[0].Replicas, 0).Sites)
}

func TestRevokedDepotCountsAsUnreachable(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	c.SaveFile("/file", 1, 1, 2)
	revoked, _ := c.Catalog.GetView().Depots().Get(2)
	revoked.NodeName = "depot-002"
	registration := &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{revoked.EncodeRecord()}}
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: registration}})
	c.Revocations.Add(revoked.NodeName)

	require.Equal(t, []exnode.ReplicaState{"verified", "unreachable"}, verifyFile(t, c))
}

func TestReportedReplicaIsMarkedOnlyIfItIsBad(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 3, 1<<20)
	c.SaveFile("/file", 1, 1, 2, 3)
	extent := c.ListExtents("/file")[0]
	c.Depots[3].Corrupt(extent.Replicas[2].Key.ReadKey())
	for _, replica := range extent.Replicas {
		id := replica.Key.AllocationID()
		c.Auditor.ReportSuspect(&pb.SuspectReplica{ContentId: uint64(extent.Content), AllocationId: id[:]})
	}
	stopAuditor := c.RunInBackground(c.Auditor.CheckSuspects)

	c.WaitUntil("the replica is marked", func() bool { return listStoredStates(c)[2] == exnode.StateCorrupt })
	stopAuditor()
	require.Equal(t, []exnode.ReplicaState{"verified", "verified", "corrupt"}, listStoredStates(c))
}

func TestCycleFindsUnreportedCorruption(t *testing.T) {
	t.Parallel()
	c := startAuditedCluster(t, 1)
	c.Depots[1].Corrupt(c.ListExtents("/file")[0].Replicas[0].Key.ReadKey())

	c.WaitUntil("the replica is marked", func() bool {
		c.Catalog.AdvanceTime(catalog.DefaultSettings.RepairWindow/2 + time.Second)
		return listStoredStates(c)[0] == exnode.StateCorrupt
	})
}

func TestCycleWaitsForARepair(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 1, 1<<20)
	c.SaveFile("/file", 1, 1)
	c.Depots[1].Corrupt(c.ListExtents("/file")[0].Replicas[0].Key.ReadKey())
	var pollCount atomic.Int32
	var hasRepairEnded atomic.Bool
	c.RunInBackground(audit.New(audit.Config{
		Catalog: c.Catalog.Catalog, Resolver: c.Resolver, Depots: c.DepotClient, Logger: c.Logger,
		IsRepairing: func() bool { return pollCount.Add(1) > 0 && !hasRepairEnded.Load() },
	}).Run)

	c.WaitUntil("the cycle has polled twice", func() bool { return pollCount.Load() >= 2 })
	require.Equal(t, exnode.StateVerified, listStoredStates(c)[0])

	hasRepairEnded.Store(true)
	c.WaitUntil("the replica is marked", func() bool { return listStoredStates(c)[0] == exnode.StateCorrupt })
}

// startAuditedCluster returns once the first shard is audited. The catalog time then stands still, so the cycle finds nothing more.
func startAuditedCluster(t *testing.T, extentCount int) *audittest.Cluster {
	c := audittest.Start(t, 2, 1<<20)
	c.SaveFile("/file", extentCount, 1, 2)
	c.RunInBackground(c.Auditor.Run)
	c.WaitUntil("the first shard is audited", c.Auditor.HasAudited)
	return c
}

func waitUntilCorrupt(c *audittest.Cluster) {
	c.WaitUntil("every replica on the first depot is marked", func() bool {
		return !slices.ContainsFunc(c.ListExtents("/file"), func(extent catalog.Extent) bool { return extent.Replicas[0].State != exnode.StateCorrupt })
	})
}

func TestOneCorruptReplicaStartsACheckOfItsDepot(t *testing.T) {
	t.Parallel()
	c := startAuditedCluster(t, 5)
	extents := c.ListExtents("/file")
	for _, extent := range extents {
		c.Depots[1].Corrupt(extent.Replicas[0].Key.ReadKey())
	}
	c.Auditor.VerifyExtents(t.Context(), c.Catalog.GetView().Depots(), extents[:1])
	waitUntilCorrupt(c)
}

func TestDamageInAHeartbeatStartsACheckOfItsDepot(t *testing.T) {
	t.Parallel()
	c := startAuditedCluster(t, 5)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Depots[1].Directory, "segments")))
	c.Depots[1].Restart()
	c.WaitUntil("the depot has scanned its files", func() bool { return c.Depots[1].GetStatus().Damage.Count == 5 })
	c.SendHeartbeat(1)
	waitUntilCorrupt(c)
}

func TestReadErrorIsUnknownAndNeverDisqualifiesTheLastReplica(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	c.SaveFile("/file", 1, 1, 2)
	for _, depot := range c.Depots {
		depot.FailReads(1)
	}
	require.Equal(t, []exnode.ReplicaState{"unknown", "unknown"}, verifyFile(t, c))
	require.ElementsMatch(t, []exnode.ReplicaState{"unknown", "verified"}, listStoredStates(c))
	require.Equal(t, []exnode.ReplicaState{"verified", "verified"}, verifyFile(t, c))
	require.Equal(t, []exnode.ReplicaState{"verified", "verified"}, listStoredStates(c))
}

func TestReplicaTrimmedDuringItsAuditIsNotReportedAsLost(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	c.SaveFile("/file", 1, 1, 2)
	var log bytes.Buffer
	auditor := audit.New(audit.Config{Catalog: c.Catalog.Catalog, Resolver: c.Resolver, Depots: c.DepotClient, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	scanned := c.ListExtents("/file")
	freeAndAudit := func(replica catalog.Replica) []exnode.Replica {
		require.NoError(t, c.DepotClient.Free(t.Context(), c.Depots[replica.Depot].Depot, []exnode.ManageKey{replica.Key}))
		return auditor.VerifyExtents(t.Context(), c.Catalog.GetView().Depots(), scanned)[0].Replicas
	}

	delisted := scanned[0].Replicas[0]
	mark := &pb.MarkReplicasCommand_Mark{Replica: scanned[0].EncodeReplicaReference(delisted.Depot, delisted.Key), State: pb.ReplicaState_REPLICA_STATE_ABSENT}
	c.Catalog.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: &pb.MarkReplicasCommand{Marks: []*pb.MarkReplicasCommand_Mark{mark}}}})
	require.Len(t, freeAndAudit(delisted), 1)
	require.Empty(t, log.String())

	require.Equal(t, exnode.StateAbsent, freeAndAudit(scanned[0].Replicas[1])[0].State)
	require.Equal(t, 1, strings.Count(log.String(), "replica_count=1 state=absent"))
}

// The depots hold no replica, so the audit sends no request.
func TestNewLeaderResumesTheAuditsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const depotCount = 100
		fixture, logger := catalogtest.New(t), slog.New(slog.DiscardHandler)
		fixture.AddSites(depotCount)
		auditor := audit.New(audit.Config{Catalog: fixture.Catalog, Resolver: &renewal.Resolver{Directory: directory.New(logger, &identity.Revocations{})}, Logger: logger})
		go auditor.Run(t.Context())
		synctest.Wait()
		require.Less(t, auditor.CountAuditedDepots(), depotCount/10)
		time.Sleep(20*time.Second + time.Millisecond)
		require.Equal(t, depotCount, auditor.CountAuditedDepots())
	})
}
