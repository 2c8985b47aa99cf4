// Package reconcile moves extents toward their policy. Repair, augment, trim
// and drain are all the same two steps: copy and commit, then verify and remove.
//
// Two scanners find extents that need work (scanner.go) and feed a priority
// queue, in which users take turns (fairqueue.go). The dispatcher plans each one again from the latest catalog (package plan),
// so work that has become needless is dropped, and starts batches of copies and
// removals as the links and depots allow (window.go, pacer.go, balance.go). A copy that would delay the end of the repair is
// hedged (hedge.go), and users give way to a late repair (laterepair.go). For a copy that no depot has space
// for, package reclaim makes room.
//
// It runs on the leader, so that one process paces each site. Safety does not
// depend on that: it keeps no state that matters, frees no listed replica, and the
// catalog checks every removal against the health rule.
package reconcile

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// pollInterval is how often state that sends no notification is read: leadership, the directory and the pacer.
const pollInterval = 100 * time.Millisecond

// Config holds the parameters of a Reconciler. All but Registerer, Adoptions, LateRepair and Random are required.
type Config struct {
	Catalog    *catalog.Catalog
	Resolver   *renewal.Resolver
	Auditor    *audit.Auditor
	Depots     *depotclient.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Adoptions  *AdoptionTable
	LateRepair *LateRepairTable
	// Random chooses the targets of copies. The default has a random seed.
	Random *rand.Rand
	// ListSilentSites returns the sites that did not answer this manager's last probe.
	ListSilentSites func() []exnode.Site
}

// Reconciler is one manager's reconciler.
type Reconciler struct {
	config Config
	// runningBatches is the set of each *copyBatch, from before its transfer until after its proposal.
	runningBatches sync.Map

	// commitSlots keeps the queue of the log short, in which users' commands wait too.
	commitSlots *semaphore.Weighted
	expedited   chan []catalog.ExtentID
	abandoned   chan abandonedBatch // of ReplaceReplicas

	// repairedAt is the Unix time in nanoseconds at which a round last had a repair that was advancing.
	repairedAt atomic.Int64

	queueLength       atomic.Int64
	copiedBytes       prometheus.Counter
	failedCopies      prometheus.Counter
	removedReplicas   prometheus.Counter
	displacedReplicas prometheus.Counter
	scans             prometheus.Counter
}

// New returns a Reconciler. The caller must call Run.
func New(config Config) *Reconciler {
	config.LateRepair = cmp.Or(config.LateRepair, &LateRepairTable{})
	config.Random = cmp.Or(config.Random, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	factory := promauto.With(config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	r := &Reconciler{
		config:            config,
		expedited:         make(chan []catalog.ExtentID, maxExpeditedLists),
		abandoned:         make(chan abandonedBatch, maxAbandonedBatches),
		commitSlots:       semaphore.NewWeighted(maxProposedCopies),
		copiedBytes:       newCounter("depotfs_reconcile_copied_bytes_total", "Bytes of completed depot-to-depot copies."),
		failedCopies:      newCounter("depotfs_reconcile_failed_copies_total", "Depot-to-depot copies that failed."),
		removedReplicas:   newCounter("depotfs_reconcile_removed_replicas_total", "Replicas whose removal was proposed."),
		displacedReplicas: newCounter("depotfs_reconcile_displaced_replicas_total", "Moves and evictions that were started to make room."),
		scans:             newCounter("depotfs_reconcile_scans_total", "Scans for extents that need work."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "depotfs_reconcile_queued_extents", Help: "Extents that wait for a copy or a removal."},
		func() float64 { return float64(r.queueLength.Load()) })
	return r
}

// IsRepairing reports whether this manager is directing copies of extents below k.
func (r *Reconciler) IsRepairing() bool {
	return time.Since(time.Unix(0, r.repairedAt.Load())) < averagingTime
}

// Run reconciles whenever this manager leads, until ctx ends.
func (r *Reconciler) Run(ctx context.Context) {
	defer wait.RunPeriodically(retryInterval, func() { r.freeAbandonedCopies(ctx) })()
	for wait.Sleep(ctx, pollInterval) == nil {
		if r.config.Catalog.IsLeader() {
			r.runWhileLeader(ctx)
		}
	}
}

func (r *Reconciler) runWhileLeader(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := newDispatcher(r)
	workers.Go(func() { d.run(ctx) })
	for scanned := range plan.ScopeCount {
		workers.Go(func() { d.runScanner(ctx, scanned) })
	}
	workers.Go(func() { d.runExpediter(ctx) })
	workers.Go(func() { d.reclaimer.Run(ctx) })
	workers.Go(func() { r.runReassessment(ctx) })
	for r.config.Catalog.IsLeader() {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
}
