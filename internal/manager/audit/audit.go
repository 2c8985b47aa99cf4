// Package audit asks depots about listed replicas, and records in the catalog
// any damage that they report. It does so on demand, for `verify`, `refresh`
// and the reconciler; after a reader's report; on a paced cycle; and for
// a whole depot once any damage is found there.
//
// Only a depot's answer about an allocation, or bytes that fail verification,
// change a replica's state. A depot that does not answer changes nothing.
package audit

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// A silent depot is asked again with twice the timeout, for as long as it still sends heartbeats.
const (
	initialTimeout = 2 * time.Second
	maxTimeout     = 16 * time.Second
)

// Config holds the parameters of an Auditor. All but Registerer and IsRepairing are required.
type Config struct {
	Catalog    *catalog.Catalog
	Resolver   *renewal.Resolver
	Depots     *depotclient.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// IsRepairing pauses the audit cycle; see getPauseLimit.
	IsRepairing func() bool
}

// Auditor checks replicas. It is safe for concurrent use.
type Auditor struct {
	config   Config
	suspects chan *pb.SuspectReplica
	results  *prometheus.CounterVec
	tasks    sync.Map // catalog.DepotNumber to *depotTasks
	// clusterPace has one token for each microsecond, and limits the cycles of all depots together.
	clusterPace *rate.Limiter
	// scanMutex keeps the scans of many depots from taking more than one core, and the memory of an iterator each.
	scanMutex sync.Mutex
}

// New returns an Auditor. The caller must call Run.
func New(config Config) *Auditor {
	return &Auditor{
		config:      config,
		clusterPace: rate.NewLimiter(1e6, 1e6),
		suspects:    make(chan *pb.SuspectReplica, maxQueuedSuspects),
		results: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "depotfs_audit_replicas_total", Help: "Replicas checked with their depot, by resulting state.",
		}, []string{"state"}),
	}
}

// Run checks reported replicas and damaged depots and, on the leader, runs the audit cycle, until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range suspectWorkerCount {
		workers.Go(func() { a.checkSuspects(ctx) })
	}
	a.runSchedule(ctx, &workers)
}

// VerifyExtents has each replica of the extents re-read on its depot. It returns
// the extents, in order, with the state and lease that each depot reported.
func (a *Auditor) VerifyExtents(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent) []exnode.Extent {
	return a.checkExtents(ctx, depots, extents, a.newVerifyQuery(depotclient.CallOptions{}))
}

// VerifyUnlessStalled is like VerifyExtents in the background, but does not wait
// for a stalled disk: a depot that neither reads nor queues for stallTimeout is reported as unreachable.
// With isIdle it has the priority of the audit cycle.
func (a *Auditor) VerifyUnlessStalled(
	ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent, stallTimeout time.Duration, isIdle bool,
) []exnode.Extent {
	return a.checkExtents(ctx, depots, extents, a.newBoundedVerifyQuery(stallTimeout, isIdle))
}

// RefreshExtents is like VerifyExtents, but renews each lease and reads nothing.
func (a *Auditor) RefreshExtents(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent) []exnode.Extent {
	return a.checkExtents(ctx, depots, extents, a.refreshReplicas)
}

// ProbeExtents is like VerifyExtents, but reads nothing. A depot that has not answered after timeout is reported as unreachable.
func (a *Auditor) ProbeExtents(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent, timeout time.Duration) []exnode.Extent {
	return a.checkExtents(ctx, depots, extents, func(ctx context.Context, depot exnode.Depot, checks []*check, _ time.Duration) error {
		_ = a.probeReplicas(ctx, depot, checks, timeout) // an error would repeat the query
		return nil
	})
}

// check is the question about one replica, and its answer.
type check struct {
	extent *catalog.Extent
	stored catalog.Replica

	state    exnode.ReplicaState
	deadline time.Time
	// isDelisted means that the catalog no longer listed the replica after the answer.
	isDelisted bool
}

func (c *check) isNewlyCorrupt() bool {
	return c.state == exnode.StateCorrupt && c.stored.State != exnode.StateCorrupt
}

// query answers checks with one depot, or fails if the depot is silent for timeout.
type query func(ctx context.Context, depot exnode.Depot, checks []*check, timeout time.Duration) error

func (a *Auditor) checkExtents(ctx context.Context, depots *catalog.DepotTable, extents []catalog.Extent, ask query) []exnode.Extent {
	var checks []*check
	checksByDepot := map[catalog.DepotNumber][]*check{}
	for index := range extents {
		for _, replica := range extents[index].Replicas {
			next := &check{extent: &extents[index], stored: replica, state: exnode.StateUnreachable}
			checks, checksByDepot[replica.Depot] = append(checks, next), append(checksByDepot[replica.Depot], next)
		}
	}
	var queries sync.WaitGroup
	for number, depotChecks := range checksByDepot {
		queries.Go(func() {
			depot, _ := depots.Get(number)
			if !a.config.Resolver.Directory.IsRevoked(depot.NodeName) {
				a.queryDepot(ctx, depot, depotChecks, ask)
			}
			a.recordChanges(ctx, depot.Depot, depotChecks)
			if slices.ContainsFunc(depotChecks, (*check).isNewlyCorrupt) {
				a.getTasks(number).requestWholeCheck()
			}
		})
	}
	queries.Wait()

	observed := make([]exnode.Extent, len(extents))
	for index, extent := range extents {
		observed[index] = exnode.Extent{Offset: extent.Offset, Length: extent.Length, Digest: extent.Digest}
		for _, answered := range checks[:len(extent.Replicas)] {
			if !answered.isDelisted || answered.state != exnode.StateAbsent { // a freed replica is no damage of its depot
				observed[index].Replicas = append(observed[index].Replicas, a.describeReplica(depots, answered))
			}
		}
		checks = checks[len(extent.Replicas):]
	}
	return observed
}

func (a *Auditor) describeReplica(depots *catalog.DepotTable, answered *check) exnode.Replica {
	depot, _ := depots.Get(answered.stored.Depot)
	// A sweep may have renewed the lease while a slower depot was being asked.
	deadline := a.config.Resolver.ImproveDeadline(a.config.Catalog, answered.extent.ExtentID, answered.stored, answered.deadline)
	return exnode.Replica{Depot: depot.Depot, State: answered.state, LeaseRemaining: max(0, time.Until(deadline))}
}

func (a *Auditor) queryDepot(ctx context.Context, depot catalog.Depot, checks []*check, ask query) {
	for timeout := initialTimeout; timeout <= maxTimeout && ctx.Err() == nil; timeout *= 2 {
		err := ask(ctx, depot.Depot, checks, timeout)
		if err != nil && ctx.Err() == nil {
			a.getTasks(depot.Number).readCheck.isRequested.Store(true)
		}
		timedOut := errors.Is(err, depotclient.ErrStalled) || errors.Is(err, context.DeadlineExceeded)
		if !timedOut || a.config.Resolver.Directory.Get(depot.ID).IsOffline() {
			return
		}
	}
}

// recordChanges commits the answers that differ from the catalog. If that
// fails, the next audit of the replica repeats it.
func (a *Auditor) recordChanges(ctx context.Context, depot exnode.Depot, checks []*check) {
	checks, err := a.omitFreedReplicas(ctx, checks)
	if err != nil {
		a.config.Logger.Warn("cannot check whether absent replicas are still listed", "depot", depot.ID, "error", err)
		return
	}
	command, lapses, stateCounts := &pb.MarkReplicasCommand{}, a.findLapses(ctx, depot, checks), map[exnode.ReplicaState]int{}
	for _, answered := range checks {
		a.results.WithLabelValues(string(answered.state)).Inc()
		if answered.state == exnode.StateUnreachable || answered.state == answered.stored.State {
			continue
		}
		stateCounts[answered.state]++
		command.Marks = append(command.Marks, &pb.MarkReplicasCommand_Mark{
			Replica: answered.extent.EncodeReplicaReference(answered.stored.Depot, answered.stored.Key),
			State:   pbconv.EncodeReplicaState(answered.state),
			Lapsed:  lapses[answered.stored],
		})
	}
	if len(command.Marks) == 0 {
		return
	}
	_, err = a.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: command}})
	for state, count := range stateCounts {
		a.config.Logger.Warn("replicas changed state", "depot", depot.ID, "replica_count", count, "state", state, "commit_error", err)
	}
}

// omitFreedReplicas leaves out the absent replicas that are no longer listed. A trim or a purge may free a replica between
// the scan that found it and the depot's answer. Its removal is committed first, so a linearizable view after the answer shows that.
func (a *Auditor) omitFreedReplicas(ctx context.Context, checks []*check) ([]*check, error) {
	if !slices.ContainsFunc(checks, func(answered *check) bool { return answered.state == exnode.StateAbsent }) {
		return checks, nil
	}
	view, err := a.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return slices.DeleteFunc(slices.Clone(checks), func(answered *check) bool {
		_, extent, _, err := view.GetLiveExtent(answered.extent.ExtentID)
		answered.isDelisted = err == nil && extent.FindReplica(answered.stored.Depot, answered.stored.Key) < 0
		return answered.isDelisted
	}), nil
}

// findLapses returns the set of the replicas that are absent because their lease ended.
func (a *Auditor) findLapses(ctx context.Context, depot exnode.Depot, checks []*check) map[catalog.Replica]bool {
	var absent []catalog.Replica
	for _, answered := range checks {
		if answered.state == exnode.StateAbsent {
			absent = append(absent, answered.stored)
		}
	}
	lapses := make(map[catalog.Replica]bool)
	for index, lapsed := range a.config.Resolver.FindLapses(ctx, depot, absent) {
		lapses[absent[index]] = lapsed
	}
	return lapses
}
