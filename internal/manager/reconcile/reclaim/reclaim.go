// Package reclaim makes room for the copies that no depot has space for. It purges trash (purge.go), evicts or moves other replicas
// (displacer.go, displacementplan.go), and frees the allocations that the catalog can never list (unlisted.go).
//
// It runs inside the leader's reconciler, whose scans supply the [Findings] and whose dispatcher carries out the displacements.
package reclaim

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/reconcile/plan"
	"github.com/suvela/depotfs/internal/manager/renewal"
)

// passInterval is the pause between two passes.
const passInterval = 250 * time.Millisecond

// Config holds the parameters of a Reclaimer. All are required.
type Config struct {
	Catalog           *catalog.Catalog
	Resolver          *renewal.Resolver
	Depots            *depotclient.Client
	Logger            *slog.Logger
	DisplacedReplicas prometheus.Counter
	// NewSnapshot returns a snapshot with what the leader knows about the sites.
	NewSnapshot func(*catalog.View) *plan.Snapshot
	// QueueExtents starts or retries the work of displaced extents.
	QueueExtents func(context.Context, []*plan.Extent)
	// ListRunningCopies returns the set of the allocations on a depot that a copy may still list.
	ListRunningCopies func(exnode.DepotID) map[exnode.AllocationID]bool
	// SumRunningCopies returns the bytes of those copies on each depot.
	SumRunningCopies func() map[catalog.DepotNumber]int64
}

// Reclaimer makes room during one leadership. Its exported methods are safe for concurrent use, apart from RunPass.
type Reclaimer struct {
	config    Config
	findings  [plan.ScopeCount]atomic.Pointer[Findings] // of the last scans
	published atomic.Pointer[publishedState]
	abandoned sync.Map // the set of the catalog.ExtentID of AbandonDisplacement
	direct    sync.Map // exnode.DepotID to the directUsage of its last search

	// The rest belongs to RunPass.
	displacerState
	purgerState
}

// publishedState is the result of the last pass. It is never modified.
type publishedState struct {
	displacements map[catalog.ExtentID][]runningDisplacement
	reservedSites []exnode.Site
	isTrashPaused bool
}

// New returns a Reclaimer. The caller must call Run.
func New(config Config) *Reclaimer {
	r := &Reclaimer{config: config, purgerState: purgerState{yields: map[exnode.Site]*purgeYield{}}}
	r.published.Store(&publishedState{})
	for index := range r.findings {
		r.findings[index].Store(&Findings{})
	}
	return r
}

// Run makes room until ctx ends.
func (r *Reclaimer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.runUnlistedSearch(ctx) })
	for wait.Sleep(ctx, passInterval) == nil {
		if err := r.RunPass(ctx); err != nil && ctx.Err() == nil {
			r.config.Logger.Error("cannot make room for repair", "error", err)
		}
	}
}

// RunPass purges trash, and then displaces replicas for what its space will not cover.
func (r *Reclaimer) RunPass(ctx context.Context) error {
	view := r.config.Catalog.OpenLocalView()
	defer view.Close()
	if isHeld, err := view.IsHeld(); isHeld || err != nil {
		return err // a held catalog frees nothing, so giving up replicas would make no room
	}
	current := r.config.NewSnapshot(view)
	defer current.Close()
	results, hasEssentialWork := r.listShortFindings(current.Space.Sites)
	purgeErr := r.purgeTrash(ctx, current)
	return cmp.Or(r.displaceReplicas(ctx, current, results, hasEssentialWork), purgeErr)
}

// PublishFindings replaces the findings of the last scan of scanned. The caller must not modify them afterwards.
func (r *Reclaimer) PublishFindings(scanned plan.Scope, findings *Findings) {
	for kind, since := range r.findings[scanned].Load().foundSince {
		if !findings.foundSince[kind].IsZero() {
			findings.foundSince[kind] = cmp.Or(since, findings.foundSince[kind])
		}
	}
	r.findings[scanned].Store(findings)
}

// getDamageAge returns for how long the scans have found damage of a kind without a gap.
func (r *Reclaimer) getDamageAge(kind damageKind) (age time.Duration) {
	for index := range r.findings {
		if since := r.findings[index].Load().foundSince[kind]; !since.IsZero() {
			age = max(age, time.Since(since))
		}
	}
	return age
}

// listShortFindings returns the findings that have shortages. It omits those of a scan that preceded the return of one of
// sites. The replicas there may have ended them, and its free space would attract needless moves. Another scan follows.
func (r *Reclaimer) listShortFindings(sites []exnode.Site) (results []*Findings, hasEssentialWork bool) {
	for index := range r.findings {
		result := r.findings[index].Load()
		hasEssentialWork = hasEssentialWork || result.HasEssentialWork
		if len(result.Shortages) > 0 && len(exnode.SubtractSites(sites, result.Space.Sites)) == 0 {
			results = append(results, result)
		}
	}
	return results, hasEssentialWork
}

// GetReservedSites returns the sites whose space is kept for essential copies. The caller must not modify them.
func (r *Reclaimer) GetReservedSites() []exnode.Site { return r.published.Load().reservedSites }

// ApplyReservations sets ReservedSites and IsTrashPaused of space.
func (r *Reclaimer) ApplyReservations(space *plan.SpaceMap) {
	state := r.published.Load()
	space.ReservedSites, space.IsTrashPaused = state.reservedSites, state.isTrashPaused
}

// ApplyDisplacements returns extent with its displacements, unless its policy has changed since.
func (r *Reclaimer) ApplyDisplacements(extent *plan.Extent) *plan.Extent {
	for _, running := range r.published.Load().displacements[extent.ExtentID] {
		if running.policyVersion == extent.File.PolicyVersion {
			extent = extent.ApplyDisplacement(running.Displacement)
		}
	}
	return extent
}

// AbandonDisplacement ends one whose target has no room any more or whose survivors cannot be read, so that another can be planned.
func (r *Reclaimer) AbandonDisplacement(id catalog.ExtentID) { r.abandoned.Store(id, nil) }
