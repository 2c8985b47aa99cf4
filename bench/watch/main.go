// Command watch measures "put --watch": the time from an output's rename until a follower at another site
// holds it, a run that is larger than its scratch space, or the CPU time of an idle watch. It checks every byte.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	siteCount    = 6
	pollInterval = 10 * time.Millisecond
)

type benchmark struct {
	usesSiteAddresses                 bool
	outputSize, scratchLimit          units.Size
	outputCount, runCount             int
	idleFileCount, idleDirectoryCount int
	minAge, idleTime                  time.Duration
	directory                         string
	idleFlags                         []string

	cluster *localcluster.Cluster
	report  measure.Report
}

func main() {
	b := benchmark{outputSize: 16 << 20}
	flag.BoolVar(&b.usesSiteAddresses, "wan", false, "use the site addresses of bench/wan, which must run this command")
	flag.Var(&b.outputSize, "size", "size of each output")
	flag.IntVar(&b.outputCount, "outputs", 10, "number of outputs in a run")
	flag.DurationVar(&b.minAge, "min-age", 2*time.Second, "--min-age of the watch")
	flag.Var(&b.scratchLimit, "limit", "write outputs as fast as this much scratch space allows, and have the watch remove them")
	flag.IntVar(&b.idleFileCount, "idle-files", 0, "measure an idle watch over this many files")
	flag.IntVar(&b.idleDirectoryCount, "idle-directories", 10_000, "number of directories for -idle-files")
	flag.BoolFunc("idle-outputs", "make each of those directories an output", func(string) error {
		b.idleFlags = []string{"--output", "rename:*/#"}
		return nil
	})
	flag.DurationVar(&b.idleTime, "idle-time", time.Minute, "length of each measurement of an idle watch")
	flag.IntVar(&b.runCount, "runs", 3, "repetitions")
	flag.StringVar(&b.directory, "scratch", os.TempDir(), "directory for the cluster and the data")
	flag.Parse()
	testbed.Main("watch", b.runMeasurements)
}

func (b *benchmark) runMeasurements(ctx context.Context) (err error) {
	if b.directory, err = os.MkdirTemp(b.directory, "depotfs-watch-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	if b.cluster, err = testbed.StartCluster(ctx, b.directory, "", testbed.NewTopology(siteCount, 1, b.usesSiteAddresses)); err != nil {
		return err
	}
	if b.idleFileCount > 0 {
		err = b.measureIdleWatch(ctx)
	}
	for index := 0; index < b.runCount && err == nil && b.idleFileCount == 0; index++ {
		err = b.measureDelivery(ctx, fmt.Sprint("run-", index))
	}
	b.report.PrintSummary("put --watch")
	return errors.Join(err, b.cluster.Down())
}

// run is a watch at the first site, and a follower at the last.
type run struct {
	// ctx ends if either of them fails.
	ctx                             context.Context
	cancel                          context.CancelCauseFunc
	remotePath, source, destination string
	untilFile                       string
	processes                       sync.WaitGroup
}

func (b *benchmark) newRun(ctx context.Context, name string) (*run, error) {
	directory := filepath.Join(b.directory, name)
	r := &run{remotePath: "/" + name, source: directory + "/source", destination: directory + "/destination", untilFile: directory + "/DONE"}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	return r, os.MkdirAll(r.source, 0o755)
}

// startCommand returns the ID of the new process.
func (b *benchmark) startCommand(r *run, siteIndex int, arguments ...string) (int, error) {
	configPath := b.cluster.ClientConfigPath(b.cluster.Sites()[siteIndex])
	command := exec.CommandContext(r.ctx, b.cluster.Binary(), append([]string{"--config", configPath, "--quiet"}, arguments...)...)
	var log bytes.Buffer
	command.Stderr = &log
	if err := command.Start(); err != nil {
		return 0, err
	}
	r.processes.Go(func() {
		if err := command.Wait(); err != nil {
			r.cancel(fmt.Errorf("%s: %w: %s", arguments[0], err, &log))
		}
	})
	return command.Process.Pid, nil
}

func (b *benchmark) startWatch(r *run, flags ...string) (int, error) {
	return b.startCommand(r, 0, append([]string{"put", r.source, r.remotePath, "--watch", "--min-age", b.minAge.String(), "--until-file", r.untilFile}, flags...)...)
}

func (r *run) waitUntil(interval time.Duration, condition func() bool) error {
	for !condition() {
		if err := wait.Sleep(r.ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// end returns how long the processes go on after the run's end.
func (r *run) end() (time.Duration, error) {
	endedAt := time.Now()
	if err := os.WriteFile(r.untilFile, []byte("0\n"), 0o644); err != nil {
		return 0, err
	}
	r.processes.Wait()
	return time.Since(endedAt), context.Cause(r.ctx)
}

func (r *run) close() {
	r.cancel(nil)
	r.processes.Wait()
	_ = os.RemoveAll(filepath.Dir(r.source)) // the benchmark's directory is removed at the end anyway
}
