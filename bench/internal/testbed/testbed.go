// Package testbed starts the clusters that the benchmarks run on, or connects to existing ones.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

// Main runs a benchmark, and exits with status 1 if it fails. The first
// SIGINT or SIGTERM cancels its context; a second one ends the process.
func Main(name string, runBenchmark func(context.Context) error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := runBenchmark(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(1)
	}
}

// GetSiteAddress returns the address that bench/wan gives to the site with a zero-based index.
func GetSiteAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)})
}

// NewTopology returns sites of equal size. With usesWAN, they have the addresses of bench/wan.
func NewTopology(siteCount, depotsPerSite int, usesWAN bool) *localcluster.Topology {
	sites := make([]localcluster.Site, siteCount)
	for index := range sites {
		sites[index] = localcluster.Site{Name: localcluster.FormatSiteName(index), Depots: make([]localcluster.Depot, depotsPerSite)}
		if usesWAN {
			sites[index].Address = GetSiteAddress(index)
		}
	}
	return &localcluster.Topology{Sites: sites}
}

// StartCluster starts a cluster below directory, which stops when this process exits.
// If binary is empty, it builds this checkout.
func StartCluster(ctx context.Context, directory, binary string, topology *localcluster.Topology) (_ *localcluster.Cluster, err error) {
	if binary == "" {
		if binary, err = testbinary.Build(directory); err != nil {
			return nil, err
		}
	}
	return localcluster.Up(ctx, localcluster.Options{Directory: filepath.Join(directory, "cluster"), Binary: binary, Topology: topology, StopWithCaller: true})
}

// CreateCluster has binary create and start a cluster, so that the catalog has the format of its release. The caller must call Down.
func CreateCluster(ctx context.Context, directory, binary string, topology *localcluster.Topology) (*localcluster.Cluster, error) {
	return CreateClusterWithFlags(ctx, directory, binary, topology)
}

// CreateClusterWithFlags is CreateCluster with further flags of "cluster up".
func CreateClusterWithFlags(
	ctx context.Context, directory, binary string, topology *localcluster.Topology, flags ...string,
) (*localcluster.Cluster, error) {
	topologyPath, clusterDirectory := filepath.Join(directory, "topology.json"), filepath.Join(directory, "cluster")
	if err := errors.Join(os.MkdirAll(directory, 0o700), jsonfile.Write(topologyPath, topology)); err != nil {
		return nil, err
	}
	arguments := append([]string{"cluster", "up", "--dir", clusterDirectory, "--topology", topologyPath}, flags...)
	if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("cluster up: %w: %s", err, output)
	}
	return localcluster.Open(localcluster.Options{Directory: clusterDirectory, Binary: binary})
}

// BuildEmulator compiles bench/wan into directory, and returns its path.
func BuildEmulator(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "wan")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/suvela/depotfs/bench/wan").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build bench/wan: %w\n%s", err, output)
	}
	return path, nil
}
