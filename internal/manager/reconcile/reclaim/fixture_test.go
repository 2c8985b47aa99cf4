package reclaim

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type fixture struct {
	*audittest.Cluster
	t *testing.T
}

// newFixture returns a cluster whose repair window is so short that no outage is waited out.
func newFixture(t *testing.T, siteCount int) *fixture {
	return newSizedFixture(t, siteCount, 1<<20)
}

func newSizedFixture(t *testing.T, siteCount int, capacity int64) *fixture {
	t.Parallel()
	f := &fixture{audittest.Start(t, siteCount, capacity), t}
	f.SetRepairWindow(time.Nanosecond)
	return f
}

func (f *fixture) newReclaimer() *Reclaimer {
	return New(Config{
		Catalog: f.Catalog.Catalog, Resolver: f.Resolver, Depots: f.DepotClient, Logger: f.Logger,
		DisplacedReplicas: prometheus.NewCounter(prometheus.CounterOpts{}),
		NewSnapshot:       func(view *catalog.View) *plan.Snapshot { return plan.NewSnapshot(view, f.Resolver) },
		QueueExtents:      func(context.Context, []*plan.Extent) {},
	})
}

func (f *fixture) scanExtents(scanned plan.Scope) *Findings {
	current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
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

func (f *fixture) delistGarbage() {
	command := &pb.CollectGarbageCommand{}
	for content, err := range f.Catalog.GetView().ScanGarbage() {
		require.NoError(f.t, err)
		command.Contents = append(command.Contents, uint64(content))
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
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

// newFindings returns shortages as if a scan had just found them.
func (f *fixture) newFindings(shortages ...Shortage) *Findings {
	return &Findings{Space: plan.ReadSpace(f.Catalog.GetView(), f.Resolver), HasEssentialWork: true, Shortages: shortages}
}

// runPurger runs one pass, and returns the paths of the items that are left.
func (f *fixture) runPurger(purger *Reclaimer, result *Findings) []string {
	current := plan.NewSnapshot(f.Catalog.GetView(), f.Resolver)
	defer current.Close()
	require.NoError(f.t, purger.purgeForSpace(f.t.Context(), current, []*Findings{result}))
	return f.ListTrash()
}

// purgeAndListTrash runs passes until the client of each open upload has reported that it has stored nothing.
func (f *fixture) purgeAndListTrash(shortages ...Shortage) (paths []string) {
	purger := f.newReclaimer()
	for range freshHeartbeatCount {
		f.runPurger(purger, f.newFindings(shortages...))
		for upload := range f.Catalog.GetView().ScanActiveUploads() {
			if token := (&pb.UploadToken{Id: uint64(upload.ID), Generation: upload.Generation}); upload.RemainingBytes > 0 {
				f.sendUploadHeartbeat(&pb.UpdateUploadRequest{Token: token, RemainingBytes: upload.RemainingBytes})
			}
		}
	}
	purger.nextSearchAt = time.Time{}
	return f.runPurger(purger, f.newFindings(shortages...))
}

func (f *fixture) sendUploadHeartbeat(request *pb.UpdateUploadRequest) {
	f.Catalog.AdvanceTime(time.Nanosecond) // the trash must not expire
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_UpdateUpload{UpdateUpload: &pb.UpdateUploadCommand{Request: request}}})
}
