// Command catalog measures the catalog of a local cluster of five managers
// with large objects, a failing leader, or many users at once.
//
//	go run ./bench/catalog [flags] extents|directory|failover|peak|flood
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
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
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
}

func main() {
	b := &benchmark{runSize: 32 << 20}
	flag.StringVar(&b.binary, "binary", "", "the depotfs program to measure (default: build this checkout)")
	flag.Var(&b.runSize, "size", "peak only: size of each run's large file")
	flag.IntVar(&b.smallFileCount, "files", 2000, "peak only: small files in each run")
	flag.IntVar(&b.userSiteCount, "user-sites", 1, "flood only: number of sites, and so of managers, among which the users are divided")
	siteCount := flag.Int("sites", localcluster.DefaultSites, "number of sites")
	depotsPerSite := flag.Int("depots", localcluster.DefaultDepotsPerSite, "depots at each site")
	count := flag.Int("count", 0, "extents of the file, files to save, or concurrent users (default: that of the scenario)")
	nodes := flag.String("nodes", os.TempDir(), "directory for the cluster's data")
	scratch := flag.String("scratch", os.TempDir(), "directory for local files")
	wan := flag.Bool("wan", false, "give each site an address on the emulated network of bench/wan, which must run this command")
	configPath := flag.String("config", "", "failover only: use this existing cluster, and leave faults to the caller")
	duration := flag.Duration("duration", 2*time.Minute, "how long to run with -config")
	flag.Parse()
	selected, found := scenarios[flag.Arg(0)]
	if !found || flag.NArg() != 1 || *configPath != "" && flag.Arg(0) != "failover" {
		fmt.Fprintln(os.Stderr, "usage: catalog [flags] extents|directory|failover|peak|flood")
		os.Exit(2)
	}
	slog.SetLogLoggerLevel(slog.LevelWarn)
	b.count, b.topology = cmp.Or(*count, selected.defaultCount), testbed.NewTopology(*siteCount, *depotsPerSite, *wan)
	testbed.Main("catalog", func(ctx context.Context) error {
		if *configPath != "" {
			return observeFailover(ctx, *configPath, b.count, *duration)
		}
		return b.runScenario(ctx, selected, *nodes, *scratch)
	})
}

func (b *benchmark) runScenario(ctx context.Context, selected scenario, nodesParent, scratchParent string) (err error) {
	if b.scratch, err = os.MkdirTemp(scratchParent, "depotfs-catalog-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.scratch)
	nodesDirectory, err := os.MkdirTemp(nodesParent, "depotfs-catalog-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(nodesDirectory)
	startCluster := testbed.StartCluster
	if b.binary != "" {
		startCluster = testbed.CreateCluster
	}
	if b.cluster, err = startCluster(ctx, nodesDirectory, b.binary, b.topology); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Down()) }()
	if b.client, err = b.addUser(ctx, "other", 0); err != nil {
		return err
	}
	defer b.client.Close()
	return selected.run(b, ctx)
}

// newCommand prepares a depotfs command whose standard output is discarded.
func (b *benchmark) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, b.cluster.Binary(), append([]string{"--json", "--config", b.cluster.ClientConfigPath(b.cluster.Sites()[1])}, arguments...)...)
	command.Stderr = os.Stderr
	return command
}
