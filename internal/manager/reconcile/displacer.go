package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	displacementInterval = 250 * time.Millisecond
	// freeDelay is how long the collector may take to free a delisted replica.
	freeDelay = 1500 * time.Millisecond
	// A displacement is abandoned after this part of the repair window, but no less than minDisplacementTimeout.
	displacementTimeoutDivisor = 4
	minDisplacementTimeout     = 10 * time.Second
)

// getFreeReportDelay returns how long it may take until a depot has reported the space of a delisted replica.
func (r *Reconciler) getFreeReportDelay() time.Duration {
	return freeDelay + r.config.Resolver.Directory.GetHeartbeatInterval()
}

// shortageTable passes the latest findings of each scanner to the displacer.
type shortageTable struct {
	mutex   sync.Mutex
	results [scannerCount]scanResult
	version int

	isRepairShort atomic.Bool
}

func (t *shortageTable) publishResult(scanner int, result scanResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(result.shortages)+len(t.results[scanner].shortages) > 0 {
		t.version++
	}
	t.results[scanner] = result
	t.isRepairShort.Store(slices.ContainsFunc(t.results[:], func(result scanResult) bool { return isRepairShort(result.shortages) }))
}

// readResults omits the shortages of a scan that preceded the return of one of sites. The replicas
// there may have ended them, and its free space would attract needless moves. Another scan follows.
func (t *shortageTable) readResults(sites []exnode.Site) (shortages []shortage, hasEssentialWork bool, version int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, result := range t.results {
		hasEssentialWork = hasEssentialWork || result.hasEssentialWork
		if len(result.shortages) > 0 && len(exnode.SubtractSites(sites, result.space.sites)) == 0 {
			shortages = append(shortages, result.shortages...)
		}
	}
	slices.SortFunc(shortages, compareShortages)
	return shortages, hasEssentialWork, t.version
}

// displacer runs the [displacementPlanner], and follows its displacements to their end.
type displacer struct {
	*dispatcher
	purger trashPurger
	// unresolvedShortages are those of pins, of replicas above k and of depots above their capacity, if the last pass could displace nothing.
	unresolvedShortages []shortage
	entries             map[catalog.ExtentID][]runningDisplacement
	// finished displacements have delisted their replica, but its depot may not have reported the space yet.
	finished      []runningDisplacement
	reservedSites []exnode.Site
	// Without essential work, the planner pauses until nextPlanAt. If nothing has changed since plannedVersion, it pauses until idleUntil.
	nextPlanAt, idleUntil time.Time
	foundNothing          bool      // the last pass avoided the penalized sites, and found nothing to displace
	shortSince            time.Time // when the current repair first lacked space
	plannedVersion        int
}

// runDisplacer makes room until ctx ends.
func (d *dispatcher) runDisplacer(ctx context.Context) {
	runner := &displacer{dispatcher: d, purger: trashPurger{Reconciler: d.Reconciler}}
	for wait.Sleep(ctx, displacementInterval) == nil {
		if err := runner.runPass(ctx); err != nil && ctx.Err() == nil {
			d.config.Logger.Error("cannot make room for repair", "error", err)
		}
	}
}

func (m *displacer) runPass(ctx context.Context) error {
	view := m.config.Catalog.OpenLocalView()
	defer view.Close()
	if isHeld, err := view.IsHeld(); isHeld || err != nil {
		return err // a held catalog frees nothing, so giving up replicas would make no room
	}
	current := m.newSnapshot(view)
	defer current.Close()
	shortages, hasEssentialWork, version := m.shortages.readResults(current.space.sites)
	isShort := isRepairShort(shortages)
	tasks, err := m.updateEntries(current, isShort)
	if err != nil {
		return err
	}
	candidates := newCandidateReader(ctx, current, func() bool { return !isShort && m.shortages.isRepairShort.Load() })
	planner := displacementPlanner{space: current.space, scanDepot: candidates.scanDepot, running: map[catalog.ExtentID]bool{}}
	for id := range m.entries {
		planner.running[id] = true
	}
	// The trash gives way before replicas above k do. If it cannot be purged, the others still can.
	essential := slices.DeleteFunc(slices.Clone(shortages), func(next shortage) bool { return !next.isEssential })
	isPurging, purgeErr := m.purger.purgeForSpace(ctx, current, slices.Concat(essential, m.unresolvedShortages))
	m.unresolvedShortages = nil // only a new plan proves that they remain
	isPurging = m.limitPurgeWait(view.Settings(), isShort, hasEssentialWork) && isPurging
	hasChanged := version != m.plannedVersion || len(m.entries)+len(m.finished) > 0
	if startedAt := time.Now(); !isPurging && (hasEssentialWork || startedAt.After(m.nextPlanAt)) && (hasChanged || startedAt.After(m.idleUntil)) {
		if m.foundNothing {
			current.space.penalizedSites = nil // a penalty is only a guess
		}
		planner.planDisplacements(shortages)
		m.foundNothing = !m.foundNothing && len(shortages) > 0 && len(m.entries)+len(planner.planned) == 0
		duration := time.Since(startedAt)
		if len(planner.reservedSites) > 0 && len(planner.planned) > 0 {
			m.config.Logger.Info("making room for repair", "new_displacements", len(planner.planned), "running_displacements", len(m.entries), "duration", duration)
		}
		m.plannedVersion, m.nextPlanAt, m.idleUntil = version, time.Now().Add(duration), time.Now().Add(idleFactor*duration)
		if len(m.entries)+len(m.finished)+len(planner.planned) == 0 {
			m.unresolvedShortages = append(listExcesses(current.space), shortages[len(essential):]...)
		}
	}

	expiresAt := time.Now().Add(max(minDisplacementTimeout, view.Settings().RepairWindow/displacementTimeoutDivisor))
	for _, next := range planner.planned {
		id := next.extent.ExtentID
		if len(m.entries[id]) == 0 {
			tasks = append(tasks, newDisplacementTask(next.extent, next.displacement))
		}
		m.entries[id] = append(m.entries[id], runningDisplacement{displacement: next.displacement, policyVersion: next.extent.content.PolicyVersion, expiresAt: expiresAt})
	}
	m.displacedReplicas.Add(float64(len(planner.planned)))
	if !isPurging {
		essential = nil
	}
	m.updateReservedSites(hasEssentialWork, planner.reservedSites, essential)
	m.displacements.replaceState(m.entries, m.reservedSites)
	if len(tasks) > 0 {
		m.postEvent(ctx, func() { m.queue.addTasks(tasks) })
	}
	return cmp.Or(candidates.err, purgeErr)
}

// updateReservedSites reserves the space that displacements and purges make for a repair, until the repair has used it.
func (m *displacer) updateReservedSites(hasEssentialWork bool, searchedSites map[exnode.Site]bool, awaitingPurge []shortage) {
	if !hasEssentialWork && len(m.entries)+len(m.finished) == 0 {
		m.reservedSites = nil
	}
	m.reservedSites = listDistinctSites(m.reservedSites, slices.Collect(maps.Keys(searchedSites)))
	for _, next := range awaitingPurge {
		if next.missingBytes > 0 {
			m.reservedSites = listDistinctSites(m.reservedSites, next.sites)
		}
	}
}

// limitPurgeWait reports whether displacements may still wait for the space of purged trash. A repair waits
// only as long as one purge may take, because uploads can take the space of each and add trash for the next.
func (m *displacer) limitPurgeWait(settings catalog.Settings, isShort, hasEssentialWork bool) (mayWait bool) {
	if !hasEssentialWork {
		m.shortSince = time.Time{}
	} else if isShort && m.shortSince.IsZero() {
		m.shortSince = time.Now()
	}
	return m.shortSince.IsZero() || time.Since(m.shortSince) < settings.RepairWindow/graceDivisor+m.getFreeReportDelay()
}

// listExcesses describes the depots above their capacity as shortages.
func listExcesses(space *spaceMap) (shortages []shortage) {
	for _, depot := range space.listDepots(space.sites) {
		if depot.freeBytes < 0 {
			shortages = append(shortages, shortage{sites: []exnode.Site{depot.site}, isEssential: true, missingBytes: -depot.freeBytes})
		}
	}
	return shortages
}

func newDisplacementTask(extent *extentState, next displacement) task {
	return newTask(extent, planExtent(extent.applyDisplacement(next)).priority)
}

// updateEntries drops the displacements that have ended, and enters the others into the
// snapshot's space. It returns a task for each extent, which retries failed work.
//
// While isShort, moves for other copies are dropped too. They take free space, and a repair must not wait for their room.
func (m *displacer) updateEntries(current *snapshot, isShort bool) (tasks []task, err error) {
	depots := map[catalog.DepotNumber]*depotSpace{}
	for _, depot := range current.space.listDepots(current.space.sites) {
		depots[depot.number] = depot
	}
	entries, abandoned, now := map[catalog.ExtentID][]runningDisplacement{}, m.displacements.takeAbandoned(), time.Now()
	for id, displacements := range m.entries {
		extent, err := current.readExtent(id)
		if err != nil {
			return nil, err
		}
		for _, running := range displacements {
			switch source := depots[running.depot]; {
			case source == nil || now.After(running.expiresAt) || abandoned[id]:
			case extent == nil || extent.findReplicaOn(running.depot) < 0:
				running.expiresAt = now.Add(m.getFreeReportDelay())
				m.finished = append(m.finished, running)
			case extent.content.PolicyVersion != running.policyVersion, isShort && !running.isEssential && source.freeBytes >= 0:
			default:
				entries[id] = append(entries[id], running)
				source.vacatedBytes += running.length
				if target := depots[running.target]; target != nil && !slices.Contains(extent.listVerifiedLastingSites(), running.targetSite) {
					target.freeBytes -= running.length
				}
			}
		}
		if len(entries[id]) > 0 {
			tasks = append(tasks, newDisplacementTask(extent, entries[id][0].displacement))
		}
	}
	m.entries = entries
	m.finished = slices.DeleteFunc(m.finished, func(finished runningDisplacement) bool { return now.After(finished.expiresAt) })
	for _, finished := range m.finished {
		// Once the depot has reported the space, it is no longer unlisted, and must not count twice.
		if source := depots[finished.depot]; source != nil {
			pendingBytes := min(finished.length, source.unlistedBytes)
			source.vacatedBytes, source.unlistedBytes = source.vacatedBytes+pendingBytes, source.unlistedBytes-pendingBytes
		}
	}
	return tasks, nil
}
