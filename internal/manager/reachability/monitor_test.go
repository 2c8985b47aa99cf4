package reachability

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const testSiteCount, testDepotsPerSite = 4, 10

// otherManager takes the place of a depot's number in isBlocked.
const otherManager = testSiteCount * testDepotsPerSite

// simulation has the voters "a" (the first leader), "b" and "c", and the standby "d".
type simulation struct {
	isBlocked    func(manager string, depot uint32, elapsed time.Duration) bool
	repairWindow time.Duration
	delay        time.Duration
	startedAt    time.Time

	mutex      sync.Mutex
	leaders    []string
	probeCount int
}

// runSimulation runs every manager's Monitor for ten minutes of simulated time.
func runSimulation(t *testing.T, isBlocked func(manager string, depot uint32, elapsed time.Duration) bool) *simulation {
	return runSimulationWithWindow(t, catalog.DefaultSettings.RepairWindow, isBlocked)
}

func runSimulationWithWindow(t *testing.T, repairWindow time.Duration, isBlocked func(manager string, depot uint32, elapsed time.Duration) bool) *simulation {
	return runMonitors(t, &simulation{isBlocked: isBlocked, repairWindow: repairWindow})
}

func getIdleStatus() consensus.Status { return consensus.Status{} }

func runMonitors(t *testing.T, s *simulation) *simulation {
	s.leaders = []string{"a"}
	depots := make([]catalog.Depot, testSiteCount*testDepotsPerSite)
	for index := range depots {
		depots[index].Number, depots[index].Site = catalog.DepotNumber(index), exnode.Site(fmt.Sprint(index/testDepotsPerSite))
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		s.startedAt = time.Now()
		var monitors sync.WaitGroup
		for _, name := range []string{"a", "b", "c", "d"} {
			monitor := Monitor{
				Group: simulatedManager{s, name}, LocalProber: simulatedManager{s, name}, Logger: slog.New(slog.DiscardHandler),
				ListDepots: func() []catalog.Depot { return depots },
				GetProber:  func(member consensus.Member) Prober { return simulatedManager{s, member.Name} },
			}
			monitors.Go(func() { monitor.Run(ctx) })
		}
		monitors.Wait()
	})
	return s
}

type simulatedManager struct {
	*simulation
	name string
}

func (m simulatedManager) IsLeader() bool { return m.Status().Leader == m.name }

func (m simulatedManager) Status() consensus.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := consensus.Status{Leader: m.leaders[len(m.leaders)-1], Delay: m.delay}
	for _, name := range []string{"d", "a", "b", "c"} {
		status.Members = append(status.Members, consensus.MemberStatus{Member: consensus.Member{Name: name, Site: exnode.Site(name), Voter: name != "d"}, CaughtUp: true})
	}
	return status
}

func (m simulatedManager) GetPolicy() consensus.Policy {
	return consensus.Policy{RepairWindow: m.repairWindow}
}

func (m simulatedManager) TransferLeadership(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaders = append(m.leaders, name)
}

func (m simulatedManager) ProbeDepots(_ context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response, sites := &pb.ProbeDepotsResponse{}, map[uint32]bool{}
	for _, depot := range request.GetDepotNumbers() {
		m.probeCount++
		if !m.isBlocked(m.name, depot, time.Since(m.startedAt)) {
			sites[depot/testDepotsPerSite] = true
			response.ConnectedDepotNumbers = append(response.ConnectedDepotNumbers, depot)
		}
	}
	response.SiteCount, response.ManagerSiteCount = uint32(len(sites)), 4
	if m.isBlocked(m.name, otherManager, time.Since(m.startedAt)) {
		response.ManagerSiteCount--
	}
	return response, nil
}

func TestLeadershipMovesOnlyToAVoterThatReachesClearlyMore(t *testing.T) {
	for name, test := range map[string]struct {
		blockedCounts   map[string]uint32 // each manager cannot reach its first depots
		expectedLeaders []string
	}{
		"no site":              {map[string]uint32{"a": 40, "b": 10}, []string{"a", "c"}},
		"all but one site":     {map[string]uint32{"a": 10, "b": 9, "c": 9}, []string{"a", "b"}},
		"part of a site":       {map[string]uint32{"a": 5}, []string{"a", "b"}},
		"all but one depot":    {map[string]uint32{"a": 1}, []string{"a"}},
		"as much as any voter": {map[string]uint32{"a": 10, "b": 10, "c": 10}, []string{"a"}},
	} {
		s := runSimulation(t, func(manager string, depot uint32, _ time.Duration) bool { return depot < test.blockedCounts[manager] })
		require.Equal(t, test.expectedLeaders, s.leaders, "the leader reaches %s", name)
	}
}

func TestLeadershipMovesToAVoterThatReachesMoreManagers(t *testing.T) {
	s := runSimulation(t, func(manager string, node uint32, _ time.Duration) bool { return node == otherManager && manager != "c" })
	require.Equal(t, []string{"a", "c"}, s.leaders)
}

func TestNoManagerLeadsTwiceOnAStaticNetwork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		masks := map[string]uint64{}
		for _, name := range []string{"a", "b", "c"} {
			for range 1 + random.IntN(3) {
				masks[name] |= random.Uint64()
			}
		}
		s := runSimulation(t, func(manager string, depot uint32, _ time.Duration) bool { return masks[manager]>>depot&1 == 1 })
		for index, leader := range s.leaders {
			require.NotContains(t, s.leaders[:index], leader)
		}
	}
}

func TestBriefFaultsCauseNoTransfer(t *testing.T) {
	s := runSimulation(t, func(manager string, _ uint32, elapsed time.Duration) bool {
		return manager == "a" && elapsed%(7*time.Second) < 2*time.Second
	})
	require.Equal(t, []string{"a"}, s.leaders)
}

func TestProbesThatLoadLosesCauseNoTransferAndNoMoreProbes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	runUnderLoad := func(blockedCount uint32) *simulation {
		return runMonitors(t, &simulation{delay: time.Second, repairWindow: catalog.DefaultSettings.RepairWindow, isBlocked: func(manager string, depot uint32, _ time.Duration) bool {
			return manager == "a" && depot != otherManager && (depot < blockedCount || random.IntN(3) == 0)
		}})
	}
	idle, loaded := runSimulation(t, func(string, uint32, time.Duration) bool { return false }), runUnderLoad(0)
	require.Equal(t, []string{"a"}, loaded.leaders)
	require.Less(t, loaded.probeCount, idle.probeCount)
	require.Equal(t, []string{"a", "b"}, runUnderLoad(testDepotsPerSite).leaders, "a blocked site is found under load too")
}

func TestUnstableNetworkCausesAtMostOneTransferAMinutePerVoter(t *testing.T) {
	s := runSimulation(t, func(manager string, _ uint32, elapsed time.Duration) bool {
		return manager != []string{"a", "b"}[elapsed/(8*time.Second)%2]
	})
	require.Greater(t, len(s.leaders), 2)
	require.LessOrEqual(t, len(s.leaders)-1, 2*10)
}

func TestLeaderHandsOverAgainWithinAShortRepairWindow(t *testing.T) {
	const repairWindow = 20 * time.Second
	s := runSimulationWithWindow(t, repairWindow, func(manager string, _ uint32, elapsed time.Duration) bool {
		return elapsed < 3*repairWindow && manager != []string{"b", "a"}[elapsed/repairWindow%2]
	})
	require.Equal(t, []string{"a", "b", "a", "b"}, s.leaders)
}

func TestDeadSiteCausesOnlySampleProbes(t *testing.T) {
	s := runSimulation(t, func(_ string, depot uint32, _ time.Duration) bool { return depot < testDepotsPerSite })
	require.LessOrEqual(t, s.probeCount, 3*600*testSiteCount, "one sample a second for each voter")
}

func TestServiceCountsTheDepotsThatAnswer(t *testing.T) {
	c := audittest.Start(t, 4, 1<<20)
	c.Depots[2].Site = c.Depots[1].Site
	c.Catalog.RegisterDepots(c.Depots[2].Depot)
	c.Depots[3].Stop() // the directory still lists it as online
	service := Service{
		Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Directory: c.Resolver.Directory, GetGroupStatus: getIdleStatus,
	}
	request := &pb.ProbeDepotsRequest{DepotNumbers: []uint32{0, 1, 2, 3, 99}}
	c.WaitUntil("depots 1 and 2 answer in time", func() bool { return measureReach(t.Context(), service, request) == reach{siteCount: 1, depotCount: 2} })

	service.Directory = directory.New(c.Logger, &c.Revocations)
	require.Zero(t, measureReach(t.Context(), service, request), "no heartbeat arrives")
}
