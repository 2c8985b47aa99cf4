//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/maxflow"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const smallFileCount = 50

// run is a local source, which is saved to the remote path "/" + name. Host i of a site moves its subdirectory i.
type run struct {
	name      string
	partCount int
	size      int64
}

func (r run) getPartName(index int) string { return fmt.Sprint(r.name, "/", index) }

// generateRun returns about totalSize bytes in equal parts. Each has files of up to -file-size, and small ones.
func (t *trial) generateRun(name string, partCount int, totalSize float64) (run, error) {
	partSize := int64(totalSize) / int64(partCount)
	largeCount := (partSize + int64(maxFileSize) - 1) / int64(maxFileSize)
	files := sampledata.PlanUniform(int(largeCount), partSize/largeCount)
	for index := range smallFileCount {
		files = append(files, sampledata.File{Path: fmt.Sprint("diagnostics/", index), Size: 16 << 10})
	}
	r := run{name, partCount, int64(partCount) * sampledata.SumSizes(files)}
	return r, runParts(r, func(index int) error {
		return sampledata.Generate(t.joinPath(r.getPartName(index)), files, rand.Uint64())
	})
}

// runParts calls function for every part at once.
func runParts(r run, function func(index int) error) error {
	var parts errgroup.Group
	for index := range r.partCount {
		parts.Go(func() error { return function(index) })
	}
	return parts.Wait()
}

// runClient runs one command on a host, and returns its standard output.
func (t *trial) runClient(h host, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(t.ctx, t.Binary(), append([]string{"--config", t.getConfigPath(h)}, arguments...)...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.joinPath("cache-"+h.getAddress().String()))
	var stderr strings.Builder
	command.Stderr = &stderr
	if *isVerbose {
		command.Stderr = io.MultiWriter(&stderr, os.Stderr)
	}
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%.2000s", command, err, stderr.String())
	}
	return stdout, err
}

// readFile times a cat of the remote copy of a local file, and compares the two.
func (t *trial) readFile(h host, name string) (time.Duration, error) {
	startedAt := time.Now()
	actual, catErr := t.runClient(h, "cat", "/"+name)
	elapsed := time.Since(startedAt)
	expected, err := os.ReadFile(t.joinPath(name))
	if err = errors.Join(err, catErr); err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("cat of /%s differs from its source", name)
	}
	return elapsed, err
}

func (t *trial) putRun(r run, siteIndex int) error {
	return runParts(r, func(index int) error {
		_, err := t.runClient(host{siteIndex, index}, "put", t.joinPath(r.getPartName(index)), "/"+r.getPartName(index))
		return err
	})
}

func (t *trial) getDownloadPath(r run, siteIndex int) string {
	return t.joinPath(fmt.Sprint(r.name, "-at-", siteIndex))
}

func (t *trial) getRun(r run, siteIndex int, flags ...string) error {
	return runParts(r, func(index int) error {
		arguments := []string{"get", "/" + r.getPartName(index), fmt.Sprint(t.getDownloadPath(r, siteIndex), "/", index)}
		_, err := t.runClient(host{siteIndex, index}, append(arguments, flags...)...)
		return err
	})
}

// deliverRun saves a run while each of followerSites downloads it, and returns the time of the put.
func (t *trial) deliverRun(r run, writerSite int, followerSites ...int) (putTime time.Duration, err error) {
	var followers errgroup.Group
	for _, siteIndex := range followerSites {
		followers.Go(func() error { return t.getRun(r, siteIndex, "--follow") })
	}
	startedAt := time.Now()
	err = t.putRun(r, writerSite)
	putTime = time.Since(startedAt)
	return putTime, errors.Join(err, followers.Wait())
}

// checkDownloads compares the sites' copies with the source, and removes them.
func (t *trial) checkDownloads(r run, siteIndexes ...int) (err error) {
	for _, siteIndex := range siteIndexes {
		download := t.getDownloadPath(r, siteIndex)
		err = errors.Join(err, sampledata.CompareContents(t.joinPath(r.name), download), os.RemoveAll(download))
	}
	return err
}

// placement says where the replicas of a saved run are.
type placement struct {
	extents      maxflow.Demands  // bytes by the set of their sites
	bytesByDepot map[string]int64 // by address
}

// readPlacement runs on the first host of the first site.
func (t *trial) readPlacement(r run) (placement, error) {
	p := placement{maxflow.Demands{}, map[string]int64{}}
	output, err := t.runClient(host{}, "export", "/"+r.name, "-")
	if err != nil {
		return p, err
	}
	portable, err := exnode.OpenPortable(bytes.NewReader(output))
	if err != nil {
		return p, err
	}
	siteIndexes := map[exnode.Site]int{}
	for index := range t.network {
		siteIndexes[localcluster.FormatSiteName(index)] = index
	}
	for node, err := range portable.ExNodes() {
		if err != nil {
			return p, err
		}
		for extent, err := range node.Extents {
			if err != nil {
				return p, err
			}
			var sites maxflow.SiteSet
			for _, replica := range extent.Replicas {
				sites |= 1 << siteIndexes[replica.Depot.Site]
				p.bytesByDepot[replica.Depot.Address] += extent.Length
			}
			p.extents[sites] += extent.Length
		}
	}
	return p, nil
}

// addSpread records the largest ratio of a depot's share of its site's replicas to its share of that site's capacity.
// It skips the sites with less than a twentieth of the replicas, which have too few extents to spread.
func (t *trial) addSpread(r run, p placement) {
	var worstRatio float64
	for siteIndex, s := range t.network {
		var siteBytes, siteCapacity float64
		for index, d := range s.depots {
			siteBytes += float64(p.bytesByDepot[t.depots[siteIndex][index].Address])
			siteCapacity += float64(d.capacity)
		}
		for index, d := range s.depots {
			if 20*siteBytes >= replicaCount*float64(r.size) {
				worstRatio = max(worstRatio, float64(p.bytesByDepot[t.depots[siteIndex][index].Address])/siteBytes*siteCapacity/float64(d.capacity))
			}
		}
	}
	t.addFigure("fullest depot, times its share", worstRatio)
	t.addFigure("depots with replicas, %", 100*float64(len(p.bytesByDepot))/float64(len(t.Depots())))
}
