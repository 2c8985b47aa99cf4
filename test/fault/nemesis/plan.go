package nemesis

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/fault/layout"
)

const (
	// failureCount is how many sites, or managers, fail at once.
	failureCount = layout.MinReplicas - 1
	// shortestLease scales the durations of faults.
	shortestLease = layout.ShortestLease
	// minAugmentSiteCount is the highest replica count that the workload's clients ask for.
	minAugmentSiteCount = layout.MinReplicas + 2
)

// site is a site of the layout, and what remains of it.
type site struct {
	capacity      int64
	maxLease      time.Duration
	managers      []localcluster.Node // one or none; a lost manager never returns
	depots        []localcluster.Node
	areDepotsLost bool
}

func (s *site) listNodes() []localcluster.Node { return slices.Concat(s.managers, s.depots) }

// Planner draws faults that stay within the promises. It does no I/O.
type Planner struct {
	random *rand.Rand
	sites  []*site
	// maxDataBytes is an upper bound of the saved bytes, before replication.
	maxDataBytes int64
}

// NewPlanner returns a planner for a cluster with layout l. nodesBySite is in the order of l.Sites.
func NewPlanner(random *rand.Rand, l layout.Layout, nodesBySite [][]localcluster.Node, maxDataBytes int64) *Planner {
	p := &Planner{random: random, maxDataBytes: maxDataBytes}
	for index, capacity := range l.ListCapacities() {
		p.sites = append(p.sites, &site{
			capacity: capacity, maxLease: l.Sites[index].MaxLease,
			managers: filterRole(nodesBySite[index], identity.RoleManager), depots: filterRole(nodesBySite[index], identity.RoleDepot),
		})
	}
	return p
}

// ListManagers returns the managers that are not lost.
func (p *Planner) ListManagers() (managers []localcluster.Node) {
	for _, site := range p.sites {
		managers = append(managers, site.managers...)
	}
	return managers
}

// ListNodes returns the managers and depots that are not lost.
func (p *Planner) ListNodes() []localcluster.Node {
	nodes := p.ListManagers()
	for _, site := range p.listLiveSites() {
		nodes = append(nodes, site.depots...)
	}
	return nodes
}

// listLiveSites returns the sites whose depots are not lost, except for those in excluded.
func (p *Planner) listLiveSites(excluded ...*site) []*site {
	return slices.DeleteFunc(slices.Clone(p.sites), func(s *site) bool { return s.areDepotsLost || slices.Contains(excluded, s) })
}

func listCapacities(sites []*site) (capacities []int64) {
	for _, site := range sites {
		capacities = append(capacities, site.capacity)
	}
	return capacities
}

// canRepairWithout reports whether every extent must return to k without the lost sites and those in failed.
// Admission promises that for a few sites. For more, the data must be known to fit.
func (p *Planner) canRepairWithout(failed ...*site) bool {
	survivors := p.listLiveSites(failed...)
	return len(p.sites)-len(survivors) <= layout.CountToleratedLosses(len(p.sites)) || p.maxDataBytes <= layout.ComputeStorableBytes(listCapacities(survivors))
}

// PlanRound returns faults for k-1 sites. leaderName is the manager that leads the catalog now.
func (p *Planner) PlanRound(leaderName string) (round Round) {
	victims := p.chooseVictims()
	leaderSite := p.sites[slices.IndexFunc(p.sites, func(s *site) bool { return len(s.managers) > 0 && s.managers[0].Name == leaderName })]
	switch draw := p.random.IntN(8); {
	case draw < 2:
		round.Lasting = []Step{{Kind: chooseOne(p.random, depotCutKinds), Nodes: leaderSite.managers}}
		victims = slices.DeleteFunc(victims, func(s *site) bool { return s == leaderSite })[:failureCount-1]
	case draw < 4 && !leaderSite.areDepotsLost && !slices.Contains(victims, leaderSite):
		victims[len(victims)-1] = leaderSite
	}
	// As in the real pool, new depots join when the old ones no longer suffice.
	for _, site := range chooseSome(p.random, p.sites, len(p.sites)) {
		if site.areDepotsLost && !p.canRepairWithout(victims...) {
			site.areDepotsLost, round.ReplacedDepots = false, append(round.ReplacedDepots, site.depots...)
		}
	}
	others := p.listLiveSites(victims...)
	round.MayRefuse = len(others) < minAugmentSiteCount || layout.ComputeAdmissibleBytes(listCapacities(others)) < p.maxDataBytes

	var failed []*site // for the whole window
	spareManagerCount := len(p.ListManagers()) - layout.MinReplicas
	for _, victim := range victims {
		if p.random.IntN(5) < 3 || !p.canRepairWithout(append(failed, victim)...) {
			round.Tracks = append(round.Tracks, p.planTrack(victim))
			continue
		}
		step := p.planLastingStep(victim, spareManagerCount > 0)
		spareManagerCount -= len(filterRole(step.Nodes, identity.RoleManager))
		round.Lasting, failed = append(round.Lasting, step), append(failed, victim)
	}
	return round
}

// chooseVictims prefers, in turn, no sites, large sites, and sites with a manager.
func (p *Planner) chooseVictims() []*site {
	sites := p.listLiveSites()
	sites = chooseSome(p.random, sites, len(sites))
	switch p.random.IntN(3) {
	case 0:
		slices.SortStableFunc(sites, func(a, b *site) int { return cmp.Compare(b.capacity>>20, a.capacity>>20) })
	case 1:
		slices.SortStableFunc(sites, func(a, b *site) int { return cmp.Compare(len(b.managers), len(a.managers)) })
	}
	return sites[:failureCount]
}

// planLastingStep spares the site's manager unless mayFailManager is set, because changes need managers at k sites.
func (p *Planner) planLastingStep(victim *site, mayFailManager bool) Step {
	step := Step{Kind: Lose, Nodes: victim.depots, DamagedDepots: victim.depots}
	if mayFailManager || len(victim.managers) == 0 {
		step.Nodes = victim.listNodes()
		if p.random.IntN(4) == 0 {
			step.Kind = chooseOne(p.random, networkKinds)
		}
	}
	if step.Kind == Lose {
		victim.areDepotsLost, victim.managers = true, slices.DeleteFunc(victim.managers, func(localcluster.Node) bool { return mayFailManager })
	}
	return step
}

// planTrack returns faults that last about as long as the shortest lease.
// An outage is either short for the site's L, and must cost no lease, or outlasts every lease.
func (p *Planner) planTrack(victim *site) (track Track) {
	if p.random.IntN(4) == 0 {
		step := Step{Kind: chooseOne(p.random, outageKinds), Nodes: victim.listNodes(), Duration: shortestLease * 5 / 4}
		if step.Duration > victim.maxLease/4 {
			step.DamagedDepots = victim.depots
		}
		return Track{step}
	}
	for range 3 {
		nodes := victim.listNodes()
		if p.random.IntN(2) == 0 {
			nodes = chooseSome(p.random, victim.depots, 1)
		}
		track = append(track, p.planShortStep(chooseOne(p.random, siteKinds), nodes))
	}
	return track
}

// PlanManagerFaults returns faults that touch no depot's data, and so must cost no lease.
func (p *Planner) PlanManagerFaults() (tracks []Track) {
	managers := p.ListManagers()
	switch p.random.IntN(6) {
	case 0: // one manager renews alone, for longer than a lease
		kind := chooseOne(p.random, []Kind{Kill, Pause})
		return []Track{{{Kind: kind, Nodes: chooseSome(p.random, managers, len(managers)-1), Duration: shortestLease * 9 / 8, Recovery: shortestLease / 4}}}
	case 1: // the whole cluster restarts
		return []Track{{{Kind: Kill, Nodes: p.ListNodes(), Recovery: shortestLease / 3}}}
	case 2: // k-1 managers restart together
		return []Track{{p.planShortStep(Kill, chooseSome(p.random, managers, failureCount))}}
	}
	for _, manager := range chooseSome(p.random, managers, failureCount) {
		victim := []localcluster.Node{manager}
		tracks = append(tracks, Track{p.planShortStep(chooseOne(p.random, managerKinds), victim), p.planShortStep(chooseOne(p.random, managerKinds), victim)})
	}
	return tracks
}

// PlanStarvation returns steps that starve the cores of every node, and then their disks.
func (p *Planner) PlanStarvation() []Track {
	var track Track
	for _, kind := range []Kind{StarveCores, StarveDisk} {
		step := p.planShortStep(kind, p.ListNodes())
		step.Duration += shortestLease / 3
		track = append(track, step)
	}
	return []Track{track}
}

// PlanDepotLoss returns a step that kills depotCount random depots.
func (p *Planner) PlanDepotLoss(depotCount int, duration time.Duration) Step {
	return Step{Kind: Kill, Nodes: chooseSome(p.random, filterRole(p.ListNodes(), identity.RoleDepot), depotCount), Duration: duration}
}

// PlanExcessLoss returns a step that kills the depots of all but k-1 sites, which is past the promises.
func (p *Planner) PlanExcessLoss() Step {
	var depots []localcluster.Node
	for _, site := range p.listLiveSites()[failureCount:] {
		depots = append(depots, site.depots...)
	}
	return Step{Kind: Kill, Nodes: depots, DamagedDepots: depots}
}

func (p *Planner) planShortStep(kind Kind, nodes []localcluster.Node) Step {
	step := Step{
		Kind: kind, Nodes: nodes, Recovery: shortestLease / 8,
		Duration: shortestLease/20 + time.Duration(p.random.Int64N(int64(shortestLease/5))),
	}
	if slices.Contains(depotKinds, kind) {
		step.Nodes = filterRole(nodes, identity.RoleDepot)
	}
	if slices.Contains(destructiveKinds, kind) {
		step.DamagedDepots = filterRole(nodes, identity.RoleDepot)
	}
	return step
}

func chooseOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func chooseSome[T any](random *rand.Rand, values []T, count int) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:count]
}
