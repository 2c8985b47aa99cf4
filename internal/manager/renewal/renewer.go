// Package renewal keeps the lease of every listed replica from ending.
//
// The unit of work is a sweep: a scan of one depot's range of the local
// catalog copy, sent to that depot in a few large refresh requests. Each
// manager decides alone when a depot is due (schedule.go), and skips those that
// another manager has swept (gossip.go). Nothing on this path waits for a
// leader, a quorum or another depot, because a replica that is not renewed is deleted.
package renewal

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
)

// Refresher extends leases. [depotclient.Client] implements it.
type Refresher interface {
	Refresh(ctx context.Context, depot exnode.Depot, keys []exnode.ManageKey, lease time.Duration) (depotclient.RefreshResult, error)
	RefreshAll(ctx context.Context, depot exnode.Depot, lease time.Duration) error
}

// Config holds the parameters of a Renewer. All but Registerer are required.
type Config struct {
	// Name is this manager's name, and ListPeers returns the other managers.
	Name      string
	ListPeers func() []consensus.Member
	Catalog   *catalog.Catalog
	// ReadLogTail returns the entries of the local log after an index, committed or not.
	ReadLogTail func(afterIndex uint64) ([]consensus.Entry, error)
	Resolver    *Resolver
	Depots      Refresher
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// SweepsPath is the file that keeps the last sweeps across a restart.
	SweepsPath string
}

// Renewer runs one manager's sweeps.
type Renewer struct {
	config  Config
	metrics *metrics
	// absences maps a catalog.DepotNumber to the *[]replicaFailure that the catalog has not recorded yet.
	// A later sweep replaces its depot's list, so they stay bounded without a quorum.
	absences sync.Map
	// scanSlots limits concurrent index scans. A slot is never held during a
	// request, so stalled depots cannot use them up.
	scanSlots *semaphore.Weighted
	// sweepCursors maps an exnode.DepotID to the last catalog.IndexRow that its unfinished sweep has renewed.
	sweepCursors sync.Map

	mutex  sync.Mutex
	peers  []string
	states map[exnode.DepotID]*depotState
}

// depotState is the scheduler's record of one depot.
type depotState struct {
	rank         int
	jitter       float64
	inFlight     bool
	firstSeenAt  time.Time
	attemptedAt  time.Time // the start of the last attempt
	failureCount int       // consecutive
	overdue      bool      // as last reported to the directory
}

// dueSweep is a sweep that should start now.
type dueSweep struct {
	depot   catalog.Depot
	dueTime time.Time
	isWhole bool // otherwise only the unknown leases are due
}

// New returns a Renewer. The caller must call Run.
func New(config Config) *Renewer {
	config.Resolver.Leases.SetLeaseObserver(func(id exnode.DepotID, deadline time.Time) {
		view := config.Catalog.OpenLocalView()
		defer view.Close()
		// A revoked depot is renewed until its replicas are replaced, but must stay offline.
		if depot, found := view.Depots().GetByID(id); found && !config.Resolver.Directory.IsRevoked(depot.NodeName) {
			config.Resolver.Directory.ReportGrant(id, deadline.Add(-depot.MaxLease))
		}
	})
	r := &Renewer{
		config:    config,
		metrics:   newMetrics(config),
		scanSlots: semaphore.NewWeighted(int64(max(2, runtime.GOMAXPROCS(0)/2))),
		states:    make(map[exnode.DepotID]*depotState),
	}
	r.loadSweeps()
	return r
}

// Run renews leases until ctx ends.
func (r *Renewer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.repeatPass(ctx, timing.getTailInterval, func() { r.renewLogTail(ctx, &workers) }) })
	workers.Go(func() {
		var detector stallDetector
		r.repeatPass(ctx, timing.getTailInterval, func() { r.renewAllIfStalled(ctx, &workers, &detector) })
	})
	workers.Go(func() { r.repeatPass(ctx, timing.getPollInterval, func() { r.proposeAbsences(ctx) }) })
	workers.Go(func() { r.repeatPass(ctx, timing.getTailInterval, r.storeSweeps) })
	workers.Go(func() { r.repeatPass(ctx, timing.getTailInterval, r.deleteForgottenDepots) })
	r.repeatPass(ctx, timing.getPollInterval, func() { r.startDueSweeps(ctx, &workers) })
}

// repeatPass calls pass once per interval until ctx ends. It rereads the interval
// at least every second, because an empty catalog has the default settings until it catches up.
func (r *Renewer) repeatPass(ctx context.Context, getInterval func(timing) time.Duration, pass func()) {
	var startedAt time.Time
	for ctx.Err() == nil {
		if delay := getInterval(readTiming(r.config.Catalog)) - time.Since(startedAt); delay > 0 {
			_ = wait.Sleep(ctx, min(delay, maxPollInterval)) // the loop checks ctx
			continue
		}
		startedAt = time.Now()
		pass()
	}
}

// startDueSweeps starts sweeps in order of due time, each once a scan slot is
// free. Under overload it stops after one poll interval, so that the next pass
// can put newly urgent depots first and drop those that a peer has swept.
func (r *Renewer) startDueSweeps(ctx context.Context, workers *sync.WaitGroup) {
	due := r.listDueSweeps()
	passCtx, cancel := context.WithTimeout(ctx, readTiming(r.config.Catalog).getPollInterval())
	defer cancel()
	for _, sweep := range due {
		if r.scanSlots.Acquire(passCtx, 1) != nil {
			return
		}
		failureCount := r.beginAttempt(sweep.depot.ID)
		workers.Go(func() {
			renew := r.sweepDepot
			if !sweep.isWhole {
				renew = r.refreshUnknownLeases
			}
			if err := renew(ctx, sweep.depot, getRequestTimeout(sweep.depot.MaxLease, failureCount)); ctx.Err() == nil {
				r.finishAttempt(sweep, err)
			}
		})
	}
}

func (r *Renewer) listDueSweeps() []dueSweep {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateRanks()
	now := time.Now()
	var due []dueSweep
	for _, registered := range view.Depots().List() {
		entry := r.config.Resolver.Directory.Get(registered.ID)
		depot, state := applyHeartbeat(registered, entry), r.ensureState(registered.ID)
		plan := schedule{
			timing:         newTiming(view.Settings()),
			coverage:       r.config.Resolver.Leases.GetCoverage(depot.ID),
			maxLease:       depot.MaxLease,
			firstSeenAt:    state.firstSeenAt,
			depotStartedAt: entry.StartedAt,
			rank:           state.rank,
			managerCount:   len(r.peers) + 1,
			jitter:         state.jitter,
		}
		// The other managers need no turn at a depot that reports the failure of its own disk.
		if overdue := state.failureCount > 0 && (entry.CanStoreNothing() || plan.isOverdue(now)); overdue != state.overdue {
			state.overdue = overdue
			r.config.Resolver.Directory.SetBlocker(depot.ID, directory.BlockerRenewalFailing, overdue)
		}
		dueTime := plan.getDueTime()
		if !state.inFlight && !now.Before(dueTime) && plan.mayAttempt(state.attemptedAt, state.failureCount, now) {
			due = append(due, dueSweep{depot, dueTime, plan.needsSweep(now)})
		}
	}
	slices.SortFunc(due, func(a, b dueSweep) int { return a.dueTime.Compare(b.dueTime) })
	return due
}

// applyHeartbeat prefers a heartbeat's address and L to the catalog's, which
// cannot be updated without a quorum.
func applyHeartbeat(depot catalog.Depot, entry directory.Entry) catalog.Depot {
	depot.Address = cmp.Or(entry.Address, depot.Address)
	depot.MaxLease = cmp.Or(entry.MaxLease, depot.MaxLease)
	return depot
}

func (r *Renewer) updateRanks() {
	var peers []string
	for _, peer := range r.config.ListPeers() {
		peers = append(peers, peer.Name)
	}
	if slices.Equal(peers, r.peers) {
		return
	}
	r.peers = peers
	for id, state := range r.states {
		state.rank = rankManager(id, r.config.Name, peers)
	}
}

func (r *Renewer) ensureState(id exnode.DepotID) *depotState {
	if r.states[id] == nil {
		r.states[id] = &depotState{rank: rankManager(id, r.config.Name, r.peers), jitter: rand.Float64(), firstSeenAt: time.Now()}
	}
	return r.states[id]
}

func (r *Renewer) beginAttempt(id exnode.DepotID) (failureCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.ensureState(id)
	state.inFlight, state.attemptedAt = true, time.Now()
	return state.failureCount
}

func (r *Renewer) finishAttempt(sweep dueSweep, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	depot, state := sweep.depot, r.states[sweep.depot.ID]
	state.inFlight = false
	if err == nil {
		if state.failureCount = 0; sweep.isWhole {
			state.jitter = rand.Float64()
		}
		return
	}
	r.metrics.failedSweeps.Inc()
	state.failureCount++
	if state.failureCount == 1 {
		r.config.Logger.Warn("sweep failed", "depot", depot.ID, "address", depot.Address, "error", err)
	}
}

// deleteForgottenDepots deletes what is known about the depots that the catalog has forgotten. One that returns is swept at once.
func (r *Renewer) deleteForgottenDepots() {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	isForgotten := func(id exnode.DepotID) bool {
		depot, _ := view.Depots().GetByID(id)
		return depot.Forgotten
	}
	r.config.Resolver.Leases.DeleteDepots(view.Revision(), isForgotten)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, state := range r.states {
		if isForgotten(id) && !state.inFlight {
			if delete(r.states, id); state.overdue {
				r.config.Resolver.Directory.SetBlocker(id, directory.BlockerRenewalFailing, false)
			}
			r.sweepCursors.Delete(id)
		}
	}
}
