//go:build linux

package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// These sites of buildBroadcastNetwork write: all of the fastest, and 8, 5 and 1 of the other kinds.
var fortyWriterSites = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 20, 21, 22, 23, 24, 34}

func init() {
	const description = "the forty sites of broadcast; twenty save what their links carry in -duration"
	scenarios["writers"] = scenario{description, buildBroadcastNetwork, func(t *trial) error { return t.measureWriters(0) }}
	scenarios["peak"] = scenario{
		description + ", beside 80 readers of earlier runs, chosen by Zipf's law", buildBroadcastNetwork,
		func(t *trial) error { return t.measureWriters(80) },
	}
	for name, depotCount := range map[string]int{"long-put": 0, "long-put-depots": 8} {
		description := fmt.Sprintf("one client at 10 Gbit/s, with %d depots at its site, saves a run at five distant sites in memory", depotCount)
		scenarios[name] = scenario{description, func() network { return buildLongNetwork(depotCount) }, measureLongPut}
	}
}

func measureLongPut(t *trial) error {
	siteIndex := len(t.network) - 1
	rate := t.network[siteIndex].getClientRate()
	r, err := t.generateRun("run", 1, rate*runDuration.Seconds())
	if err != nil {
		return err
	}
	step, err := t.measureStep(func() error { return t.putRun(r, siteIndex) })
	if err != nil {
		return err
	}
	t.addTime("put", step.elapsed, computeTransferTime(r.size, rate))
	t.addFigure("writers sent, times the run", step.sumSentPayload(siteIndex, 1)/float64(r.size))
	return t.checkSavedRuns(r)
}

// checkSavedRuns downloads each run on fast links, and compares it with its source.
func (t *trial) checkSavedRuns(runs ...run) error {
	return t.runUnmeasured(func() error {
		var checks errgroup.Group
		checks.SetLimit(4)
		for _, r := range runs {
			checks.Go(func() error { return errors.Join(t.getRun(r, 0), t.checkDownloads(r, 0)) })
		}
		return checks.Wait()
	})
}

// measureWriters takes as its bound the bytes that must enter sites over the sum of their links.
func (t *trial) measureWriters(readerCount int) error {
	reads, inboundBytes, err := t.planReads(readerCount)
	if err != nil {
		return err
	}
	runs := make([]run, len(fortyWriterSites))
	for index, siteIndex := range fortyWriterSites {
		if runs[index], err = t.generateRun(fmt.Sprint("run-", siteIndex), 1, t.network[siteIndex].getLinkRate()*runDuration.Seconds()); err != nil {
			return err
		}
		inboundBytes += (replicaCount - 1) * runs[index].size
	}
	seconds := make([]float64, len(runs))
	step, err := t.measureStep(func() error {
		var clients errgroup.Group
		startedAt := time.Now()
		for index, siteIndex := range fortyWriterSites {
			clients.Go(func() error {
				defer func() { seconds[index] = time.Since(startedAt).Seconds() }()
				return t.putRun(runs[index], siteIndex)
			})
		}
		for _, read := range reads {
			clients.Go(func() error { return t.getRun(read.run, read.siteIndex) })
		}
		return clients.Wait()
	})
	if err != nil {
		return err
	}
	t.addTime("last client", step.elapsed, max(*runDuration, computeTransferTime(inboundBytes, t.network.sumLinkRates())))
	t.addFigure("median writer, s", statistics.Percentile(seconds, 50))
	t.addFigure("last writer, s", slices.Max(seconds))
	for _, read := range reads {
		err = errors.Join(err, t.checkDownloads(read.run, read.siteIndex))
	}
	return errors.Join(err, t.checkSavedRuns(runs...))
}

func (n network) sumLinkRates() (rate float64) {
	for _, s := range n {
		rate += s.getLinkRate()
	}
	return rate
}

// siteRead is the download of a run at a site.
type siteRead struct {
	run
	siteIndex int
}

// planReads saves twenty runs, and draws about readerCount distinct downloads of them, at each site in proportion to its link.
// It also returns the bytes that those need from other sites.
func (t *trial) planReads(readerCount int) (reads []siteRead, remoteBytes int64, err error) {
	if readerCount == 0 {
		return nil, 0, nil
	}
	earlier, placements := make([]run, len(fortyWriterSites)), make([]placement, len(fortyWriterSites))
	// On faster links the depots would measure rates that they then report for minutes.
	err = runParts(run{partCount: len(earlier)}, func(index int) (err error) {
		size := t.network.sumLinkRates() * runDuration.Seconds() / float64(readerCount) * 0.8
		if earlier[index], err = t.generateRun(fmt.Sprint("earlier-", index), 1, size); err == nil {
			err = t.putRun(earlier[index], index)
		}
		if err == nil {
			placements[index], err = t.readPlacement(earlier[index])
		}
		return err
	})
	for siteIndex, s := range t.network {
		isRead := map[int]bool{}
		for len(isRead) < int(math.Round(float64(readerCount)*s.getLinkRate()/t.network.sumLinkRates())) {
			isRead[int(math.Pow(float64(len(earlier)+1), rand.Float64()))-1] = true // a log-uniform rank has a probability of about 1/rank
		}
		for index := range isRead {
			reads = append(reads, siteRead{earlier[index], siteIndex})
			for sites, byteCount := range placements[index].extents {
				if !sites.Contains(siteIndex) {
					remoteBytes += byteCount
				}
			}
		}
	}
	return reads, remoteBytes, err
}
