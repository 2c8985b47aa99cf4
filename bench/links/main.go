//go:build linux

// Command links measures delivery over emulated wide-area networks of stock Linux hosts: CUBIC and
// 1,500-byte packets. Each scenario runs under bench/wan, on a new cluster and new random data, with
// its clients at sites that have no depot or manager. Every downloaded byte is compared. Each figure
// is printed beside its roofline, which iperf3 measures over the same links in the same pattern.
// It needs iproute2 and iperf3, and must run as root or under "unshare -r".
//
//	go run ./bench/links [-runs 3] [-scale 0.25] [-binary OLD,NEW] [SCENARIO...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

var (
	runCount    = flag.Int("runs", 3, "repetitions of each scenario")
	sizeScale   = flag.Float64("scale", 1, "factor for the sizes of long transfers, which otherwise need about a minute each")
	binaryList  = flag.String("binary", "", "depotfs binaries to measure alternately, separated by commas (default: build this checkout)")
	wanBinary   = flag.String("wan", "", "bench/wan binary (default: build this checkout)")
	scratchRoot = flag.String("scratch", os.TempDir(), "directory for the cluster, the source and the downloads")
	isVerbose   = flag.Bool("v", false, "print each figure as it is measured, and the clients' messages")
	isInside    = flag.Bool("inside", false, "run one scenario in the present network; the command sets this itself")
)

func main() {
	flag.Usage = func() {
		flag.PrintDefaults()
		for _, s := range scenarios {
			fmt.Fprintf(os.Stderr, "%-12s %s\n", s.name, s.description)
		}
	}
	flag.Parse()
	testbed.Main("links", runScenarios)
}

func runScenarios(ctx context.Context) error {
	selected, err := selectScenarios(flag.Args())
	if err != nil {
		return err
	}
	if *isInside {
		return measureScenario(ctx, selected[0], strings.Split(*binaryList, ","))
	}
	directory, err := os.MkdirTemp("", "depotfs-links-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := buildMissingBinaries(ctx, directory); err != nil {
		return err
	}
	self, err := os.Executable()
	for _, s := range selected {
		fmt.Printf("%s: %s\n", s.name, s.description)
		arguments := append(strings.Fields(s.network), self, "-inside", "-binary", *binaryList)
		flag.Visit(func(set *flag.Flag) { arguments = append(arguments, "-"+set.Name+"="+set.Value.String()) })
		command := exec.Command(*wanBinary, append(arguments, s.name)...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		err = errors.Join(err, command.Run())
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

func selectScenarios(names []string) (selected []scenario, err error) {
	if len(names) == 0 {
		return scenarios, nil
	}
	for _, name := range names {
		index := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown scenario %q; -help lists them", name)
		}
		selected = append(selected, scenarios[index])
	}
	return selected, nil
}

func buildMissingBinaries(ctx context.Context, directory string) (err error) {
	if *wanBinary == "" {
		if *wanBinary, err = testbed.BuildEmulator(ctx, directory); err != nil {
			return err
		}
	}
	if *binaryList == "" {
		*binaryList, err = testbinary.Build(directory)
	}
	return err
}

// measureScenario runs inside the scenario's network.
func measureScenario(ctx context.Context, s scenario, binaries []string) error {
	if s.hasManyClients {
		// Otherwise 100 Go runtimes that look for work on every core make the machine the limit.
		if err := os.Setenv("GOMAXPROCS", "1"); err != nil {
			return err
		}
	}
	control, err := measureRoofline(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("  iperf3, Mbit/s: %.0f from the writer, %.0f to a reader, %.0f through a chain of three hops\n", control.put/1e6*8, control.get/1e6*8, control.chain/1e6*8)
	reports := make([]report, len(binaries))
	for range *runCount {
		for index, binary := range binaries {
			if err := runTrial(ctx, s, binary, control, &reports[index]); err != nil {
				return fmt.Errorf("%s with %s: %w", s.name, binary, err)
			}
		}
	}
	for index, binary := range binaries {
		reports[index].PrintSummary(filepath.Base(binary))
	}
	return nil
}
