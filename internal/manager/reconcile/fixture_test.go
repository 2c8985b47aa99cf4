package reconcile

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type fixture struct {
	*audittest.Cluster
	t           *testing.T
	reconciler  *Reconciler
	registry    *prometheus.Registry
	silentSites []exnode.Site
}

// newFixture returns a cluster whose repair window is so short that no outage is waited out.
func newFixture(t *testing.T, siteCount int) *fixture { return newSizedFixture(t, siteCount, 1<<20) }

func newSizedFixture(t *testing.T, siteCount int, capacity int64) *fixture {
	t.Parallel()
	f := &fixture{Cluster: audittest.Start(t, siteCount, capacity), t: t, registry: prometheus.NewRegistry()}
	f.SetRepairWindow(time.Nanosecond)
	f.reconciler = New(Config{
		Catalog: f.Catalog.Catalog, Resolver: f.Resolver, Auditor: f.Auditor, Depots: f.DepotClient, Logger: f.Logger, Registerer: f.registry,
		ListSilentSites: func() []exnode.Site { return f.silentSites },
	})
	return f
}

func (f *fixture) startReconciler() { f.RunInBackground(f.reconciler.Run) }

// runRoundToCompletion scans, runs one round of d with no depot in backoff, and waits for its jobs.
func (f *fixture) runRoundToCompletion(d *dispatcher) {
	for scanned := range plan.ScopeCount {
		_, err := d.queueWork(f.t.Context(), scanned, func(tasks []task, _ int64, _ bool) { d.queue.addTasks(tasks) })
		require.NoError(f.t, err)
	}
	for _, known := range d.peers.depots {
		known.asSource.recordResult(nil, time.Now())
		known.asTarget.recordResult(nil, time.Now())
	}
	d.runRound(f.t.Context())
	finished := make(chan struct{})
	go func() {
		d.jobs.Wait()
		close(finished)
	}()
	for {
		select {
		case event := <-d.events:
			event()
		case <-finished:
			return
		}
	}
}

func (f *fixture) runRoundsUntilReplicaCount(d *dispatcher, replicaCount int) {
	f.t.Helper()
	f.WaitUntil("each extent of /file has the expected replica count", func() bool {
		f.runRoundToCompletion(d)
		return !slices.ContainsFunc(f.ListExtents("/file"), func(extent catalog.Extent) bool { return len(extent.Replicas) != replicaCount })
	})
}

func (f *fixture) runRoundsUntilRepaired(d *dispatcher) {
	f.t.Helper()
	f.WaitUntil("every extent is at k", func() bool {
		f.runRoundToCompletion(d)
		return f.surveyDamage().UnderReplicatedExtents == 0
	})
}

// fillWindow adds a running batch that takes the windows of target and its site.
func fillWindow(d *dispatcher, target exnode.Depot) (_ *copyBatch, release func()) {
	batch := &copyBatch{
		link: d.pacer.getLink(target.Site), load: d.pacer.getDepotLoad(target), charges: map[*meter]float64{},
		cost: 1 << 40, startedAt: time.Now().Add(time.Hour),
	}
	batch.chargeMeter(&batch.link.inbound, float64(batch.cost))
	batch.chargeMeter(&batch.load.inbound, float64(batch.cost))
	batch.load.batchCount++
	d.batches = append(d.batches, batch)
	return batch, func() { batch.isTransferred = true }
}

func (f *fixture) readMetric(name string) int {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if metric := family.GetMetric()[0]; family.GetName() == "depotfs_reconcile_"+name {
			return int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
		}
	}
	f.t.Fatalf("metric %s is not registered", name)
	return 0
}

func (f *fixture) changePolicy(path string, change *pb.PolicyChange) {
	command := &pb.ChangePolicyCommand{Request: &pb.ChangePolicyRequest{Path: []byte(path), Change: change}}
	for _, depot := range f.Depots {
		command.OnlineSites = append(command.OnlineSites, string(depot.Site))
	}
	f.Catalog.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_ChangePolicy{ChangePolicy: command}})
}

// waitForReplicas waits until each extent of a file has exactly replicaCount replicas, all verified, and none on avoided.
func (f *fixture) waitForReplicas(path string, replicaCount int, avoided ...catalog.DepotNumber) {
	f.t.Helper()
	f.WaitUntil("the replicas follow the policy", func() bool {
		return !slices.ContainsFunc(f.ListExtents(path), func(extent catalog.Extent) bool {
			return len(extent.Replicas) != replicaCount || slices.ContainsFunc(extent.Replicas, func(replica catalog.Replica) bool {
				return replica.State != exnode.StateVerified || slices.Contains(avoided, replica.Depot)
			})
		})
	})
}

// deliverFrees sends every free that the catalog has ever queued, so earlier ones arrive again, late.
func (f *fixture) deliverFrees() {
	for number := range f.Depots {
		f.DeliverFrees(number)
	}
}

// requireGoodCopies asks the depots themselves whether each extent of a file has good copies at siteCount sites.
func (f *fixture) requireGoodCopies(path string, siteCount int) {
	f.t.Helper()
	for _, extent := range f.ListExtents(path) {
		sites := map[exnode.Site]bool{}
		for _, replica := range extent.Replicas {
			depot := f.Depots[replica.Depot]
			allocations, err := f.DepotClient.Verify(f.t.Context(), depot.Depot, []exnode.ReadKey{replica.Key.ReadKey()}, depotclient.CallOptions{StallTimeout: time.Minute})
			if err == nil && allocations[0].Check(extent.Length, extent.Digest) == nil {
				sites[depot.Site] = true
			}
		}
		require.GreaterOrEqual(f.t, len(sites), siteCount, "extent at offset %d", extent.Offset)
	}
}

func (f *fixture) surveyDamage() plan.Survey {
	survey, err := plan.SurveyDamage(f.t.Context(), f.Catalog.GetView(), f.Resolver, plan.SurveyLimits{MaxExtents: math.MaxInt64, MaxFiles: 100})
	require.NoError(f.t, err)
	return survey
}
