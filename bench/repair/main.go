// Command repair measures the recovery from lost sites, on real processes
// joined by the emulated links of bench/wan. It saves data from 40-depot sites
// over fast links, restarts the cluster on capped links, and kills those sites.
//
//	go run ./bench/repair                 repair on idle links
//	go run ./bench/repair -users          the same while users saturate every link
//	go run ./bench/repair -lost-sites 2   extents on their last replica
//	go run ./bench/repair -outage 5s      a site that comes back
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

const (
	largeSiteDepots = 40
	// A cluster of fewer sites has larger depots, so that it still has the room to repair two of them.
	spaciousSiteCount = 10
)

type options struct {
	siteCount, lostSiteCount int
	dataSize, extentSize     units.Size
	megabits, lossRate       float64
	roundTrip                time.Duration
	repairWindow, outage     time.Duration
	hasUsers                 bool

	binary, wanBinary string
	phase, directory  string // set for the child processes
}

func main() {
	o := options{dataSize: 2e9, extentSize: 1 << 20}
	flag.IntVar(&o.siteCount, "sites", 40, "number of sites")
	flag.IntVar(&o.lostSiteCount, "lost-sites", 1, "number of 40-depot sites that fail together")
	flag.Var(&o.dataSize, "size", "bytes saved from the failing sites")
	flag.Var(&o.extentSize, "extent-size", "length of an extent")
	flag.Float64Var(&o.megabits, "mbit", 50, "capacity of each site's link, in Mbit/s")
	flag.Float64Var(&o.lossRate, "loss", 0, "fraction of packets lost in each direction")
	flag.DurationVar(&o.roundTrip, "rtt", 80*time.Millisecond, "round-trip time between sites")
	flag.DurationVar(&o.repairWindow, "repair-window", 2*time.Minute, "W")
	flag.DurationVar(&o.outage, "outage", 0, "restart the failed sites after this long (default never)")
	flag.BoolVar(&o.hasUsers, "users", false, "put and get continuously at every surviving site")
	flag.StringVar(&o.binary, "binary", "", "depotfs binary (default: build this checkout)")
	flag.StringVar(&o.wanBinary, "wan", "", "bench/wan binary (default: build this checkout)")
	flag.StringVar(&o.phase, "phase", "", "internal")
	flag.StringVar(&o.directory, "directory", "", "internal")
	flag.Parse()

	testbed.Main("repair", func(ctx context.Context) error {
		if o.phase == "" {
			return o.runPhases()
		}
		return o.runPhase(ctx)
	})
}

// runPhases runs this program twice, each time in a network of its own.
func (o options) runPhases() error {
	directory, err := os.MkdirTemp("", "depotfs-repair-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if o.binary == "" {
		if _, err := testbinary.Build(directory); err != nil {
			return err
		}
	}
	if err := o.runInNetwork("save", directory, 10000, 0, 0); err != nil {
		return err
	}
	return o.runInNetwork("measure", directory, o.megabits, o.lossRate, o.roundTrip)
}

func (o options) runInNetwork(phase, directory string, megabits, lossRate float64, roundTrip time.Duration) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command("go", "run", "github.com/suvela/depotfs/bench/wan")
	if o.wanBinary != "" {
		command = exec.Command(o.wanBinary)
	}
	command.Args = append(command.Args, "-mbit", fmt.Sprint(megabits), "-rtt", roundTrip.String(),
		"-loss", fmt.Sprint(lossRate), self, "-phase", phase, "-directory", directory)
	command.Args = append(command.Args, os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func (o options) runPhase(ctx context.Context) (err error) {
	clusterOptions := localcluster.Options{Directory: filepath.Join(o.directory, "cluster"), Binary: cmp.Or(o.binary, filepath.Join(o.directory, "depotfs")), StopWithCaller: true}
	run := o.measureRepair
	if o.phase == "save" {
		clusterOptions.Topology, clusterOptions.RepairWindow, run = o.buildTopology(), o.repairWindow, o.saveData
	}
	cluster, err := localcluster.Up(ctx, clusterOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down()) }()
	return run(ctx, cluster)
}

// buildTopology returns small sites whose depots differ tenfold in capacity, followed by the sites that fail.
func (o options) buildTopology() *localcluster.Topology {
	topology := &localcluster.Topology{}
	capacityUnit := o.dataSize / 10 * units.Size(max(1, spaciousSiteCount-o.siteCount))
	for index := range o.siteCount {
		site := localcluster.Site{Name: localcluster.FormatSiteName(index), Address: testbed.GetSiteAddress(index)}
		depotCount := 2 + index%3
		if index >= o.siteCount-o.lostSiteCount {
			depotCount = largeSiteDepots
		}
		for depotIndex := range depotCount {
			site.Depots = append(site.Depots, localcluster.Depot{Capacity: capacityUnit * units.Size(1+(index+depotIndex)%10)})
		}
		topology.Sites = append(topology.Sites, site)
	}
	return topology
}
