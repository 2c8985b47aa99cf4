package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/test/fault/history"
	"github.com/suvela/depotfs/test/fault/nemesis"
	"github.com/suvela/depotfs/test/fault/workload"
)

const (
	clientTimeout   = 8 * time.Second
	observerTimeout = 30 * time.Second
)

// runLocalScenario repeats rounds that stay just within the promises, and then goes past them.
func runLocalScenario(ctx context.Context, o options, record *history.History) error {
	cluster, err := startCluster(ctx, o)
	if err != nil {
		return err
	}
	record.Start, record.MinReplicas = time.Now(), minReplicas
	record.MinLease, record.MaxLease, record.RepairWindow = minLease, maxLease, repairWindow
	load, err := newLocalWorkload(cluster, o, record)
	if err != nil {
		return err
	}
	injector := nemesis.Injector{Cluster: cluster, History: record, ClockDirectory: o.directory}
	planner := nemesis.Planner{Random: rand.New(rand.NewPCG(o.seed, o.seed)), MaxLease: maxLease, FailureCount: minReplicas - 1}
	for _, site := range cluster.Sites() {
		planner.Sites = append(planner.Sites, cluster.NodesAt(site))
	}

	err = load.RunDuring(ctx, func() (err error) {
		if o.deadDepotCount > 0 {
			return runWithDeadDepots(ctx, planner.PlanDepotLoss(o.deadDepotCount, max(o.duration, repairWindow)), injector, load)
		}
		time.Sleep(maxLease / 8) // the first faults should find data to damage
		for record.Now() < o.duration && err == nil {
			err = runRound(ctx, planner, injector, load)
		}
		return err
	})
	if err == nil {
		err = errors.Join(load.ReadAllFiles(ctx), exceedPromise(ctx, injector, load))
	}
	return errors.Join(err, cluster.Down(), readExpiries(cluster, record))
}

// runRound fails k-1 sites, requires full repair one repair window later, and then fails managers.
func runRound(ctx context.Context, planner nemesis.Planner, injector nemesis.Injector, load *workload.Workload) error {
	if err := injector.RunTracks(ctx, planner.PlanSiteFaults()); err != nil {
		return err
	}
	// The audit cycle is longer than a round, so verify is what finds the corruption that no reader met.
	windowEnd := time.After(repairWindow)
	if _, err := load.Client.Verify(ctx, "/", nil); err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	<-windowEnd
	if _, err := load.ObserveAll(ctx, history.AfterRepair); err != nil {
		return fmt.Errorf("observe after the repair window: %w", err)
	}
	return injector.RunTracks(ctx, planner.PlanManagerFaults())
}

// runWithDeadDepots kills step.Nodes while the directory lists them as online, and requires full repair after step.Duration.
// Only the kill is recorded as a fault, so the checks excuse nothing in the rest of the run.
func runWithDeadDepots(ctx context.Context, step nemesis.Step, injector nemesis.Injector, load *workload.Workload) error {
	if err := injector.RecordFault(step, func() error { return injector.Cluster.Kill(step.Nodes...) }); err != nil {
		return err
	}
	time.Sleep(step.Duration)
	_, err := load.ObserveAll(ctx, history.AfterRepair)
	return err
}

// exceedPromise kills the depots of all but k-1 sites. The managers stay up, so that downloads can name what is missing.
func exceedPromise(ctx context.Context, injector nemesis.Injector, load *workload.Workload) error {
	victims := injector.Cluster.Depots()[(minReplicas-1)*depotsPerSite:]
	step := nemesis.Step{Kind: nemesis.Kill, Nodes: victims, Duration: clientTimeout, IsDamaging: true}
	return injector.RecordFault(step, func() error {
		time.Sleep(repairWindow / 4) // the last policy changes settle
		if err := injector.Cluster.Kill(victims...); err != nil {
			return err
		}
		time.Sleep(repairWindow / 4) // copies that had completed are listed
		return load.RunPastPromise(ctx)
	})
}

func newLocalWorkload(cluster *localcluster.Cluster, o options, record *history.History) (*workload.Workload, error) {
	var configs []client.Config
	for _, site := range cluster.Sites() {
		config, err := cluster.LoadClientConfig(site)
		if err != nil {
			return nil, err
		}
		configs = append(configs, config)
	}
	observerConfig := configs[0]
	observerConfig.SourceAddress = netip.MustParseAddr("127.0.0.1")
	return newWorkload(o, record, configs, observerConfig)
}

func newWorkload(o options, record *history.History, siteConfigs []client.Config, observerConfig client.Config) (*workload.Workload, error) {
	observerConfig.Timeout = observerTimeout
	options := workload.Options{
		Seed: o.seed, Root: fmt.Sprintf("/fault-%d-%d", o.seed, record.Start.Unix()),
		ScratchDirectory: o.directory, ObserverConfig: observerConfig,
	}
	for index := range o.clientCount {
		config := siteConfigs[index%len(siteConfigs)]
		config.Timeout = clientTimeout
		options.ClientConfigs = append(options.ClientConfigs, config)
	}
	return workload.New(record, options)
}

// runExternalScenario excuses no lost replica, so the caller's faults must leave disks intact and
// be shorter than a third of a lease: power cuts, partitions, clock steps. They must end before the load does.
func runExternalScenario(ctx context.Context, o options, record *history.History) error {
	config, err := client.LoadConfig(o.externalConfig)
	if err != nil {
		return err
	}
	record.Start, record.HasUnrecordedFaults = time.Now(), true
	load, err := newWorkload(o, record, []client.Config{config}, config)
	if err != nil {
		return err
	}
	status, err := load.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	record.MinReplicas, record.MinLease = status.DefaultReplicas, status.MinLease
	err = load.RunDuring(ctx, func() error {
		time.Sleep(o.duration)
		return nil
	})
	_, observeErr := load.ObserveAll(ctx, history.AfterRepair)
	return errors.Join(err, observeErr, load.ReadAllFiles(ctx))
}
