package reclaim

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type fixture struct {
	*audittest.Cluster
	t              *testing.T
	penalizedSites []exnode.Site
}

// newFixture returns a cluster whose repair window is so short that no outage is waited out.
func newFixture(t *testing.T, siteCount int) *fixture {
	return newSizedFixture(t, siteCount, 1<<20)
}

func newSizedFixture(t *testing.T, siteCount int, capacity int64) *fixture {
	t.Parallel()
	f := &fixture{Cluster: audittest.Start(t, siteCount, capacity), t: t}
	f.SetRepairWindow(time.Nanosecond)
	return f
}

func (f *fixture) newReclaimer() *Reclaimer {
	return New(Config{
		Catalog: f.Catalog.Catalog, Resolver: f.Resolver, Depots: f.DepotClient, Logger: f.Logger,
		DisplacedReplicas: prometheus.NewCounter(prometheus.CounterOpts{}),
		NewSnapshot:       f.newSnapshot,
		QueueExtents:      func(context.Context, []*plan.Extent) {},
		SumRunningCopies:  func() map[catalog.DepotNumber]int64 { return nil },
	})
}

func (f *fixture) newSnapshot(view *catalog.View) *plan.Snapshot {
	current := plan.NewSnapshot(view, f.Resolver)
	current.Space.PenalizedSites = f.penalizedSites
	return current
}

func (f *fixture) scanExtents(scanned plan.Scope) *Findings {
	current := f.newSnapshot(f.Catalog.GetView())
	defer current.Close()
	findings := NewFindings(current)
	require.NoError(f.t, current.VisitExtents(scanned, func(extent *plan.Extent) error {
		findings.AddExtent(extent, current.Space.DecideWork(extent))
		return nil
	}))
	findings.ComputeShortages()
	return findings
}

// runPass runs one pass of a new Reclaimer after a scan of the affected extents, and returns the paths that are left in the trash.
func (f *fixture) runPass(findings *Findings) []string {
	reclaimer := f.newReclaimer()
	reclaimer.PublishFindings(plan.ScopeAffected, findings)
	require.NoError(f.t, reclaimer.RunPass(f.t.Context()))
	return f.ListTrash()
}

func (f *fixture) drainFreeQueue(number catalog.DepotNumber) {
	f.DeliverFrees(number)
	dequeue := &pb.DequeueFreesCommand{}
	for batch, err := range f.Catalog.GetView().ScanFreeQueue(number) {
		require.NoError(f.t, err)
		dequeue.Batches = append(dequeue.Batches, &pb.DequeueFreesCommand_Batch{DepotNumber: uint32(number), Revision: uint64(batch.Revision)})
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_DequeueFrees{DequeueFrees: dequeue}})
}

// damageFile saves a file on depots, and loses its replicas on the first of them, which has no space for new ones.
func (f *fixture) damageFile(path string, depots ...catalog.DepotNumber) {
	f.SaveFile(path, 1, depots...)
	f.MarkReplicas(path, depots[0], pb.ReplicaState_REPLICA_STATE_ABSENT)
	f.FillDepot(depots[0], 0)
	f.SendHeartbeat(depots[0])
}

// runPurger scans, runs one pass of the purge, and returns the paths of the items that are left.
func (f *fixture) runPurger(purger *Reclaimer) []string {
	for scanned := range plan.ScopeCount {
		purger.PublishFindings(scanned, f.scanExtents(scanned))
	}
	current := purger.config.NewSnapshot(f.Catalog.GetView())
	defer current.Close()
	purger.nextSearchAt, purger.nextScanAt = time.Time{}, time.Time{}
	require.NoError(f.t, purger.purgeTrash(f.t.Context(), current))
	return f.ListTrash()
}

// purgeAndListTrash runs passes until the client of each open upload has reported that it has stored nothing.
func (f *fixture) purgeAndListTrash() (paths []string) {
	purger := f.newReclaimer()
	for range freshHeartbeatCount {
		f.runPurger(purger)
		for upload := range f.Catalog.GetView().ScanActiveUploads() {
			if token := (&pb.UploadToken{Id: uint64(upload.ID), Generation: upload.Generation}); upload.RemainingBytes > 0 {
				f.sendUploadHeartbeat(&pb.UpdateUploadRequest{Token: token, RemainingBytes: upload.RemainingBytes})
			}
		}
	}
	return f.runPurger(purger)
}

func (f *fixture) sendUploadHeartbeat(request *pb.UpdateUploadRequest) {
	f.Catalog.AdvanceTime(time.Nanosecond) // the trash must not expire
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}}})
}

// newListedFixture returns a cluster with a repair window of 4 h, and capacities as in ReportListedSpace.
func newListedFixture(t *testing.T, capacities ...int64) *fixture {
	f := newFixture(t, len(capacities))
	f.SetRepairWindow(4 * time.Hour)
	f.ReportListedSpace(capacities)
	return f
}

// loseDepots stops depots, and ends the wait for them.
func (f *fixture) loseDepots(numbers ...catalog.DepotNumber) {
	for _, number := range numbers {
		f.LoseDepot(number)
	}
	f.SendHeartbeats()
}

func (f *fixture) drainSite(site string) {
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: site}, Draining: true}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})
}

func (f *fixture) changePolicy(path string, change *pb.PolicyChange) {
	command := &pb.ChangePolicyCommand{Request: &pb.ChangePolicyRequest{Path: []byte(path), Change: change}}
	for _, depot := range f.Depots {
		command.OnlineSites = append(command.OnlineSites, string(depot.Site))
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_ChangePolicy{ChangePolicy: command}})
}

// ageDamage makes purger take the present damage as age old.
func (f *fixture) ageDamage(purger *Reclaimer, age time.Duration) {
	for scanned := range plan.ScopeCount {
		findings := f.scanExtents(scanned)
		for kind, since := range findings.foundSince {
			if !since.IsZero() {
				findings.foundSince[kind] = since.Add(-age)
			}
		}
		purger.findings[scanned].Store(findings)
	}
}
