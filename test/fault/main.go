// Command fault runs many clients against a real cluster while it injects
// seeded faults, and checks the record against each promise.
//
// It runs in user, network, mount and PID namespaces of its own, so it needs no
// privileges and leaves no process behind. It needs Linux, unshare, ip and nft.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/testutil/testbinary"
	"github.com/suvela/depotfs/test/fault/history"
	"github.com/suvela/depotfs/test/fault/layout"
)

// sandboxVariable passes the working directory to the process inside the namespaces.
const sandboxVariable = "DEPOTFS_FAULT_SANDBOX"

// shownViolationCount limits the violations printed per check.
const shownViolationCount = 3

type options struct {
	seed           uint64
	duration       time.Duration
	clientCount    int
	isUniform      bool
	isPartial      bool
	hasManyHosts   bool
	deadDepotCount int
	binary         string
	externalConfig string
	directory      string
}

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the cluster, the faults and the clients' choices")
	seedCount := flag.Uint64("seed-count", 1, "run this many consecutive seeds, one after another")
	flag.DurationVar(&o.duration, "duration", 3*time.Minute, "least time under load")
	flag.IntVar(&o.clientCount, "clients", 24, "number of clients, spread over the sites")
	flag.BoolVar(&o.isUniform, "uniform", false, "use 8 equal sites with ample space and 2 standbys, instead of drawing the cluster")
	flag.BoolVar(&o.hasManyHosts, "many-hosts", false, "draw a few sites of many depot hosts with slow syncs")
	flag.BoolVar(&o.isPartial, "partial-failures", false, "instead of cutting a site off, drop its large packets, exhaust its depots' inodes or stall its syncs")
	flag.IntVar(&o.deadDepotCount, "dead-depots", 0, "kill this many depots of the uniform cluster permanently as the load starts, instead of the rounds of faults")
	flag.StringVar(&o.binary, "binary", "", "binary of the nodes, built with -tags faults (default: build this checkout)")
	flag.StringVar(&o.externalConfig, "config", "", "load and check the cluster of this admin's configuration, and leave the faults to the caller")
	flag.Parse()

	run := runInNewDirectory
	if o.directory = os.Getenv(sandboxVariable); o.directory != "" {
		run = func(o options) error { return recordAndCheck(o, runLocalScenario) }
	}
	var failedSeeds []uint64
	for end := o.seed + *seedCount; o.seed < end; o.seed++ {
		if err := run(o); err != nil {
			fmt.Fprintf(os.Stderr, "fault: seed %d: %v\n", o.seed, err)
			failedSeeds = append(failedSeeds, o.seed)
		}
	}
	if *seedCount > 1 {
		fmt.Printf("%d of %d seeds failed: %v\n", len(failedSeeds), *seedCount, failedSeeds)
	}
	if len(failedSeeds) > 0 {
		os.Exit(1)
	}
}

func runInNewDirectory(o options) (err error) {
	sites := layout.NewUniform().Sites
	if maxCount := (len(sites) - layout.MinReplicas) * sites[0].DepotCount; o.deadDepotCount < 0 || o.deadDepotCount > maxCount {
		return fmt.Errorf("-dead-depots is %d, expected 0 to %d", o.deadDepotCount, maxCount)
	}
	if o.directory, err = os.MkdirTemp("", "depotfs-fault-"); err != nil {
		return err
	}
	if o.externalConfig != "" {
		err = recordAndCheck(o, runExternalScenario)
	} else {
		err = runInSandbox(o)
	}
	if err != nil {
		return fmt.Errorf("%w; the history and logs are in %s", err, o.directory)
	}
	return os.RemoveAll(o.directory)
}

func runInSandbox(o options) error {
	self, err := os.Executable()
	if err == nil && o.binary == "" {
		o.binary, err = testbinary.Build(o.directory, "-tags=faults")
	}
	if err != nil {
		return err
	}
	command := exec.Command("unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", self, "-binary", o.binary)
	command.Args = slices.Concat(command.Args, os.Args[1:], []string{"-seed", fmt.Sprint(o.seed), "-seed-count", "1"})
	command.Env = append(os.Environ(), sandboxVariable+"="+o.directory, "PATH="+os.Getenv("PATH")+":/usr/sbin")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}

func recordAndCheck(o options, runScenario func(context.Context, options, *history.History) error) error {
	record := new(history.History)
	err := runScenario(context.Background(), o, record)
	isComplete := err == nil && o.externalConfig == ""
	for kind, counts := range record.CountOutcomes() {
		latency := record.SummarizeLatency(kind)
		fmt.Printf("%-8s p50 %5d ms, p99 %5d ms, max %5d ms %v\n", kind, latency.P50.Milliseconds(), latency.P99.Milliseconds(), latency.Max.Milliseconds(), counts)
	}
	for kind, counts := range record.CountTreeOutcomes() {
		fmt.Printf("%-8s %v\n", kind, counts)
	}
	for _, result := range record.Check() {
		fmt.Printf("%-36s %8d cases, %d violations\n", result.Name, result.CaseCount, len(result.Violations))
		for _, violation := range result.Violations[:min(len(result.Violations), shownViolationCount)] {
			fmt.Printf("    %.1500s\n", violation)
		}
		// A complete local scenario exercises every check, so one with no case shows a broken run.
		if len(result.Violations) > 0 || result.CaseCount == 0 && isComplete {
			err = errors.Join(err, fmt.Errorf("check failed: %s", result.Name))
		}
	}
	if err == nil {
		fmt.Printf("seed %d passed\n", o.seed)
		return nil
	}
	encoded, encodeErr := json.Marshal(record)
	return errors.Join(err, encodeErr, os.WriteFile(filepath.Join(o.directory, "history.json"), encoded, 0o600))
}
