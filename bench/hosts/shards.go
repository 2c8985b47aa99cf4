//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

const maxShardCount = 8

func init() {
	const description = " with --shard on 1, 4 and 8 hosts, whose links are the limit; each step has the size that they can move in -duration"
	scenarios["shard-tree"] = scenario{"put and get of a simulation run" + description, buildShardNetwork, func(t *trial) error {
		return t.measureShards("", func(size int64) []sampledata.File { return sampledata.PlanRun(size, rand.Uint64()) })
	}}
	scenarios["shard-file"] = scenario{"put and get of one file" + description, buildShardNetwork, func(t *trial) error {
		return t.measureShards("/checkpoint", func(size int64) []sampledata.File { return []sampledata.File{{Path: "checkpoint", Size: size}} })
	}}
}

// In buildShardNetwork, the last site has the readers and no depot.
func buildShardNetwork() network {
	s := newSite(1000, 2, 1000, 0).withClients(maxShardCount, 30)
	return append(slices.Repeat(network{s}, 5), newSite(1000, 0, 0, 0).withClients(maxShardCount, 30)).withManagers(0).withVariation()
}

// measureShards transfers the entry at suffix in each source. It compares the rates with that of one host without --shard.
func (t *trial) measureShards(suffix string, planFiles func(size int64) []sampledata.File) error {
	hostRate, readerSite, singleRates := t.network[writerSite].getClientRate(), len(t.network)-1, map[string]float64{}
	for _, hostCount := range []int{1, 4, maxShardCount} {
		files := planFiles(int64(float64(hostCount) * hostRate * runDuration.Seconds()))
		r := run{fmt.Sprint("run-", hostCount), hostCount, sampledata.SumSizes(files)}
		source, remote := t.joinPath(r.name)+suffix, "/"+r.name+suffix
		measureCommand := func(siteIndex int, arguments ...string) error {
			step, err := t.measureStep(func() error {
				return runParts(r, func(index int) error {
					_, err := t.runClient(host{siteIndex, index}, append(slices.Clip(arguments), "--shard", fmt.Sprint(index, "/", hostCount))...)
					return err
				})
			})
			name, rate := fmt.Sprintf("%s on %d", arguments[0], hostCount), float64(r.size)/step.elapsed.Seconds()
			if t.addFigure(name+", % of the bound", 100*rate/hostRate/float64(hostCount)); hostCount == 1 {
				singleRates[arguments[0]] = rate
			} else {
				t.addFigure(name+", times one host", rate/singleRates[arguments[0]])
			}
			return err
		}
		if err := sampledata.Generate(t.joinPath(r.name), files, rand.Uint64()); err != nil {
			return err
		} else if err := measureCommand(writerSite, "put", source, remote); err != nil {
			return err
		} else if err := measureCommand(readerSite, "get", remote, t.getDownloadPath(r, readerSite)+suffix); err != nil {
			return err
		} else if err := errors.Join(t.checkDownloads(r, readerSite), os.RemoveAll(t.joinPath(r.name))); err != nil {
			return err
		}
	}
	return nil
}
