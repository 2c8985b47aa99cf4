//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
)

// A run takes a tenth of the pool. Once it is 70% full, each new run replaces the oldest.
const runsPerPool, keptRunCount, replacingRunCount = 10, 7, 4

func init() {
	scenarios["full-pool"] = scenario{
		"four fast sites and 26 with a tenth of their link; one site saves runs until the pool is 70% full, and then replaces the oldest",
		buildFullPoolNetwork, measureFullPool,
	}
}

func buildFullPoolNetwork() network {
	fast, slow := newSite(220, 6, 100, 0).withClients(1, 220), newSite(22, 2, 100, 0)
	n := slices.Concat(slices.Repeat(network{fast}, 4), slices.Repeat(network{slow}, 26)).withManagers(0).withVariation()
	poolSize := runsPerPool * replicaCount * n.computeWriteRate(writerSite, 1) * runDuration.Seconds()
	for _, s := range n {
		for index := range s.depots {
			s.depots[index].capacity = int64(poolSize) / int64(4*len(fast.depots)+26*len(slow.depots))
		}
	}
	return n
}

// measureFullPool starts the depots of the last site only when the pool is full.
func measureFullPool(t *trial) error {
	newDepots := t.depots[len(t.depots)-1]
	err := t.Stop(newDepots...)
	var percentages []float64
	for index := 0; err == nil && index < keptRunCount+replacingRunCount; index++ {
		if index == keptRunCount {
			err = errors.Join(t.Start(t.ctx, newDepots...), t.WaitUntilReady(t.ctx))
		}
		if index >= keptRunCount {
			_, removeErr := t.runClient(host{}, "rm", "-r", fmt.Sprint("/run-", index-keptRunCount))
			err = errors.Join(err, removeErr)
		}
		r, bound, prepareErr := t.prepareRun(fmt.Sprint("run-", index), 1)
		step, putErr := t.measureStep(func() error { return t.putRun(r, writerSite) })
		percentages = append(percentages, 100*bound.Seconds()/step.elapsed.Seconds())
		t.addFigure(fmt.Sprintf("put %d, %% of the bound", index+1), percentages[index])
		if err = errors.Join(err, prepareErr, putErr); index == keptRunCount+replacingRunCount-1 {
			err = errors.Join(err, t.runUnmeasured(func() error { return t.getRun(r, 1) }), t.checkDownloads(r, 1))
		}
		err = errors.Join(err, os.RemoveAll(t.joinPath(r.name)))
	}
	if err != nil {
		return err
	}
	t.addFigure("when full, % of the first put's rate", 100*statistics.Percentile(percentages[keptRunCount:], 50)/percentages[0])
	return t.addSiteUsage()
}

func (t *trial) addSiteUsage() error {
	admin, err := t.NewClient(t.Sites()[0])
	if err != nil {
		return err
	}
	defer admin.Close()
	depots, err := admin.ListDepots(t.ctx)
	usedBytes, capacities := map[exnode.Site]int64{}, map[exnode.Site]int64{}
	for _, d := range depots {
		usedBytes[d.Site] += d.CapacityBytes - d.FreeBytes
		capacities[d.Site] += d.CapacityBytes
	}
	var percentages []float64
	for _, name := range t.Sites() {
		percentages = append(percentages, 100*float64(usedBytes[name])/float64(capacities[name]))
	}
	t.addFigure("writer's site, % used", percentages[writerSite])
	t.addFigure("emptiest old site, % used", slices.Min(percentages[:len(percentages)-1]))
	t.addFigure("new site, % used", percentages[len(percentages)-1])
	return err
}
