// Command deliver measures the main job. It starts a cluster, saves a newly
// generated tree, downloads it at other sites, checks every byte, and prints
// the figures. Given an S3 endpoint, it alternates with the same work there.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

type options struct {
	workload       string
	size           units.Size
	smallFileSize  units.Size
	writerCount    int
	readerCount    int
	runCount       int
	follow         bool
	pauseDuring    string
	deadDepotCount int
	siteLossDelay  time.Duration
	siteCount      int
	depotsPerSite  int
	useWAN         bool
	putFlags       string
	clientPrefix   string
	warmMemory     units.Size
	binary         string
	scratchRoot    string
	depotRoot      string
	useGateway     bool
	s3Endpoint     string
	s3WorkerCount  int
	s3Bucket       string
	s3PIDFilesGlob string
}

func parseOptions() options {
	o := options{size: 4 << 30, smallFileSize: 64 << 10}
	flag.StringVar(&o.workload, "workload", "run", "run (mixed sizes, uneven demand), large (one file) or small (files of -file-size)")
	flag.Var(&o.size, "size", "total size of the tree")
	flag.Var(&o.smallFileSize, "file-size", "size of each file of the small workload")
	flag.IntVar(&o.writerCount, "writers", 1, "writers, spread over the sites, each saving its own copy of the tree")
	flag.IntVar(&o.readerCount, "readers", 0, "readers, each at another site (default 3 for run, otherwise one per writer)")
	flag.IntVar(&o.runCount, "runs", 3, "repetitions, each on new data")
	flag.BoolVar(&o.follow, "follow", false, "start the readers with the upload, using get --follow")
	flag.StringVar(&o.pauseDuring, "pause", "", "pause the busiest depot during the put or the get")
	flag.IntVar(&o.deadDepotCount, "dead-depots", 0, "random depots that fall silent just before the put, while the directory lists them")
	flag.DurationVar(&o.siteLossDelay, "lose-site-after", 0, "silence the fifth site, with its manager, this long into the put")
	flag.IntVar(&o.siteCount, "sites", localcluster.DefaultSites, "sites in the cluster")
	flag.IntVar(&o.depotsPerSite, "depots-per-site", localcluster.DefaultDepotsPerSite, "depots at each site")
	flag.BoolVar(&o.useWAN, "wan", false, "give the sites the addresses of bench/wan, under which this command must run")
	flag.StringVar(&o.putFlags, "put-flags", "", "more flags for put, such as '--extent-size 16MiB'")
	flag.StringVar(&o.clientPrefix, "client-prefix", "", "command that runs each client, such as 'taskset -c 0-3'")
	flag.Var(&o.warmMemory, "warm-memory", "memory to touch before each transfer, on a virtual machine that returns free pages")
	flag.StringVar(&o.binary, "binary", "", "depotfs binary (default: build this checkout)")
	flag.StringVar(&o.scratchRoot, "scratch", os.TempDir(), "directory for the source and the downloads")
	flag.StringVar(&o.depotRoot, "depots", "", "directory for the cluster (default: as -scratch)")
	flag.BoolVar(&o.useGateway, "gateway", false, "reach depotfs through its S3 gateway, driven by s5cmd with the AWS_* variables")
	flag.StringVar(&o.s3Endpoint, "s3-endpoint", "", "URL of an S3 peer, driven by s5cmd with the AWS_* variables")
	flag.IntVar(&o.s3WorkerCount, "s3-workers", 128, "files that s5cmd transfers at once")
	flag.StringVar(&o.s3Bucket, "s3-bucket", "bench", "existing bucket of the S3 peer")
	flag.StringVar(&o.s3PIDFilesGlob, "s3-pid-files", "", "glob of files with the peer's process IDs, to count their CPU time")
	flag.Parse()
	return o
}

func main() {
	testbed.Main("deliver", func(ctx context.Context) error { return runBenchmark(ctx, parseOptions()) })
}

func runBenchmark(ctx context.Context, o options) (err error) {
	cluster, err := startCluster(ctx, o, cmp.Or(o.depotRoot, o.scratchRoot))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	systems := []system{cluster}
	if o.useGateway {
		gateway, err := startGateway(ctx, cluster)
		if err != nil {
			return err
		}
		defer gateway.stop()
		systems[0] = gateway
	}
	if o.s3Endpoint != "" {
		systems = append(systems, s3Peer{o})
	}

	reports := make([]report, len(systems))
	for range o.runCount {
		if err := runOnce(ctx, o, systems, reports); err != nil {
			return err
		}
	}
	for index, report := range reports {
		report.PrintSummary(systems[index].Name())
	}
	return nil
}

// runOnce delivers one new tree through each system, and adds the figures to its report.
func runOnce(ctx context.Context, o options, systems []system, reports []report) error {
	directory, err := os.MkdirTemp(o.scratchRoot, "depotfs-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	seed := rand.Uint64()
	d := delivery{options: o, name: fmt.Sprintf("run-%x", seed), source: filepath.Join(directory, "source"), subtrees: []string{""}}
	switch o.workload {
	case "run":
		d.files = sampledata.PlanRun(int64(o.size), seed)
		d.subtrees = []string{"", sampledata.Plots, sampledata.Diagnostics}
	case "large":
		d.files = sampledata.PlanUniform(1, int64(o.size))
	case "small":
		if o.smallFileSize <= 0 {
			return fmt.Errorf("-file-size is %v, expected a positive size", o.smallFileSize)
		}
		d.files = sampledata.PlanUniform(int(o.size/o.smallFileSize), int64(o.smallFileSize))
	default:
		return fmt.Errorf("unknown workload %q: expected run, large or small", o.workload)
	}
	d.readerCount = cmp.Or(o.readerCount, max(len(d.subtrees), o.writerCount))
	if err := sampledata.Generate(d.source, d.files, seed); err != nil {
		return err
	}
	for index, system := range systems {
		if err := d.measureSystem(ctx, system, &reports[index]); err != nil {
			return fmt.Errorf("%s: %w", system.Name(), err)
		}
	}
	return nil
}
