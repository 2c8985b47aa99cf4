package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/rangeread"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/localcluster"
	"github.com/suvela/depotfs/internal/testbinary"
)

// pauseDelay is how long a transfer runs before its busiest depot is paused.
const pauseDelay = 200 * time.Millisecond

// depotCluster is a local cluster with the default settings. The writer is at its first site.
type depotCluster struct {
	*localcluster.Cluster
	options
	root string
}

func startCluster(ctx context.Context, o options, parentDirectory string) (*depotCluster, error) {
	root, err := os.MkdirTemp(parentDirectory, "depotfs-cluster-")
	if err != nil {
		return nil, err
	}
	if o.binary == "" {
		if o.binary, err = testbinary.Build(root); err != nil {
			return nil, err
		}
	}
	cluster, err := localcluster.Up(ctx, localcluster.Options{Directory: filepath.Join(root, "cluster"), Binary: o.binary})
	return &depotCluster{Cluster: cluster, options: o, root: root}, err
}

func (c *depotCluster) Close() error { return errors.Join(c.Down(), os.RemoveAll(c.root)) }

func (c *depotCluster) Name() string { return "depotfs" }

func (c *depotCluster) BuildPutCommand(source, name string) []string {
	return c.buildCommand(c.Sites()[0], "put", source, "/"+name)
}

func (c *depotCluster) BuildGetCommand(readerIndex int, name, destination string) []string {
	return c.buildCommand(c.getReaderSite(readerIndex), "get", "--follow="+strconv.FormatBool(c.follow), "/"+name, destination)
}

func (c *depotCluster) BuildRemoveCommand(name string) []string {
	return c.buildCommand(c.Sites()[0], "rm", "-r", "/"+name)
}

func (c *depotCluster) ListServerPIDs() ([]int, error) { return measure.ListPIDs(c.Nodes()...) }

func (c *depotCluster) getReaderSite(readerIndex int) exnode.Site {
	sites := c.Sites()[1:]
	return sites[readerIndex%len(sites)]
}

func (c *depotCluster) buildCommand(site exnode.Site, arguments ...string) []string {
	return append([]string{c.binary, "--config", c.ClientConfigPath(site)}, arguments...)
}

func (c *depotCluster) measureRangeReads(ctx context.Context, d delivery, figures *report) error {
	reader, err := c.NewClient(c.getReaderSite(0))
	if err != nil {
		return err
	}
	defer reader.Close()
	load := rangeread.Load{RemoteRoot: "/" + d.name, LocalRoot: d.source, Files: d.files, ReaderCount: 100, ReadsPerReader: 100}
	latencies, err := load.Run(ctx, reader)
	if err != nil {
		return err
	}
	figures.addValue("range read p50, ms", measure.Percentile(latencies, 50).Seconds()*1000)
	figures.addValue("range read p99, ms", measure.Percentile(latencies, 99).Seconds()*1000)
	return nil
}

// pauseBusiestDepot pauses the depot that uses the most CPU in the next pauseDelay, until resume is called.
func (c *depotCluster) pauseBusiestDepot() (resume func() error) {
	depots := c.Depots()
	before, beforeErr := readCPUTimes(depots)
	paused := make(chan error, 1)
	timer := time.AfterFunc(pauseDelay, func() {
		used, err := readCPUTimes(depots)
		for index := range used {
			used[index] -= before[index]
		}
		paused <- errors.Join(beforeErr, err, c.Pause(depots[slices.Index(used, slices.Max(used))]))
	})
	return func() error {
		if timer.Stop() {
			return errors.New("the transfer ended before a depot was paused; use a larger -size")
		}
		return errors.Join(<-paused, c.Resume(depots...))
	}
}

func readCPUTimes(nodes []localcluster.Node) ([]time.Duration, error) {
	times := make([]time.Duration, len(nodes))
	pids, err := measure.ListPIDs(nodes...)
	for index := 0; index < len(pids) && err == nil; index++ {
		times[index], err = measure.SumCPUTime(pids[index : index+1])
	}
	return times, err
}
