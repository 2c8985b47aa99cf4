package main

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/rangeread"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// depotCluster is a local cluster with the default settings. The first writer is at its first site.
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
	cluster, err := testbed.StartCluster(ctx, root, o.binary, testbed.NewTopology(o.siteCount, o.depotsPerSite, o.useWAN))
	return &depotCluster{Cluster: cluster, options: o, root: root}, err
}

func (c *depotCluster) Close() error { return errors.Join(c.Down(), os.RemoveAll(c.root)) }

func (c *depotCluster) Name() string { return "depotfs" }

func (c *depotCluster) BuildPutCommand(writerIndex int, source, name string) []string {
	return append(c.buildCommand(c.Sites()[writerIndex%c.siteCount], "put", "--json", source, "/"+name), strings.Fields(c.putFlags)...)
}

func (c *depotCluster) BuildGetCommand(readerIndex int, name, destination string) []string {
	return c.buildCommand(c.getReaderSite(readerIndex), "get", "--follow="+strconv.FormatBool(c.follow), "/"+name, destination)
}

func (c *depotCluster) BuildRemoveCommand(name string) []string {
	return c.buildCommand(c.Sites()[0], "rm", "-r", "--purge", "/"+name)
}

func (c *depotCluster) ListServerPIDs() ([]int, error) { return measure.ListPIDs(c.Nodes()...) }

func (c *depotCluster) getReaderSite(readerIndex int) exnode.Site {
	sites := c.Sites()[1:]
	return sites[readerIndex%len(sites)]
}

func (c *depotCluster) buildCommand(site exnode.Site, arguments ...string) []string {
	return append([]string{c.Binary(), "--config", c.ClientConfigPath(site)}, arguments...)
}

func (c *depotCluster) measureRangeReads(ctx context.Context, d delivery, figures *report) error {
	reader, err := c.NewClient(c.getReaderSite(0))
	if err != nil {
		return err
	}
	defer reader.Close()
	load := rangeread.Load{RemoteRoot: "/" + d.getRemoteName(0), LocalRoot: d.source, Files: d.files, ReaderCount: 100, ReadsPerReader: 100}
	latencies, err := load.Run(ctx, reader)
	if err != nil {
		return err
	}
	figures.AddValue("range read p50, ms", statistics.Percentile(latencies, 50).Seconds()*1000)
	figures.AddValue("range read p99, ms", statistics.Percentile(latencies, 99).Seconds()*1000)
	return nil
}
