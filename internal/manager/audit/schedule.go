package audit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	scheduleTick = time.Second
	// Every depot is due at a new leader, which therefore resumes the cycles of rampDepotsPerTick more in each tick.
	rampDepotsPerTick = 8
	// A task that failed is repeated after retryDelay.
	retryDelay = 5 * time.Second
	// checkPauseFactor is the pause after a check of a whole depot, as a multiple of its
	// duration. A failing disk reports damage continually, and must not be read continually.
	checkPauseFactor = 4
)

// depotTasks is the background work on one depot. A disk that has damaged one replica has often
// damaged more, so any damage starts two checks of the whole depot. The probe reads nothing and
// finds missing files within moments. The re-read finds everything else, and may take a day.
type depotTasks struct {
	cycle, probe, reread, readCheck task
	// unreadableSince is when the failures of readCheck began. Only that task uses it.
	unreadableSince time.Time
	// firstPeriod is the earliest period whose shard has not been audited.
	firstPeriod atomic.Uint64
	// lastPeriod is the period of the previous tick. Only the scheduler uses it.
	lastPeriod uint64
	// damage is the report in the depot's heartbeat that last started a check. Only the scheduler uses it.
	damage damageReport
}

type damageReport struct {
	depotStartedAt  time.Time
	allocationCount int64
}

// task runs one call at a time. A request during a call is served by the next.
type task struct{ isRequested, isRunning atomic.Bool }

func (t *depotTasks) requestWholeCheck() {
	t.probe.isRequested.Store(true)
	t.reread.isRequested.Store(true)
}

func (a *Auditor) getTasks(depot catalog.DepotNumber) *depotTasks {
	tasks, _ := a.tasks.LoadOrStore(depot, &depotTasks{})
	return tasks.(*depotTasks)
}

// scheduler is the state that is kept between the ticks of an Auditor.
type scheduler struct {
	*Auditor
	workers *sync.WaitGroup
	// rampedCount is the number of depots, in order of number, whose cycle may run. It is zero after a tick as a follower.
	rampedCount   int
	backlogCommit task
}

func (a *Auditor) runSchedule(ctx context.Context, workers *sync.WaitGroup) {
	s := &scheduler{Auditor: a, workers: workers}
	for ticks := rate.NewLimiter(rate.Every(scheduleTick), 1); ticks.Wait(ctx) == nil; {
		s.runTick(ctx, a.config.Catalog.IsLeader())
	}
}

func (s *scheduler) runTick(ctx context.Context, isLeader bool) {
	view, wasLeader := s.config.Catalog.OpenLocalView(), s.rampedCount > 0
	defer view.Close()
	s.rampedCount += rampDepotsPerTick
	if !isLeader {
		s.rampedCount = 0
	}
	backlogs, err := view.GetAuditBacklogs()
	if err != nil {
		s.config.Logger.Error("cannot read the audit's backlogs", "error", err)
	}
	for number := range s.tasks.Range {
		if depot, _ := view.Depots().Get(number.(catalog.DepotNumber)); depot.Forgotten {
			s.tasks.Delete(number)
		}
	}
	changes := &pb.SetAuditBacklogsCommand{}
	for index, depot := range view.Depots().List() {
		plan := planCycle(view.Time(), view.Settings().RepairWindow, depot.ID, view.GetDepotUsage(depot.Number).Bytes, view.Counters().Allocations)
		tasks, stored := s.getTasks(depot.Number), backlogs[depot.Number]
		if stored != 0 && !wasLeader {
			tasks.firstPeriod.Store(stored)
		}
		s.scheduleDepot(ctx, s.workers, depot, plan, isLeader, index < s.rampedCount)
		if backlog := plan.getBacklog(tasks.firstPeriod.Load()); isLeader && backlog != stored {
			changes.Backlogs = append(changes.Backlogs, &pb.SetAuditBacklogsCommand_Backlog{DepotNumber: uint32(depot.Number), FirstPeriod: backlog})
		}
	}
	if len(changes.Backlogs) > 0 && s.backlogCommit.isRunning.CompareAndSwap(false, true) {
		s.workers.Go(func() {
			_ = s.backlogCommit.serveRequest(ctx, 0, func() error { // a later tick repeats it
				_, err := s.config.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_SetAuditBacklogs{SetAuditBacklogs: changes}})
				return err
			})
		})
	}
}

// scheduleDepot starts the tasks that are due. Only the leader runs the cycle and acts on
// heartbeats, but any manager checks a whole depot on which it has itself found corruption.
func (a *Auditor) scheduleDepot(ctx context.Context, workers *sync.WaitGroup, depot catalog.Depot, plan cycle, isLeader, mayRunCycle bool) {
	tasks, entry := a.getTasks(depot.Number), a.config.Resolver.Directory.Get(depot.ID)
	// A new leader repeats the current period, which the previous one may not have finished, and those of a depot's outage.
	if tasks.firstPeriod.Load() == 0 {
		tasks.firstPeriod.Store(plan.periodNumber)
	} else if !isLeader && !entry.IsOffline() {
		tasks.estimateLeaderProgress(plan.periodNumber)
	}
	tasks.lastPeriod = plan.periodNumber
	start := func(name string, task *task, pauseFactor time.Duration, run func() error) {
		if task.isRequested.Load() && task.isRunning.CompareAndSwap(false, true) {
			workers.Go(func() {
				if err := task.serveRequest(ctx, pauseFactor, run); err != nil && ctx.Err() == nil && !errors.Is(err, errNoAnswer) {
					a.config.Logger.Error("audit failed", "task", name, "depot", depot.ID, "error", err)
				}
			})
		}
	}
	start("read check", &tasks.readCheck, 0, func() error { return a.checkReadable(ctx, depot) })
	if entry.IsOffline() {
		return
	}
	if isLeader {
		tasks.observeHeartbeat(entry)
	}
	start("probe", &tasks.probe, checkPauseFactor, func() error { return a.checkDepot(ctx, depot, probeBatchLimits, a.probeReplicas) })
	start("re-read", &tasks.reread, checkPauseFactor, func() error {
		a.config.Logger.Warn("re-reading every replica on a depot that has damage", "depot", depot.ID)
		return a.checkDepot(ctx, depot, readBatchLimits, a.newIdleVerifyQuery())
	})
	due, periodNumber, isDue := plan.findDueShard(tasks.firstPeriod.Load())
	tasks.cycle.isRequested.Store(isDue && mayRunCycle)
	start("cycle", &tasks.cycle, 0, func() error {
		err := a.auditShard(ctx, depot, due, plan, time.Now().Add(plan.getPauseLimit(periodNumber)))
		if err == nil {
			tasks.firstPeriod.Store(periodNumber + 1)
		}
		return err
	})
}

// estimateLeaderProgress advances firstPeriod by three shards in two periods. A leader that is behind reads four.
func (t *depotTasks) estimateLeaderProgress(periodNumber uint64) {
	previous := min(t.lastPeriod, periodNumber)
	t.firstPeriod.Store(min(periodNumber, t.firstPeriod.Load()+periodNumber-previous+periodNumber/2-previous/2))
}

func (t *depotTasks) observeHeartbeat(entry directory.Entry) {
	if report := (damageReport{entry.StartedAt, entry.DamagedAllocations}); report.allocationCount > 0 && report != t.damage {
		t.damage = report
		t.requestWholeCheck()
	}
}

// serveRequest calls run, and then keeps the task from starting again for pauseFactor times as long.
func (t *task) serveRequest(ctx context.Context, pauseFactor time.Duration, run func() error) error {
	defer t.isRunning.Store(false)
	t.isRequested.Store(false)
	startedAt := time.Now()
	err := run()
	pause := pauseFactor * time.Since(startedAt)
	if err != nil {
		t.isRequested.Store(true)
		pause = retryDelay
	}
	_ = wait.Sleep(ctx, pause) // the scheduler checks ctx
	return err
}

func (a *Auditor) checkDepot(ctx context.Context, depot catalog.Depot, limits batchLimits, ask query) error {
	return a.scanReplicas(ctx, depot, allReplicas, limits, func(batch replicaBatch) error { return a.checkBatch(ctx, batch, ask) })
}
