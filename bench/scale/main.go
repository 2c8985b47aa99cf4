// Command scale measures the managers on a large, uneven cluster of real
// processes that hold real allocations of 64 bytes. It needs Linux.
//
//	go run ./bench/scale startup    time to start 1,000 depots, and their idle cost
//	go run ./bench/scale storm      5 million allocations on 60 s leases, with users and faults
//	go run ./bench/scale cpu        CPU time per million renewals
//	go run ./bench/scale catalog    50 million allocations in 10 million files
//	go run ./bench/scale ingest     the renewals that saving 12 million replicas causes, while none is due
//	go run ./bench/scale uploads    the leader's work for 300 idle uploads, and for a tenth
//	go run ./bench/scale ranks      2,000 processes each put a file into one directory and get it; -faults kills the leader's site
//	go run ./bench/scale churn      1,000 times, a depot and a user join, save and purge a run, and are revoked
//
// Flags after the scenario override its parameters. The exit status is 1 if a
// lease lapsed, a request failed or a read returned wrong bytes.
//
// With -config, a scenario uses an existing cluster and leaves faults to the
// caller. It loads the cluster unless /load exists; -duration 0 only loads it.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

type scenario struct {
	siteCount, depotCount      int
	fileCount, allocationCount int
	// Each depot's maximum lease is maxLease times a factor from 1 to leaseSpread.
	maxLease                         time.Duration
	leaseSpread                      int
	duration                         time.Duration
	hasUsers, hasFaults, losesQuorum bool
	// runJob, if set, replaces the load and its observation. It starts clientCount processes.
	runJob      func(job, context.Context) error
	clientCount int
	clientCores string
}

var scenarios = map[string]scenario{
	"startup": {maxLease: time.Minute, leaseSpread: 1},
	"storm":   {maxLease: time.Minute, leaseSpread: 1, fileCount: 1e5, allocationCount: 5e6, duration: 10 * time.Minute, hasUsers: true, hasFaults: true},
	"cpu":     {maxLease: time.Minute, leaseSpread: 1, fileCount: 1e5, allocationCount: 5e6, duration: time.Minute},
	"catalog": {maxLease: 10 * time.Minute, leaseSpread: 1, fileCount: 1e7, allocationCount: 5e7, duration: 11 * time.Minute, hasUsers: true},
	"ingest":  {maxLease: 72 * time.Hour, leaseSpread: 1, fileCount: 4e6, allocationCount: 12e6},
	"uploads": {maxLease: 72 * time.Hour, leaseSpread: 1, runJob: job.measureIdleUploads, clientCount: 300, duration: 15 * time.Second},
	"ranks":   {maxLease: 72 * time.Hour, leaseSpread: 1, runJob: job.measureRanks, clientCount: 2000, depotCount: 200},
	"churn":   {maxLease: time.Minute, leaseSpread: 1, runJob: job.measureChurn, clientCount: 1000, siteCount: 6, depotCount: 12, duration: 5 * time.Second},
}

func main() {
	log.SetFlags(log.Ltime)
	log.SetOutput(os.Stdout)
	if len(os.Args) < 2 || scenarios[os.Args[1]].maxLease == 0 {
		fmt.Fprintln(os.Stderr, "usage: scale startup|storm|cpu|catalog|ingest|uploads|ranks|churn [flags]")
		os.Exit(2)
	}
	s := scenarios[os.Args[1]]
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.IntVar(&s.siteCount, "sites", cmp.Or(s.siteCount, 40), "number of sites")
	flags.IntVar(&s.depotCount, "depots", cmp.Or(s.depotCount, 1000), "number of depots")
	flags.IntVar(&s.fileCount, "files", s.fileCount, "number of files to save")
	flags.IntVar(&s.allocationCount, "allocations", s.allocationCount, "number of allocations to create")
	flags.IntVar(&s.clientCount, "clients", s.clientCount, "number of client processes")
	flags.StringVar(&s.clientCores, "client-cores", "", "CPU list for the client processes, so that they do not starve the nodes")
	flags.DurationVar(&s.maxLease, "max-lease", s.maxLease, "L, the shortest maximum lease of any depot")
	flags.IntVar(&s.leaseSpread, "lease-spread", s.leaseSpread, "ratio of the longest maximum lease to L")
	flags.DurationVar(&s.duration, "duration", s.duration, "how long to observe the loaded cluster")
	flags.BoolVar(&s.hasUsers, "users", s.hasUsers, "put, stat, list and read files meanwhile")
	flags.BoolVar(&s.hasFaults, "faults", s.hasFaults, "pause depots and kill managers meanwhile")
	flags.BoolVar(&s.losesQuorum, "no-quorum", false, "with -faults and -users=false: leave only one manager running, for 1.5 L at a time")
	binary := flags.String("binary", "", "depotfs executable (default: build this checkout)")
	configPath := flags.String("config", "", "client configuration of an existing cluster to use")
	_ = flags.Parse(os.Args[2:]) // exits on an error

	testbed.Main("scale", func(ctx context.Context) error { return s.runScenario(ctx, *binary, *configPath) })
}

func (s scenario) runScenario(ctx context.Context, binary, configPath string) (err error) {
	directory, err := os.MkdirTemp("", "depotfs-scale-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var local *localcluster.Cluster
	if configPath == "" {
		if local, err = s.startCluster(ctx, binary, directory); err != nil {
			return err
		}
		defer func() {
			if err = errors.Join(err, local.Kill(local.Nodes()...)); err != nil {
				printManagerLogs(local)
			}
		}()
		configPath = local.ClientConfigPath(local.Sites()[0])
	}
	cluster, err := testbed.ConnectTarget(ctx, configPath, local)
	if err != nil {
		return err
	}
	defer cluster.Admin.Close()
	if s.runJob != nil && local == nil {
		return errors.New("this scenario cannot use an existing cluster")
	} else if s.runJob != nil {
		return s.runJob(job{s, cluster, directory}, ctx)
	}
	return s.runPhases(ctx, cluster, filepath.Join(directory, "source"))
}

func (s scenario) startCluster(ctx context.Context, binary, directory string) (cluster *localcluster.Cluster, err error) {
	if binary == "" { // built here, so that the start-up time excludes it
		if binary, err = testbinary.Build(directory); err != nil {
			return nil, err
		}
	}
	startedAt := time.Now()
	cluster, err = testbed.StartCluster(ctx, directory, binary, s.buildTopology())
	if err == nil {
		log.Printf("%d depots at %d sites ready in %.1f s, in %s", s.depotCount, s.siteCount, time.Since(startedAt).Seconds(), directory)
	}
	return cluster, err
}

// buildTopology gives the sites from 2 to 40 depots, whose capacities differ tenfold.
func (s scenario) buildTopology() *localcluster.Topology {
	const minSiteDepots, maxSiteDepots = 2, 40
	sites := make([]localcluster.Site, s.siteCount)
	siteLimit := max(maxSiteDepots, s.depotCount/s.siteCount+1)
	getPriority := func(index int) float64 {
		switch count := len(sites[index].Depots); {
		case count < minSiteDepots:
			return float64(s.siteCount * (minSiteDepots - count))
		case count < siteLimit:
			return float64(index+1) / float64(count)
		default:
			return 0
		}
	}
	for depotIndex := range s.depotCount {
		chosen := 0
		for index := range sites {
			if getPriority(index) > getPriority(chosen) {
				chosen = index
			}
		}
		sites[chosen].Name = localcluster.FormatSiteName(chosen)
		sites[chosen].Depots = append(sites[chosen].Depots, localcluster.Depot{
			Capacity: units.Size(1+depotIndex%10) << 30,
			MaxLease: units.Duration(s.maxLease) * units.Duration(1+depotIndex%s.leaseSpread),
		})
	}
	return &localcluster.Topology{Sites: sites}
}

// printManagerLogs prints the end of each manager's log, which is deleted with the cluster.
func printManagerLogs(cluster *localcluster.Cluster) {
	const maxLogBytes = 2 << 10
	for _, manager := range cluster.Managers() {
		text, _ := os.ReadFile(manager.LogPath()) // a missing log prints as empty
		log.Printf("end of the log of %s:\n%s", manager.Name, text[max(0, len(text)-maxLogBytes):])
	}
}
