// Command catalog measures the catalog of a local cluster of five managers
// with large objects, a failing leader, many users at once, or a large catalog.
//
//	go run ./bench/catalog [flags] extents|directory|failover|peak|flood
//	go run ./bench/catalog -seed-files 30000000 [flags] ingest|purge|restart|catch-up|election|task|rule|ageing...
//	go run ./bench/catalog -count 4400000 -repair-window 4m ingest repair
//
// Several scenarios run one after another on the same cluster. -seed-files first fills the catalog with files
// on stub depots, at about a million files in 20 s. With -keep, the cluster's data stays for the next run.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

// benchmark is a running cluster and the parameters of one scenario.
type benchmark struct {
	cluster  *localcluster.Cluster
	client   *client.Client
	scratch  string
	count    int
	topology *localcluster.Topology
	binary   string
	// A run of the peak scenario has one file of runSize, and smallFileCount others.
	runSize        units.Size
	smallFileCount int
	userSiteCount  int // of the flood scenario

	seedFileCount, seedExtentCount int
	maxLease, repairWindow         time.Duration
	stubs                          *stubDepots // nil without seeded files
}

type scenario struct {
	run          func(*benchmark, context.Context) error
	defaultCount int
}

var scenarios = map[string]scenario{
	"extents":   {(*benchmark).runLargeFile, 450_000},
	"directory": {(*benchmark).runLargeDirectory, 1_000_000},
	"failover":  {(*benchmark).runFailover, 100},
	"peak":      {(*benchmark).runPeak, 60},
	"flood":     {(*benchmark).runFlood, 8},
	"ingest":    {(*benchmark).runIngest, 1_000_000},
	"purge":     {(*benchmark).runPurge, 500_000},
	"rule":      {(*benchmark).runRule, 0},
	"ageing":    {(*benchmark).runAgeing, 0},
	"restart":   {(*benchmark).runRollingRestart, 0},
	"catch-up":  {(*benchmark).runCatchUp, 0},
	"repair":    {(*benchmark).runRepair, 0},
	"task":      {(*benchmark).runTask, 0},
	"election":  {(*benchmark).runElection, 1},
}

func main() {
	b := &benchmark{runSize: 32 << 20}
	flag.StringVar(&b.binary, "binary", "", "the depotfs program to measure (default: build this checkout)")
	flag.Var(&b.runSize, "size", "peak only: size of each run's large file")
	flag.IntVar(&b.smallFileCount, "files", 2000, "peak only: small files in each run")
	flag.IntVar(&b.userSiteCount, "user-sites", 1, "flood only: number of sites, and so of managers, among which the users are divided")
	flag.IntVar(&b.seedFileCount, "seed-files", 0, "files with which to fill the catalog first")
	flag.IntVar(&b.seedExtentCount, "seed-extents", 1, "extents of each seeded file, with three replicas each")
	flag.DurationVar(&b.repairWindow, "repair-window", 4*time.Hour, "W of a new cluster; repair starts after an eighth of it")
	flag.DurationVar(&b.maxLease, "max-lease", 72*time.Hour, "the depots' maximum lease")
	managerCount := flag.Int("managers", 5, "number of managers")
	keptDirectory := flag.String("keep", "", "directory whose cluster is created or reused, and is not deleted")
	siteCount := flag.Int("sites", localcluster.DefaultSites, "number of sites")
	depotsPerSite := flag.Int("depots", localcluster.DefaultDepotsPerSite, "depots at each site")
	count := flag.Int("count", 0, "extents of the file, files to save or purge, concurrent users, or elections (default: the scenario's)")
	nodes := flag.String("nodes", os.TempDir(), "directory for the cluster's data")
	scratch := flag.String("scratch", os.TempDir(), "directory for local files")
	wan := flag.Bool("wan", false, "give each site an address on the emulated network of bench/wan, which must run this command")
	configPath := flag.String("config", "", "failover only: use this existing cluster, and leave faults to the caller")
	duration := flag.Duration("duration", 2*time.Minute, "how long to run with -config")
	flag.Parse()
	isUnknown := func(name string) bool { return scenarios[name].run == nil }
	needsSeed := slices.ContainsFunc(flag.Args(), func(name string) bool { return name == "purge" || name == "election" })
	if slices.ContainsFunc(flag.Args(), isUnknown) || b.seedFileCount == 0 && (needsSeed || flag.NArg() == 0) ||
		*configPath != "" && flag.Arg(0) != "failover" {
		fmt.Fprintln(os.Stderr, "usage: catalog [flags] extents|directory|failover|peak|flood")
		fmt.Fprintln(os.Stderr, "       catalog -seed-files N [flags] ingest|purge|restart|catch-up|election|task|rule|ageing...")
		os.Exit(2)
	}
	slog.SetLogLoggerLevel(slog.LevelWarn)
	b.count, b.topology = *count, testbed.NewTopology(*siteCount, *depotsPerSite, *wan)
	for index := range b.topology.Sites {
		b.topology.Sites[index].Manager = index < *managerCount
		for depotIndex := range b.topology.Sites[index].Depots {
			b.topology.Sites[index].Depots[depotIndex].MaxLease = units.Duration(b.maxLease)
		}
	}
	testbed.Main("catalog", func(ctx context.Context) (err error) {
		if *configPath != "" {
			return observeFailover(ctx, *configPath, cmp.Or(b.count, scenarios["failover"].defaultCount), *duration)
		}
		if b.scratch, err = os.MkdirTemp(*scratch, "depotfs-catalog-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.scratch)
		nodesDirectory := *keptDirectory
		if nodesDirectory == "" {
			if nodesDirectory, err = os.MkdirTemp(*nodes, "depotfs-catalog-"); err != nil {
				return err
			}
			defer os.RemoveAll(nodesDirectory)
		}
		return b.runScenarios(ctx, flag.Args(), nodesDirectory)
	})
}

// startCluster creates a cluster in nodesDirectory, or starts the one that is there.
func (b *benchmark) startCluster(ctx context.Context, nodesDirectory string) (err error) {
	if b.binary == "" {
		if b.binary, err = testbinary.Build(b.scratch); err != nil {
			return err
		}
	}
	options := localcluster.Options{Directory: filepath.Join(nodesDirectory, "cluster"), Binary: b.binary, StopWithCaller: true}
	if b.cluster, err = localcluster.Open(options); errors.Is(err, os.ErrNotExist) {
		b.cluster, err = testbed.CreateClusterWithFlags(ctx, nodesDirectory, b.binary, b.topology, "--repair-window", b.repairWindow.String())
		return err
	} else if err != nil {
		return err
	}
	// The managers would begin to repair the seeded files if the stub depots started later.
	if err := b.startStubDepots(ctx); err != nil {
		return err
	}
	if b.client, err = b.cluster.NewClient(b.cluster.Sites()[0]); err != nil {
		return err
	}
	defer b.client.Close()
	startedAt := time.Now()
	err = b.startManagers(ctx, b.cluster.Nodes()...)
	fmt.Printf("start of all managers: %.1f s\n", time.Since(startedAt).Seconds())
	return err
}

func (b *benchmark) runScenarios(ctx context.Context, names []string, nodesDirectory string) (err error) {
	stubCtx, stopStubs := context.WithCancel(ctx)
	defer stopStubs()
	err = b.startCluster(stubCtx, nodesDirectory)
	if b.cluster != nil {
		defer func() { err = errors.Join(err, b.cluster.Down()) }()
	}
	if err != nil {
		return err
	}
	if b.client, err = b.addUser(ctx, otherUser, 0); err != nil {
		return err
	}
	defer b.client.Close()
	if b.seedFileCount > 0 && b.stubs == nil {
		err = b.startStubDepots(stubCtx)
	}
	if err == nil {
		err = b.seedCatalog(ctx)
	}
	if err == nil {
		err = b.waitForSweeps(ctx)
	}
	if err != nil {
		return err
	}
	count := b.count
	for _, name := range names {
		b.count = cmp.Or(count, scenarios[name].defaultCount)
		if err := scenarios[name].run(b, ctx); err != nil {
			return err
		}
	}
	return nil
}

// newCommand prepares a depotfs command whose standard output is discarded.
func (b *benchmark) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, b.cluster.Binary(), append([]string{"--json", "--config", b.cluster.ClientConfigPath(b.cluster.Sites()[1])}, arguments...)...)
	command.Stderr = os.Stderr
	return command
}
