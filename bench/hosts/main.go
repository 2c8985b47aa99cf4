//go:build linux

// Command hosts measures delivery on sites of many hosts, each with its own link and hard disk, which bench/wan emulates with
// CUBIC and 1,500-byte packets. Each run has a new cluster and new random data, and every downloaded byte is compared.
// Each time is printed as a percentage of its bound, the maximum flow through sites' links, hosts' links and disks.
// It needs root, iproute2 and e2fsprogs, and about ten times a run's size in memory.
//
//	go run ./bench/hosts [-runs 3] [-seed 7] [-scale 2] [-binary OLD,NEW] SCENARIO...
//
// For the scenarios disks and deliver, -binary may also name the programs minio, weed and garage.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

var (
	runCount      = flag.Int("runs", 3, "repetitions of each scenario")
	networkSeed   = flag.Uint64("seed", 0, "draws round trips and unequal depots; with 0 they are all alike")
	rateScale     = flag.Float64("scale", 1, "factor for every rate, and so for the sizes")
	depotScale    = flag.Int("depot-factor", 1, "factor for the number of depots, and so for the rates of sites and clients")
	runDuration   = flag.Duration("duration", 30*time.Second, "bound of a transfer, which sets its size")
	maxFileSize   = units.Size(64 << 20)
	lossRate      = flag.Float64("loss", 0, "fraction of packets lost between sites, in each direction")
	binaryList    = flag.String("binary", "", "depotfs binaries to measure alternately, separated by commas (default: build this checkout)")
	wanBinary     = flag.String("wan", "", "bench/wan binary (default: build this checkout)")
	scratchRoot   = flag.String("scratch", "/dev/shm", "directory for the cluster, the sources and the downloads")
	logDirectory  = flag.String("logs", "", "`directory` that gets the nodes' logs of the last run")
	isVerbose     = flag.Bool("v", false, "print the clients' messages, each figure, and the use of links and disks every 2 s")
	trialLocation = flag.String("inside", "", "run one trial in this directory and the present network; the command sets this itself")
)

// scenario is a network and the work on it. Each is added to scenarios by the file that defines it.
type scenario struct {
	description  string
	buildNetwork func() network
	run          func(*trial) error
}

var scenarios = map[string]scenario{}

const figuresFile = "figures.json"

func main() {
	flag.Var(&maxFileSize, "file-size", "size of a run's large files, which sets the size of their extents")
	flag.Usage = func() {
		flag.PrintDefaults()
		for _, name := range slices.Sorted(maps.Keys(scenarios)) {
			fmt.Fprintf(os.Stderr, "%-16s %s\n", name, scenarios[name].description)
		}
	}
	flag.Parse()
	testbed.Main("hosts", runScenarios)
}

func runScenarios(ctx context.Context) error {
	if flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), func(name string) bool { return scenarios[name].run == nil }) {
		return fmt.Errorf("the scenarios are %q, expected some of %q", flag.Args(), slices.Sorted(maps.Keys(scenarios)))
	}
	if *trialLocation != "" {
		return runTrial(ctx, flag.Arg(0), *binaryList, *trialLocation)
	}
	directory, err := os.MkdirTemp("", "depotfs-hosts-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if *wanBinary == "" {
		if *wanBinary, err = testbed.BuildEmulator(ctx, directory); err != nil {
			return err
		}
	}
	if *binaryList == "" {
		if *binaryList, err = testbinary.Build(directory); err != nil {
			return err
		}
	}
	for _, name := range flag.Args() {
		err = errors.Join(err, measureScenario(ctx, name, strings.Split(*binaryList, ",")))
	}
	return err
}

// measureScenario goes on after a failed run, and reports it.
func measureScenario(ctx context.Context, name string, binaries []string) (err error) {
	fmt.Printf("%s: %s\n", name, scenarios[name].description)
	reports := make([]measure.Report, len(binaries))
	for trialIndex := 0; trialIndex < *runCount*len(binaries) && ctx.Err() == nil; trialIndex++ {
		index := trialIndex % len(binaries)
		if trialErr := startTrial(name, binaries[index], &reports[index]); trialErr != nil {
			err = errors.Join(err, fmt.Errorf("%s with %s: %w", name, binaries[index], trialErr))
		}
	}
	for index, binary := range binaries {
		reports[index].PrintSummary(filepath.Base(binary))
	}
	return err
}

// startTrial runs this program under bench/wan, and adds its figures to report.
func startTrial(name, binary string, report *measure.Report) error {
	directory, err := os.MkdirTemp(*scratchRoot, "depotfs-trial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	layoutPath := filepath.Join(directory, "layout.json")
	self, err := os.Executable()
	if err := errors.Join(err, jsonfile.Write(layoutPath, scenarios[name].buildNetwork().buildLayout())); err != nil {
		return err
	}
	arguments := slices.Concat(
		[]string{"-layout", layoutPath, "-loss", fmt.Sprint(*lossRate), self},
		os.Args[1:len(os.Args)-flag.NArg()], []string{"-inside", directory, "-binary", binary, name})
	command := exec.Command(*wanBinary, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	var figures []figure
	err = errors.Join(command.Run(), jsonfile.Read(filepath.Join(directory, figuresFile), &figures))
	for _, f := range figures {
		report.AddValue(f.Name, f.Value)
	}
	return err
}
