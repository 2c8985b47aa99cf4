package reclaim

import (
	"context"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
)

const (
	// A displacement is abandoned after this part of the repair window, but no less than minDisplacementTimeout.
	displacementTimeoutDivisor = 4
	minDisplacementTimeout     = 10 * time.Second
	// If nothing has changed since the last plan, the next waits for idlePlanFactor times its duration.
	idlePlanFactor = 100
)

// runningDisplacement is a displacement that was planned. An extent has one move at a time, or any
// number of evictions, in order of falling SiteCount.
type runningDisplacement struct {
	plan.Displacement
	target        catalog.DepotNumber // for the accounting of space; any depot of TargetSite may be chosen
	length        int64
	policyVersion exnode.Version
	expiresAt     time.Time
}

// displacerState follows the displacements of the [displacementPlanner] to their end.
type displacerState struct {
	entries       map[catalog.ExtentID][]runningDisplacement
	finished      releaseLedger // of the displacements that have delisted their replica
	reservedSites []exnode.Site
	// Without essential work, the planner pauses until nextPlanAt. If plannedResults are still current, it pauses until idleUntil.
	nextPlanAt, idleUntil time.Time
	plannedResults        []*Findings
	foundNothing          bool // the last pass avoided the penalized sites, and found nothing to displace
}

func (r *Reclaimer) displaceReplicas(ctx context.Context, current *plan.Snapshot, results []*Findings, hasEssentialWork bool) error {
	var shortages []Shortage
	for _, result := range results {
		shortages = append(shortages, result.Shortages...)
	}
	slices.SortFunc(shortages, compareShortages)
	isShort := isRepairShort(shortages)
	displaced, err := r.updateEntries(current, isShort)
	if err != nil {
		return err
	}
	candidates := &candidateReader{ctx: ctx, snapshot: current, cache: map[catalog.ExtentID]*plan.Extent{}, isPreempted: func() bool {
		return !isShort && (r.findings[plan.ScopeUnsettled].Load().isRepairShort || r.findings[plan.ScopeAffected].Load().isRepairShort)
	}}
	planner := displacementPlanner{
		space: current.Space, overloadedSites: current.OverloadedSites, scanDepot: candidates.scanDepot, running: map[catalog.ExtentID]bool{},
	}
	for id := range r.entries {
		planner.running[id] = true
	}
	hasChanged := !slices.Equal(results, r.plannedResults) || len(r.entries)+len(r.finished) > 0 || isShort && len(r.purges) > 0
	if now := time.Now(); (hasEssentialWork || now.After(r.nextPlanAt)) && (hasChanged || now.After(r.idleUntil)) {
		r.plannedResults = results
		r.runPlanner(&planner, shortages)
	}

	expiresAt := time.Now().Add(max(minDisplacementTimeout, current.View.Settings().RepairWindow/displacementTimeoutDivisor))
	for _, next := range planner.planned {
		id := next.extent.ExtentID
		if len(r.entries[id]) == 0 {
			displaced = append(displaced, next.extent.ApplyDisplacement(next.Displacement))
		}
		next.expiresAt = expiresAt
		r.entries[id] = append(r.entries[id], next.runningDisplacement)
	}
	r.config.DisplacedReplicas.Add(float64(len(planner.planned)))
	r.updateReservedSites(hasEssentialWork, planner.reservedSites, shortages)
	// The pause ends if no more room can be made, so that a repair which cannot finish does not stop those of the trash.
	isTrashPaused := isShort && len(r.entries)+len(r.finished)+len(r.purges) > 0 ||
		!isShort && slices.ContainsFunc(shortages, func(next Shortage) bool { return next.isTrashRepair && next.MissingBytes > 0 })
	r.published.Store(&publishedState{r.entries, r.reservedSites, hasEssentialWork && isTrashPaused})
	if len(displaced) > 0 {
		r.config.QueueExtents(ctx, displaced)
	}
	return candidates.err
}

func (r *Reclaimer) runPlanner(planner *displacementPlanner, shortages []Shortage) {
	if r.foundNothing {
		planner.space.PenalizedSites = nil // a penalty is only a guess
	}
	startedAt := time.Now()
	planner.planDisplacements(shortages)
	duration := time.Since(startedAt)
	r.foundNothing = !r.foundNothing && len(shortages) > 0 && len(r.entries)+len(planner.planned) == 0
	if len(planner.reservedSites) > 0 && len(planner.planned) > 0 {
		r.config.Logger.Info("making room for repair",
			"new_displacements", len(planner.planned), "running_displacements", len(r.entries), "duration", duration)
	}
	r.nextPlanAt, r.idleUntil = time.Now().Add(duration), time.Now().Add(idlePlanFactor*duration)
}

// updateReservedSites reserves the space that displacements and purges make for a repair, until the repair has used it.
func (r *Reclaimer) updateReservedSites(hasEssentialWork bool, sites []exnode.Site, shortages []Shortage) {
	if !hasEssentialWork && len(r.entries)+len(r.finished) == 0 {
		r.reservedSites = nil
	}
	for _, next := range shortages {
		if next.isUnmetRepair() {
			sites = append(sites, next.Sites...)
		}
	}
	r.reservedSites = plan.ListDistinctSites(r.reservedSites, sites)
}

// updateEntries drops the displacements that have ended, and enters the others into the
// snapshot's space. It returns their extents, whose failed work is then retried.
//
// While isShort, moves for other copies are dropped too. They take free space, and a repair must not wait for their room.
func (r *Reclaimer) updateEntries(current *plan.Snapshot, isShort bool) (displaced []*plan.Extent, err error) {
	depots := map[catalog.DepotNumber]*plan.DepotSpace{}
	for _, depot := range current.Space.ListDepots(current.Space.Sites) {
		depots[depot.Number] = depot
	}
	abandoned := map[any]bool{}
	for id := range r.abandoned.Range {
		_, abandoned[id] = r.abandoned.LoadAndDelete(id)
	}
	entries, now := map[catalog.ExtentID][]runningDisplacement{}, time.Now()
	finishedBytes := map[catalog.DepotNumber]int64{}
	for id, displacements := range r.entries {
		extent, err := current.ReadExtent(id)
		if err != nil {
			return nil, err
		}
		for _, running := range displacements {
			switch source := depots[running.Depot]; {
			case source == nil || now.After(running.expiresAt) || abandoned[id]:
			case extent == nil || extent.FindReplicaOn(running.Depot) < 0:
				finishedBytes[running.Depot] += running.length
			case extent.File.PolicyVersion != running.policyVersion, isShort && !running.IsEssential && source.FreeBytes >= 0:
			default:
				entries[id] = append(entries[id], running)
				source.VacatedBytes += running.length
				if target := depots[running.target]; target != nil && !slices.Contains(extent.ListVerifiedLastingSites(), running.TargetSite) {
					target.FreeBytes -= running.length
				}
			}
		}
		if len(entries[id]) > 0 {
			displaced = append(displaced, extent.ApplyDisplacement(entries[id][0].Displacement))
		}
	}
	r.entries = entries
	r.finished.addReleases(finishedBytes, nil)
	err = r.finished.advanceReleases(current, current.Space.ReadAt)
	for depot, byteCount := range slices.Concat(r.finished, r.purges).sumPendingBytes(current.Space) {
		depot.VacatedBytes += byteCount
	}
	return displaced, err
}
