// Command trees times the commands and the mount on trees of many small files, from a site that has no
// manager. It checks every result. With -baseline it alternates between this checkout and another binary.
//
//	go run ./bench/wan -rtt 80ms go run ./bench/trees -wan -scratch /dev/shm -baseline ./depotfs-previous
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/testutil/testbinary"
)

const (
	// siteCount leaves the last site without one of the five managers.
	siteCount         = 6
	filesPerDirectory = 20
	fanOut            = 25
)

type options struct {
	commandFileCount, mountFileCount, runCount int
	fileSize                                   units.Size
	scratchDirectory, binary, baselineBinary   string
	nameCacheTime, toolTimeout                 time.Duration
	usesSiteAddresses, skipsWholeTree          bool
}

// trial is one run of one binary, on a cluster of its own.
type trial struct {
	options
	directory string
	cluster   *localcluster.Cluster
	report    *measure.Report
}

func main() {
	o := options{fileSize: 1 << 10}
	flag.IntVar(&o.commandFileCount, "files", 100_000, "number of files for put, ls, get, mv and rm; 0 skips them")
	flag.IntVar(&o.mountFileCount, "mount-files", 10_000, "number of files for the tools that read through a mount; 0 skips them")
	flag.Var(&o.fileSize, "file-size", "size of each file")
	flag.IntVar(&o.runCount, "runs", 3, "repetitions, each on a new cluster and new data")
	flag.StringVar(&o.scratchDirectory, "scratch", os.TempDir(), "directory for the cluster and the data")
	flag.BoolVar(&o.skipsWholeTree, "quick", false, "skip the repeated put, the first listing and the get of the whole tree")
	flag.StringVar(&o.binary, "binary", "", "depotfs binary (default: build this checkout)")
	flag.StringVar(&o.baselineBinary, "baseline", "", "depotfs binary to compare with")
	flag.DurationVar(&o.nameCacheTime, "name-cache", 0, "--name-cache of the mount")
	flag.DurationVar(&o.toolTimeout, "tool-timeout", time.Minute, "time after which a tool is stopped, and reported as +Inf")
	flag.BoolVar(&o.usesSiteAddresses, "wan", false, "use the site addresses of bench/wan, which must run this command")
	flag.Parse()
	testbed.Main("trees", o.runTrials)
}

func (o options) runTrials(ctx context.Context) error {
	directory, err := os.MkdirTemp(o.scratchDirectory, "depotfs-trees-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary := o.binary
	if binary == "" {
		if binary, err = testbinary.Build(directory); err != nil {
			return err
		}
	}
	var current, baseline measure.Report
	for range o.runCount {
		err := o.runTrial(ctx, filepath.Join(directory, "trial"), binary, &current)
		if err == nil && o.baselineBinary != "" {
			err = o.runTrial(ctx, filepath.Join(directory, "trial"), o.baselineBinary, &baseline)
		}
		if err != nil {
			return err
		}
	}
	current.PrintSummary("seconds")
	if o.baselineBinary != "" {
		baseline.PrintSummary("baseline, seconds")
	}
	return nil
}

func (o options) runTrial(ctx context.Context, directory, binary string, report *measure.Report) error {
	defer os.RemoveAll(directory)
	cluster, err := testbed.CreateCluster(ctx, directory, binary, testbed.NewTopology(siteCount, 1, o.usesSiteAddresses))
	if err != nil {
		return err
	}
	t := trial{options: o, directory: directory, cluster: cluster, report: report}
	if o.commandFileCount > 0 {
		err = t.measureCommands(ctx)
	}
	if o.mountFileCount > 0 && err == nil {
		err = t.measureMount(ctx)
	}
	return errors.Join(err, cluster.Down())
}

func (t trial) getPath(name string) string { return filepath.Join(t.directory, name) }

// generateTree writes new files, three directories deep, and returns their root.
func (t trial) generateTree(name string, fileCount int) (string, error) {
	files := make([]sampledata.File, fileCount)
	for index := range files {
		step := index / filesPerDirectory
		files[index] = sampledata.File{Path: fmt.Sprintf("run/plt_%03d/step_%02d/rank_%02d", step/fanOut, step%fanOut, index%filesPerDirectory), Size: int64(t.fileSize)}
	}
	return t.getPath(name), sampledata.Generate(t.getPath(name), files, rand.Uint64())
}

func (t trial) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	configPath := t.cluster.ClientConfigPath(t.cluster.Sites()[siteCount-1])
	return exec.CommandContext(ctx, t.cluster.Binary(), append([]string{"--config", configPath, "--quiet"}, arguments...)...)
}

// timeCommand runs depotfs, records its time under name unless that is empty, and returns its standard output.
func (t trial) timeCommand(ctx context.Context, name string, arguments ...string) ([]byte, error) {
	command, startedAt := t.buildCommand(ctx, arguments...), time.Now()
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("depotfs %q: %w", arguments, err)
	}
	if name != "" {
		t.recordTime(name, time.Since(startedAt).Seconds())
	}
	return output, nil
}

func (t trial) recordTime(name string, seconds float64) {
	fmt.Fprintf(os.Stderr, "%s: %.2f s\n", name, seconds)
	t.report.AddValue(name, seconds)
}
