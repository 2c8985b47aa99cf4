//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// Sites by index: the storage sites, of which the first five have a manager, and then the clients'.
const (
	storageSiteCount = 6
	managerCount     = 5
	writerIndex      = storageSiteCount
	firstReaderIndex = writerIndex + 1
	readerCount      = 3
)

type report = measure.Report

// trial is one run of a scenario with one binary, on a cluster of its own.
type trial struct {
	*localcluster.Cluster
	ctx       context.Context
	directory string
	roofline  roofline
	figures   *report
}

func runTrial(ctx context.Context, s scenario, binary string, control roofline, figures *report) (err error) {
	t := &trial{ctx: ctx, roofline: control, figures: figures}
	if t.directory, err = os.MkdirTemp(*scratchRoot, "depotfs-trial-"); err != nil {
		return err
	}
	defer os.RemoveAll(t.directory)
	if err := t.startCluster(binary, s); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.Down()) }()
	return s.run(t)
}

// startCluster goes through the command line, which is the same in every release.
func (t *trial) startCluster(binary string, s scenario) (err error) {
	topology := testbed.NewTopology(cmp.Or(s.siteCount, firstReaderIndex+readerCount), cmp.Or(s.depotsPerSite, 2), true)
	for index := range topology.Sites {
		topology.Sites[index].Manager = index < managerCount
		if index >= cmp.Or(s.siteCount, storageSiteCount) {
			topology.Sites[index].Depots = nil
		}
	}
	topologyPath, clusterPath := t.joinPath("topology.json"), t.joinPath("cluster")
	if err := jsonfile.Write(topologyPath, topology); err != nil {
		return err
	}
	if output, err := exec.CommandContext(t.ctx, binary, "cluster", "up", "--dir", clusterPath, "--topology", topologyPath).CombinedOutput(); err != nil {
		return fmt.Errorf("cluster up: %w\n%s", err, output)
	}
	t.Cluster, err = localcluster.Open(localcluster.Options{Directory: clusterPath, Binary: binary})
	return err
}

func (t *trial) joinPath(name string) string { return filepath.Join(t.directory, name) }

// tree is a local source, and the remote path "/" + name that it is saved to.
type tree struct {
	name string
	size int64
}

func (t *trial) generateTree(name string, files []sampledata.File) (tree, error) {
	return tree{name, sampledata.SumSizes(files)}, sampledata.Generate(t.joinPath(name), files, rand.Uint64())
}

// generateRun returns a run of mixed file sizes, for which the writer's link needs about a minute.
func (t *trial) generateRun(name string, maxSize int64) (tree, error) {
	return t.generateTree(name, sampledata.PlanRun(int64(*sizeScale*min(60*t.roofline.put, float64(maxSize))), rand.Uint64()))
}

// runClient runs one command at a site, and returns its standard output and its duration.
func (t *trial) runClient(siteIndex int, arguments ...string) ([]byte, time.Duration, error) {
	site := localcluster.FormatSiteName(siteIndex)
	command := exec.CommandContext(t.ctx, t.Binary(), append([]string{"--config", t.ClientConfigPath(site)}, arguments...)...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.joinPath("cache-"+string(site)))
	var stderr strings.Builder
	command.Stderr = &stderr
	if *isVerbose {
		command.Stderr = io.MultiWriter(&stderr, os.Stderr)
	}
	startedAt := time.Now()
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%.2000s", command, err, stderr.String())
	}
	return stdout, time.Since(startedAt), err
}

// putTree returns the duration of the command, and the percentage of the bytes that it sent again.
func (t *trial) putTree(source tree) (elapsed time.Duration, repeatedPercent float64, err error) {
	stdout, elapsed, err := t.runClient(writerIndex, "put", "--json", t.joinPath(source.name), "/"+source.name)
	var result struct {
		SentBytes int64 `json:"transferred_bytes"`
	}
	if err == nil {
		err = json.Unmarshal(stdout, &result)
	}
	return elapsed, 100 * float64(result.SentBytes-source.size) / float64(source.size), err
}

func (t *trial) getDownloadPath(source tree, readerIndex int) string {
	return t.joinPath(fmt.Sprint(source.name, "-reader-", readerIndex))
}

func (t *trial) getTree(source tree, readerIndex int, flags ...string) (time.Duration, error) {
	_, elapsed, err := t.runClient(firstReaderIndex+readerIndex, append([]string{"get", "/" + source.name, t.getDownloadPath(source, readerIndex)}, flags...)...)
	return elapsed, err
}

// checkDownloads compares the copies of the first count readers with the source, and removes them.
func (t *trial) checkDownloads(source tree, count int) (err error) {
	for index := range count {
		download := t.getDownloadPath(source, index)
		err = errors.Join(err, sampledata.CompareContents(t.joinPath(source.name), download), os.RemoveAll(download))
	}
	return err
}

func (t *trial) addFigure(name string, value float64) {
	t.figures.AddValue(name, value)
	if *isVerbose {
		fmt.Printf("    %s, %s: %.2f\n", filepath.Base(t.Binary()), name, value)
	}
}

// addTransfer records a duration, and its rate as a percentage of rooflineRate.
func (t *trial) addTransfer(name string, byteCount int64, elapsed time.Duration, rooflineRate float64) {
	t.addFigure(name+", s", elapsed.Seconds())
	t.addFigure(name+", % of iperf3", 100*float64(byteCount)/elapsed.Seconds()/rooflineRate)
}
