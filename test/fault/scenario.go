package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/access"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/fault/history"
	"github.com/suvela/depotfs/test/fault/layout"
	"github.com/suvela/depotfs/test/fault/nemesis"
	"github.com/suvela/depotfs/test/fault/workload"
)

const (
	clientTimeout   = 8 * time.Second
	observerTimeout = 30 * time.Second
)

// scenario is a local cluster under load.
type scenario struct {
	cluster  *localcluster.Cluster
	admin    *access.Connection
	record   *history.History
	load     *workload.Workload
	planner  *nemesis.Planner
	injector nemesis.Injector
	// leaderName led the catalog when the managers were last found ready.
	leaderName string
	// lastManagerFaultEnd is zero until managers have failed.
	lastManagerFaultEnd time.Time
}

// runLocalScenario repeats rounds that stay just within the promises, and then goes past them.
func runLocalScenario(ctx context.Context, o options, record *history.History) error {
	random, l := rand.New(rand.NewPCG(o.seed, o.seed)), layout.NewUniform()
	switch {
	case o.isUniform || o.deadDepotCount > 0:
	case o.hasManyHosts:
		l = layout.DrawManyHosts(random)
	default:
		l = layout.Draw(random)
	}
	record.HasAmpleSpace = l.FillRatio == 0
	fmt.Printf("seed %d: %v\n", o.seed, l)
	cluster, err := startCluster(ctx, o, l)
	if err != nil {
		return err
	}
	record.Start, record.MinReplicas = time.Now(), layout.MinReplicas
	record.MinLease, record.MaxLease, record.RepairWindow = layout.MinLease, layout.ShortestLease, l.RepairWindow
	s := &scenario{cluster: cluster, record: record, injector: nemesis.Injector{Cluster: cluster, History: record, Directory: o.directory}}
	if o.isPartial {
		s.injector.Substitutes = nemesis.PartialFailures
	}
	if err = s.prepare(ctx, o, l, random); err == nil {
		err = s.load.RunDuring(ctx, func() error {
			if o.deadDepotCount > 0 {
				return s.runWithDeadDepots(ctx, s.planner.PlanDepotLoss(o.deadDepotCount, max(o.duration, l.RepairWindow)))
			}
			return s.runRounds(ctx, o.duration)
		})
	}
	if err == nil {
		err = errors.Join(s.load.ReadAllFiles(ctx), s.load.CheckRules(ctx, l.RepairWindow), s.exceedPromise(ctx))
	}
	return errors.Join(err, cluster.Down(), readExpiries(cluster, record))
}

// prepare creates the workload and the planner, and fills the pool.
func (s *scenario) prepare(ctx context.Context, o options, l layout.Layout, random *rand.Rand) (err error) {
	var configs []client.Config
	var nodesBySite [][]localcluster.Node
	for _, site := range s.cluster.Sites() {
		config, err := s.cluster.LoadClientConfig(site)
		if err != nil {
			return err
		}
		configs, nodesBySite = append(configs, config), append(nodesBySite, s.cluster.NodesAt(site))
	}
	s.record.SiteCount = len(configs)
	observerConfig := configs[0]
	observerConfig.SourceAddress = netip.MustParseAddr("127.0.0.1")
	if s.admin, err = access.Connect(observerConfig); err != nil {
		return err
	}
	options := newWorkloadOptions(o, s.record, configs, observerConfig)
	options.DataBytes, options.TreeFileCount, options.HasSurplus = l.ComputeDataBytes(), l.TreeFileCount, l.HasSurplus
	options.AdmissibleBytes = layout.ComputeAdmissibleBytes(l.ListCapacities())
	s.planner = nemesis.NewPlanner(random, l, nodesBySite, options.ComputeMaxDataBytes())
	if l.HasSurplus || options.AdmissibleBytes < options.ComputeMaxDataBytes() {
		s.record.Shortages = []history.Interval{{To: math.MaxInt64}}
	}
	if s.load, err = workload.New(ctx, s.record, options); err != nil {
		return err
	}
	return s.load.SaveInitialFiles(ctx)
}

func (s *scenario) runRounds(ctx context.Context, duration time.Duration) error {
	time.Sleep(layout.ShortestLease / 4) // the first faults should find shared files to damage
	err := s.waitUntilReady(ctx)
	if err == nil {
		err = s.runStarved(ctx)
	}
	for end := time.Now().Add(duration); err == nil && time.Now().Before(end); {
		err = s.runRound(ctx)
	}
	return err
}

// runRound fails k-1 sites, requires full repair one repair window later, and then fails managers.
func (s *scenario) runRound(ctx context.Context) error {
	round := s.planner.PlanRound(s.leaderName)
	if round.HasLastingManagerFault() {
		// The group may need all its other managers as voters, so none of them may have failed within the window.
		time.Sleep(time.Until(s.lastManagerFaultEnd.Add(s.record.RepairWindow)))
	}
	start := s.record.Now()
	err := s.injector.RunRound(ctx, round, func() error { return s.checkRepair(ctx, round) })
	if err == nil {
		err = s.waitUntilReady(ctx)
	}
	if err == nil {
		err = s.injector.RunTracks(ctx, s.planner.PlanManagerFaults())
		s.lastManagerFaultEnd = time.Now()
	}
	if round.MayRefuse {
		s.record.Shortages = append(s.record.Shortages, history.Interval{From: start, To: s.record.Now() + s.record.RepairWindow})
	}
	if err != nil {
		return err
	}
	return s.waitUntilReady(ctx)
}

// checkRepair observes every replica one repair window from now.
func (s *scenario) checkRepair(ctx context.Context, round nemesis.Round) error {
	windowEnd := time.After(s.record.RepairWindow)
	// The audit cycle is longer than a round, so verify finds the bit rot that no reader met. The system must find all other damage by itself.
	if round.HasBitRot() {
		if err := s.load.VerifyAll(ctx); err != nil {
			return fmt.Errorf("verify: %w", err)
		}
	}
	<-windowEnd
	end := s.record.Now()
	if err := s.load.ObserveAfterRepair(ctx); err != nil {
		return fmt.Errorf("observe after the repair window: %w", err)
	}
	fmt.Printf("%6.1fs end of the repair window; %s\n", end.Seconds(), describeFreeSpace(ctx, s.load.Client))
	return nil
}

// waitUntilReady requires that every node that is not lost runs, and that the managers recover within one repair window.
func (s *scenario) waitUntilReady(ctx context.Context) (err error) {
	if err := checkRunning(s.planner.ListNodes()); err != nil {
		return err
	}
	s.leaderName, err = waitForManagers(ctx, s.admin, s.planner.ListManagers(), s.record.RepairWindow)
	s.record.Assert(history.CatalogIsAvailable, err)
	if err != nil {
		return errors.Join(err, saveProfiles(s.admin, s.planner.ListManagers()))
	}
	return nil
}

// runWithDeadDepots kills step.Nodes while the directory lists them as online, and requires full repair after step.Duration.
// Only the kill is recorded as a fault, so the checks excuse nothing in the rest of the run.
func (s *scenario) runWithDeadDepots(ctx context.Context, step nemesis.Step) error {
	if err := s.injector.RecordFault(step, func() error { return s.cluster.Kill(step.Nodes...) }); err != nil {
		return err
	}
	time.Sleep(step.Duration)
	return s.load.ObserveAfterRepair(ctx)
}

// exceedPromise kills the depots of all but k-1 sites. The managers stay up, so that downloads can name what is missing.
func (s *scenario) exceedPromise(ctx context.Context) error {
	step := s.planner.PlanExcessLoss()
	return s.injector.RecordFault(step, func() error {
		time.Sleep(s.record.RepairWindow / 4) // the last policy changes settle
		if err := s.cluster.Kill(step.Nodes...); err != nil {
			return err
		}
		time.Sleep(s.record.RepairWindow / 4) // copies that had completed are listed
		return s.load.RunPastPromise(ctx)
	})
}

func newWorkloadOptions(o options, record *history.History, siteConfigs []client.Config, observerConfig client.Config) workload.Options {
	observerConfig.Timeout = observerTimeout
	for index := range siteConfigs {
		siteConfigs[index].Timeout = clientTimeout
	}
	return workload.Options{
		Seed: o.seed, Root: fmt.Sprintf("/fault-%d-%d", o.seed, record.Start.Unix()), ScratchDirectory: o.directory,
		SiteConfigs: siteConfigs, ObserverConfig: observerConfig, ClientCount: o.clientCount, TreeFileCount: layout.NewUniform().TreeFileCount,
	}
}

// runExternalScenario excuses no lost replica, so the caller's faults must leave disks intact and
// be shorter than a third of a lease: power cuts, partitions, clock steps. They must end before the load does.
func runExternalScenario(ctx context.Context, o options, record *history.History) error {
	config, err := client.LoadConfig(o.externalConfig)
	if err != nil {
		return err
	}
	record.Start, record.HasUnrecordedFaults = time.Now(), true
	load, err := workload.New(ctx, record, newWorkloadOptions(o, record, []client.Config{config}, config))
	if err != nil {
		return err
	}
	status, err := load.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	record.MinReplicas, record.MinLease = status.DefaultReplicas, status.MinLease
	if err := load.SaveInitialFiles(ctx); err != nil {
		return err
	}
	err = load.RunDuring(ctx, func() error {
		time.Sleep(o.duration)
		return nil
	})
	return errors.Join(err, load.ObserveAfterRepair(ctx), load.ReadAllFiles(ctx))
}
