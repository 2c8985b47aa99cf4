package reconcile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

const (
	displacementInterval = 250 * time.Millisecond
	// A displacement is abandoned after this part of the repair window, but no less than minDisplacementTimeout.
	displacementTimeoutDivisor = 4
	minDisplacementTimeout     = 10 * time.Second
)

// displacer runs the [displacementPlanner], and follows its displacements to their end.
type displacer struct {
	*dispatcher
	purger trashPurger
	// excesses has the shortages of the depots above their capacity, if the last pass could displace nothing.
	excesses      []scanResult
	entries       map[catalog.ExtentID][]runningDisplacement
	finished      releaseLedger // of the displacements that have delisted their replica
	reservedSites map[exnode.Site]bool
	// Without essential work, the planner pauses until nextPlanAt. If nothing has changed since plannedVersion, it pauses until idleUntil.
	nextPlanAt, idleUntil time.Time
	foundNothing          bool // the last pass avoided the penalized sites, and found nothing to displace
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
	results, hasEssentialWork, version := m.shortages.readResults(current.space.sites)
	var shortages []shortage
	for _, result := range results {
		shortages = append(shortages, result.shortages...)
	}
	slices.SortFunc(shortages, compareShortages)
	// The trash gives way first. Replicas are displaced only for what its space will not cover.
	purgeErr := m.purger.purgeForSpace(ctx, current, slices.Concat(results, m.excesses))
	purgeErr = cmp.Or(purgeErr, m.purger.purgeForDrain(ctx, current, &m.shortages))
	m.excesses = nil // only a new plan proves that they remain
	isShort := isRepairShort(shortages)
	tasks, err := m.updateEntries(current, isShort)
	if err != nil {
		return err
	}
	candidates := newCandidateReader(ctx, current, func() bool { return !isShort && m.shortages.isRepairShort.Load() })
	planner := displacementPlanner{space: current.space, overloadedSites: current.overloadedSites, scanDepot: candidates.scanDepot, running: map[catalog.ExtentID]bool{}}
	for id := range m.entries {
		planner.running[id] = true
	}
	hasChanged := version != m.plannedVersion || len(m.entries)+len(m.finished) > 0 || isShort && len(m.purger.releases) > 0
	if startedAt := time.Now(); (hasEssentialWork || startedAt.After(m.nextPlanAt)) && (hasChanged || startedAt.After(m.idleUntil)) {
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
			m.excesses = []scanResult{{space: current.space, shortages: listExcesses(current.space)}}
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
	m.updateReservedSites(hasEssentialWork, planner.reservedSites, shortages)
	m.displacements.replaceState(m.entries, slices.Sorted(maps.Keys(m.reservedSites)))
	if len(tasks) > 0 {
		m.postEvent(ctx, func() { m.queue.addTasks(tasks) })
	}
	return cmp.Or(candidates.err, purgeErr)
}

// updateReservedSites reserves the space that displacements and purges make for a repair, until the repair has used it.
func (m *displacer) updateReservedSites(hasEssentialWork bool, searchedSites map[exnode.Site]bool, shortages []shortage) {
	if m.reservedSites == nil || !hasEssentialWork && len(m.entries)+len(m.finished) == 0 {
		m.reservedSites = map[exnode.Site]bool{}
	}
	maps.Copy(m.reservedSites, searchedSites)
	for _, next := range shortages {
		if next.isEssential && next.missingBytes > 0 {
			for _, site := range next.sites {
				m.reservedSites[site] = true
			}
		}
	}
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
	finishedBytes := map[catalog.DepotNumber]int64{}
	for id, displacements := range m.entries {
		extent, err := current.readExtent(id)
		if err != nil {
			return nil, err
		}
		for _, running := range displacements {
			switch source := depots[running.depot]; {
			case source == nil || now.After(running.expiresAt) || abandoned[id]:
			case extent == nil || extent.findReplicaOn(running.depot) < 0:
				finishedBytes[running.depot] += running.length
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
	m.finished.addReleases(finishedBytes, nil)
	err = m.finished.advanceReleases(current, current.space.readAt)
	for depot, byteCount := range slices.Concat(m.finished, m.purger.releases).sumPendingBytes(current.space) {
		depot.vacatedBytes += byteCount
	}
	return tasks, err
}
