// Package reachability handles connections that fail between some nodes, or in one direction.
//
// Repair, augment, trim, drain, the audit cycle and frees all run on the leader,
// but Raft requires only that a leader reaches a majority of the managers. The
// directory cannot show the difference: heartbeats travel from depot to manager, and a
// lease granted to any manager marks a depot online. So the managers send probes.
// [Monitor] moves leadership by their results, and [Watcher] corrects the directory.
//
// Load also loses probes. So the more delay a manager measures, the less often it probes, and the longer a fault must last.
package reachability

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

const (
	// The delay after a check grows with its probes, which limits a manager to 20 a second on average.
	minCheckInterval = time.Second
	intervalPerProbe = 50 * time.Millisecond
	// minTransferInterval limits how often one manager gives up leadership on an
	// unstable network, because each transfer cancels the copies in progress.
	// Half of a short repair window replaces it, so that it cannot stop repair for a whole window.
	minTransferInterval = time.Minute
	// keepAliveInterval is far below the timeout of an idle connection.
	keepAliveInterval = 15 * time.Second
	// Rounds of probes are intervalDelayFactor times the measured delay apart, and a fault must last faultDelayFactor times that delay.
	intervalDelayFactor = 10
	faultDelayFactor    = 100
)

// Group is the consensus group. [consensus.Node] implements it.
type Group interface {
	IsLeader() bool
	Status() consensus.Status
	GetPolicy() consensus.Policy
	TransferLeadership(name string)
}

// Monitor transfers leadership to a voter that reaches clearly more depots, or more managers. All fields are required.
type Monitor struct {
	Group       Group
	ListDepots  func() []catalog.Depot
	LocalProber Prober
	GetProber   func(consensus.Member) Prober
	Logger      *slog.Logger
}

// Run checks whenever this manager leads, until ctx ends.
func (m Monitor) Run(ctx context.Context) {
	var pings sync.WaitGroup
	defer pings.Wait()
	pings.Go(func() { m.keepConnections(ctx) })
	for delay := time.Duration(0); wait.Sleep(ctx, max(delay, m.getCheckInterval())) == nil; {
		successor, probeCount := m.findSuccessor(ctx)
		delay = time.Duration(probeCount) * intervalPerProbe
		if successor != "" && m.transferLeadership(ctx, successor) {
			delay = min(minTransferInterval, m.Group.GetPolicy().RepairWindow/2)
		}
	}
}

// keepConnections sends empty requests to the voters, so that a leader which can open no new connection can still compare itself with them.
func (m Monitor) keepConnections(ctx context.Context) {
	for pingedAt := (map[string]time.Time{}); wait.Sleep(ctx, minCheckInterval) == nil; {
		due := slices.DeleteFunc(listCandidates(m.Group.Status()), func(other candidate) bool { return time.Since(pingedAt[other.Name]) < keepAliveInterval })
		for _, other := range due {
			pingedAt[other.Name] = time.Now()
		}
		survey.QueryEach(ctx, due, keepAliveInterval, func(ctx context.Context, other candidate) reach {
			return measureReach(ctx, m.GetProber(other.Member), &pb.ProbeDepotsRequest{})
		})
	}
}

func (m Monitor) getCheckInterval() time.Duration {
	return max(minCheckInterval, min(intervalDelayFactor*m.Group.Status().Delay, m.Group.GetPolicy().RepairWindow/16))
}

// transferLeadership reports whether this manager has stopped leading.
func (m Monitor) transferLeadership(ctx context.Context, successor string) bool {
	m.Logger.Warn("transferring leadership to a manager that reaches more nodes", "manager", successor)
	m.Group.TransferLeadership(successor)
	return wait.Sleep(ctx, minCheckInterval) == nil && !m.Group.IsLeader()
}

// findSuccessor returns the name of the voter that should lead instead, or "",
// and the number of distinct depots probed. A voter must win three comparisons in a row.
// The first, on the part of a sample that this manager misses, keeps dead depots from causing probes of every depot.
func (m Monitor) findSuccessor(ctx context.Context) (name string, probeCount int) {
	status := m.Group.Status()
	candidates := listCandidates(status)
	if !m.Group.IsLeader() || len(candidates) == 0 {
		return "", 0
	}
	sample, all := buildRequests(m.ListDepots())
	probeCount = len(sample.GetDepotNumbers())
	missed, hasFault := m.findLastingFault(ctx, sample)
	if !hasFault {
		return "", probeCount
	}
	for _, request := range []*pb.ProbeDepotsRequest{missed, all, all} {
		probeCount = max(probeCount, len(request.GetDepotNumbers()))
		if candidates = m.selectBetterCandidates(ctx, candidates, request); len(candidates) == 0 {
			return "", probeCount
		}
	}
	return candidates[0].Name, probeCount
}

// findLastingFault repeats the probes that fail until load cannot explain that, and returns them.
// It reports whether any remain, or this manager is still not connected with all the others.
func (m Monitor) findLastingFault(ctx context.Context, sample *pb.ProbeDepotsRequest) (*pb.ProbeDepotsRequest, bool) {
	missed, start := proto.CloneOf(sample), time.Now()
	for {
		response, _ := m.LocalProber.ProbeDepots(ctx, missed) // a failure leaves no answers
		missed.DepotNumbers = slices.DeleteFunc(missed.GetDepotNumbers(), func(number uint32) bool { return slices.Contains(response.GetConnectedDepotNumbers(), number) })
		status := m.Group.Status()
		if len(missed.GetDepotNumbers()) == 0 && int(response.GetManagerSiteCount()) == status.CountSites(func(consensus.MemberStatus) bool { return true }) {
			return nil, false
		}
		if time.Since(start) >= min(faultDelayFactor*status.Delay, m.Group.GetPolicy().RepairWindow/8) {
			return missed, true
		}
		if wait.Sleep(ctx, m.getCheckInterval()) != nil {
			return nil, false
		}
	}
}

// selectBetterCandidates has this manager and the candidates probe at the same
// time, so that a depot's own failure counts against all of them. It takes at
// least minCheckInterval, so that consecutive comparisons outlast a brief fault.
func (m Monitor) selectBetterCandidates(ctx context.Context, candidates []candidate, request *pb.ProbeDepotsRequest) []candidate {
	var probes sync.WaitGroup
	var own reach
	probes.Go(func() { own = measureReach(ctx, m.LocalProber, request) })
	// The local probes have no such limit: they take longer under load, and would all count as failed.
	peerCtx, cancel := context.WithTimeout(ctx, computePeerTimeout(m.Group.Status().Delay))
	defer cancel()
	for index, other := range candidates {
		probes.Go(func() { candidates[index].reach = measureReach(peerCtx, m.GetProber(other.Member), request) })
	}
	_ = wait.Sleep(ctx, minCheckInterval) // no probe succeeds once ctx has ended
	probes.Wait()
	return rankCandidates(candidates, own)
}

// measureReach returns zero if the manager does not answer.
func measureReach(ctx context.Context, prober Prober, request *pb.ProbeDepotsRequest) reach {
	response, err := prober.ProbeDepots(ctx, request)
	if err != nil {
		return reach{}
	}
	return reach{siteCount: int(response.GetSiteCount()), managerSiteCount: int(response.GetManagerSiteCount()), depotCount: len(response.GetConnectedDepotNumbers())}
}

// buildRequests returns the probes of one random depot at each site, and of every depot.
func buildRequests(depots []catalog.Depot) (sample, all *pb.ProbeDepotsRequest) {
	sample, all = &pb.ProbeDepotsRequest{}, &pb.ProbeDepotsRequest{}
	var sampledSites []exnode.Site
	for _, index := range rand.Perm(len(depots)) {
		depot := depots[index]
		all.DepotNumbers = append(all.DepotNumbers, uint32(depot.Number))
		if !slices.Contains(sampledSites, depot.Site) {
			sample.DepotNumbers, sampledSites = append(sample.DepotNumbers, uint32(depot.Number)), append(sampledSites, depot.Site)
		}
	}
	return sample, all
}

// reach is the part of a set of depots, and of the managers' sites, that one manager connects with in both directions.
type reach struct{ siteCount, managerSiteCount, depotCount int }

func (r reach) compareSites(other reach) int {
	return cmp.Or(cmp.Compare(r.siteCount, other.siteCount), cmp.Compare(r.managerSiteCount, other.managerSiteCount))
}

// clearlyExceeds reports whether r has another site, or as many sites and over a tenth more
// depots. It is a strict partial order, so transfers end on a network that does not change.
func (r reach) clearlyExceeds(other reach) bool {
	return cmp.Or(r.compareSites(other), cmp.Compare(10*r.depotCount, 11*other.depotCount)) > 0
}

// candidate is a voter that could take over leadership, with its last measured reach.
type candidate struct {
	consensus.Member
	reach
}

func listCandidates(status consensus.Status) []candidate {
	var candidates []candidate
	for _, member := range status.Members {
		if member.Voter && member.CaughtUp && member.Name != status.Leader {
			candidates = append(candidates, candidate{Member: member.Member})
		}
	}
	return candidates
}

// rankCandidates keeps, in place, the candidates that clearly exceed the leader's reach, best first.
func rankCandidates(candidates []candidate, leader reach) []candidate {
	candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return !other.clearlyExceeds(leader) })
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(b.compareSites(a.reach), cmp.Compare(b.depotCount, a.depotCount))
	})
	return candidates
}
