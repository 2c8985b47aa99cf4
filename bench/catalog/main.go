// Command catalog measures the catalog of a local cluster of five managers
// with large objects or a failing leader.
//
//	go run ./bench/catalog [flags] extents|directory|failover
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/localcluster"
	"github.com/suvela/depotfs/internal/testbinary"
)

// benchmark is a running cluster and the parameters of one scenario.
type benchmark struct {
	cluster  *localcluster.Cluster
	client   *client.Client
	binary   string
	scratch  string
	count    int
	topology *localcluster.Topology
}

type scenario struct {
	run          func(*benchmark, context.Context) error
	defaultCount int
}

var scenarios = map[string]scenario{
	"extents":   {(*benchmark).runLargeFile, 450_000},
	"directory": {(*benchmark).runLargeDirectory, 1_000_000},
	"failover":  {(*benchmark).runFailover, 100},
}

func main() {
	count := flag.Int("count", 0, "extents of the file, files to save, or concurrent users (default: that of the scenario)")
	nodes := flag.String("nodes", os.TempDir(), "directory for the cluster's data")
	scratch := flag.String("scratch", os.TempDir(), "directory for local files")
	wan := flag.Bool("wan", false, "give each site an address on the emulated network of bench/wan, which must run this command")
	configPath := flag.String("config", "", "failover only: use this existing cluster, and leave faults to the caller")
	duration := flag.Duration("duration", 2*time.Minute, "how long to run with -config")
	flag.Parse()
	selected, found := scenarios[flag.Arg(0)]
	if !found || flag.NArg() != 1 || *configPath != "" && flag.Arg(0) != "failover" {
		fmt.Fprintln(os.Stderr, "usage: catalog [flags] extents|directory|failover")
		os.Exit(2)
	}
	slog.SetLogLoggerLevel(slog.LevelWarn)
	b := &benchmark{count: cmp.Or(*count, selected.defaultCount), topology: buildTopology(*wan)}
	var err error
	if *configPath != "" {
		err = observeFailover(context.Background(), *configPath, b.count, *duration)
	} else {
		err = b.runScenario(selected, *nodes, *scratch)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "catalog:", err)
		os.Exit(1)
	}
}

func buildTopology(wan bool) *localcluster.Topology {
	const managerCount = 5
	topology := &localcluster.Topology{}
	for index := range localcluster.DefaultSites {
		site := localcluster.Site{Name: localcluster.FormatSiteName(index), Manager: index < managerCount, Depots: make([]localcluster.Depot, localcluster.DefaultDepotsPerSite)}
		if wan {
			site.Address = netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)})
		}
		topology.Sites = append(topology.Sites, site)
	}
	return topology
}

func (b *benchmark) runScenario(selected scenario, nodesParent, scratchParent string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if b.scratch, err = os.MkdirTemp(scratchParent, "depotfs-catalog-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.scratch)
	nodesDirectory, err := os.MkdirTemp(nodesParent, "depotfs-catalog-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(nodesDirectory)
	if b.binary, err = testbinary.Build(nodesDirectory); err != nil {
		return err
	}
	b.cluster, err = localcluster.Up(ctx, localcluster.Options{Directory: filepath.Join(nodesDirectory, "cluster"), Binary: b.binary, Topology: b.topology, StopWithCaller: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.cluster.Down()) }()
	if b.client, err = b.cluster.NewClient(b.cluster.Sites()[0]); err != nil {
		return err
	}
	defer b.client.Close()
	return selected.run(b, ctx)
}

// newCommand prepares a depotfs command whose standard output is discarded.
func (b *benchmark) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, b.binary, append([]string{"--json", "--config", b.cluster.ClientConfigPath(b.cluster.Sites()[1])}, arguments...)...)
	command.Stderr = os.Stderr
	return command
}
