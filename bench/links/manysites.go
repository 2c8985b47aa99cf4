//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	manySiteCount   = 40
	arrivalInterval = 100 * time.Millisecond
)

// readersPerRun has 80 readers of 20 runs, in about a Zipf distribution.
var readersPerRun = []int{22, 11, 7, 6, 4, 4, 3, 3, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1}

// getSiteMegabits falls geometrically from 100 Mbit/s to 1.
func getSiteMegabits(siteIndex int) float64 {
	return math.Pow(100, 1-float64(siteIndex)/(manySiteCount-1))
}

// formatManySiteNetwork gives the sites round trips of 10 to 200 ms, in an order that is unrelated to their rates.
func formatManySiteNetwork() string {
	var flags strings.Builder
	for index := range manySiteCount {
		fmt.Fprintf(&flags, " -site %d:%.3f:%dms", index+1, getSiteMegabits(index), 10+190*(17*index%manySiteCount)/(manySiteCount-1))
	}
	return flags.String()
}

// listClientSites returns the site index of each client. Sites get clients in proportion to their rates.
func listClientSites(clientCount int) (siteIndexes []int) {
	var counts [manySiteCount]float64
	for range clientCount {
		best := 0
		for index := range counts {
			if getSiteMegabits(index)/(counts[index]+1) > getSiteMegabits(best)/(counts[best]+1) {
				best = index
			}
		}
		counts[best]++
		siteIndexes = append(siteIndexes, best)
	}
	return siteIndexes
}

// clientCommand is a command line and the site that it runs at.
type clientCommand struct {
	siteIndex int
	arguments []string
}

// runClients starts the commands in random order, startInterval apart. It returns the seconds from the first start to the end of each.
func (t *trial) runClients(commands []clientCommand, startInterval time.Duration) ([]float64, error) {
	var clients errgroup.Group
	seconds, startedAt := make([]float64, len(commands)), time.Now()
	for position, index := range rand.Perm(len(commands)) {
		clients.Go(func() error {
			time.Sleep(time.Duration(position) * startInterval)
			_, _, err := t.runClient(commands[index].siteIndex, commands[index].arguments...)
			seconds[index] = time.Since(startedAt).Seconds()
			return err
		})
	}
	return seconds, clients.Wait()
}

// prepareWriters generates one tree of files for each of siteIndexes, and returns the commands that save them.
func (t *trial) prepareWriters(prefix string, siteIndexes []int, files []sampledata.File) (sources []tree, commands []clientCommand, _ error) {
	for index, siteIndex := range siteIndexes {
		source, err := t.generateTree(fmt.Sprint(prefix, index), files)
		if err != nil {
			return nil, nil, err
		}
		sources, commands = append(sources, source), append(commands, clientCommand{siteIndex, []string{"put", t.joinPath(source.name), "/" + source.name}})
	}
	return sources, commands, nil
}

// checkSavedTrees downloads each source at the site that wrote it, and compares it.
func (t *trial) checkSavedTrees(sources []tree, siteIndexes []int) error {
	var readers errgroup.Group
	readers.SetLimit(8)
	for index, source := range sources {
		readers.Go(func() error {
			_, err := t.runReaders(source, siteIndexes[index], 1)
			return err
		})
	}
	return readers.Wait()
}

// addClientTimes records the median and the slowest client, and the bound as a percentage of the slowest.
func (t *trial) addClientTimes(name string, seconds []float64, bound time.Duration) {
	t.addFigure(name+", median, s", statistics.Percentile(seconds, 50))
	t.addFigure(name+", slowest, s", slices.Max(seconds))
	t.addFigure(name+", slowest, % of the bound", 100*bound.Seconds()/slices.Max(seconds))
}

// measureManyWriters has its writers at the four sites without depots. The six other sites' downlinks take three replicas.
func measureManyWriters(t *trial) error {
	const writerCount, fileSize = 100, 4 << 20
	siteIndexes := make([]int, writerCount)
	for index := range siteIndexes {
		siteIndexes[index] = writerIndex + index%(1+readerCount)
	}
	sources, commands, err := t.prepareWriters("file-", siteIndexes, sampledata.PlanUniform(1, fileSize))
	if err != nil {
		return err
	}
	seconds, err := t.runClients(commands, 0)
	if err != nil {
		return err
	}
	t.addClientTimes("writers", seconds, time.Duration(3*writerCount*fileSize/(storageSiteCount*t.roofline.put)*float64(time.Second)))
	return t.checkSavedTrees(sources, siteIndexes)
}

// measureManySites saves 20 runs, and then starts their 80 readers together with 20 more writers.
// All clients move the same number of bytes, so the bound is also the time of the least max-min fair share.
func measureManySites(t *trial) error {
	files, writerSites := sampledata.PlanUniform(8, int64(*sizeScale*(4<<20))), listClientSites(len(readersPerRun))
	slices.Reverse(writerSites) // the busiest runs do not come from the fastest sites
	oldRuns, firstWriters, oldErr := t.prepareWriters("old-", writerSites, files)
	newRuns, commands, newErr := t.prepareWriters("new-", writerSites, files)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	load := newLinkLoad(t.listSiteRates())
	for _, siteIndex := range writerSites {
		load.addWrite(siteIndex, sampledata.SumSizes(files))
	}
	seconds, err := t.runClients(firstWriters, arrivalInterval)
	if err != nil {
		return err
	}
	t.addClientTimes("writers alone", seconds, load.computeBound())

	readerSites := listClientSites(80)
	for runIndex, source := range oldRuns {
		extents, err := t.listExtents(source)
		if err != nil {
			return err
		}
		for index := range readersPerRun[runIndex] {
			siteIndex := readerSites[37*(len(commands)-len(newRuns))%len(readerSites)] // 37 and 80 are coprime
			commands = append(commands, clientCommand{siteIndex, []string{"get", "/" + source.name, t.getDownloadPath(source, index)}})
			load.addRead(siteIndex, extents)
		}
	}
	if seconds, err = t.runClients(commands, arrivalInterval); err != nil {
		return err
	}
	bound := load.computeBound()
	t.addFigure("max-flow bound, s", bound.Seconds())
	t.addClientTimes("writers", seconds[:len(newRuns)], bound)
	t.addClientTimes("readers", seconds[len(newRuns):], bound)
	for runIndex, source := range oldRuns {
		err = errors.Join(err, t.checkDownloads(source, readersPerRun[runIndex]))
	}
	return errors.Join(err, t.checkSavedTrees(newRuns, writerSites))
}

// listSiteRates returns bytes per second, scaled to what iperf3 carried over the link of writerIndex.
func (t *trial) listSiteRates() (rates []float64) {
	for index := range manySiteCount {
		rates = append(rates, t.roofline.put*getSiteMegabits(index)/getSiteMegabits(writerIndex))
	}
	return rates
}

// listExtents returns the placement of a saved tree.
func (t *trial) listExtents(source tree) (extents []placedExtent, _ error) {
	output, _, err := t.runClient(0, "export", "/"+source.name, "-")
	if err != nil {
		return nil, err
	}
	portable, err := exnode.OpenPortable(bytes.NewReader(output))
	if err != nil {
		return nil, err
	}
	siteIndexes := map[exnode.Site]int{}
	for index := range manySiteCount {
		siteIndexes[localcluster.FormatSiteName(index)] = index
	}
	for node, err := range portable.ExNodes() {
		if err != nil {
			return nil, err
		}
		for extent, err := range node.Extents {
			if err != nil {
				return nil, err
			}
			placed := placedExtent{digest: extent.Digest, length: extent.Length}
			for _, replica := range extent.Replicas {
				placed.sites |= 1 << siteIndexes[replica.Depot.Site]
			}
			extents = append(extents, placed)
		}
	}
	return extents, nil
}
