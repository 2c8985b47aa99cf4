//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/maxflow"
	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/wait"
)

// repairWindowFactor is W in multiples of -duration.
const repairWindowFactor = 4

func getRepairWindow() time.Duration { return repairWindowFactor * *runDuration }

// As at a site of 25 disks and 10 Gbit/s, reading and writing at the rate of a fast link takes about half of the disks' time.
func buildRepairNetwork() network {
	fast := newSite(110, depotsPerSite, depotMegabits, 2*diskRate).withClients(hostsPerSite, siteMegabits)
	slow := newSite(22, depotsPerSite/2, depotMegabits, 2*diskRate).withClients(1, siteMegabits)
	return slices.Concat(slices.Repeat(network{fast}, 7), slices.Repeat(network{slow}, 2)).withManagers(1).withVariation()
}

func init() {
	for name, s := range map[string]scenario{
		"repair":       {"seven fast and two slow sites of hard disks; the writer's is lost", buildRepairNetwork, measureRepair},
		"repair-users": {"the same, while readers at every other site saturate the links", buildRepairNetwork, measureRepairBesideUsers},
	} {
		scenarios[name], clusterFlags[name] = s, func() []string { return []string{"--repair-window", getRepairWindow().String()} }
	}
}

// computeRepairBound returns the least time in which the extents that lack a replica without lostSite get one. It is the highest
// of the maximum flows out of the sites that have them, into those that do not, and through all disks.
func (n network) computeRepairBound(extents maxflow.Demands, lostSite int) time.Duration {
	rates, sources, targets := make([]float64, len(n)), maxflow.Demands{}, maxflow.Demands{}
	var totalDiskRate float64
	for index, s := range n {
		if index != lostSite {
			rates[index], totalDiskRate = min(s.getLinkRate(), s.sumDepotRates()), totalDiskRate+s.sumDepotRates()
		}
	}
	var lostBytes int64
	for sites, byteCount := range extents {
		if sites.Contains(lostSite) {
			sources[sites], targets[^sites], lostBytes = byteCount, byteCount, lostBytes+byteCount
		}
	}
	return max(sources.ComputeBound(rates), targets.ComputeBound(rates), computeTransferTime(2*lostBytes, totalDiskRate))
}

// saveRunToLose returns a run whose repair takes about -duration. It is pinned to the writer's site, so all of it is lost.
func (t *trial) saveRunToLose() (run, error) {
	var rate float64
	for _, s := range t.network[writerSite+1:] {
		rate += min(s.getLinkRate(), s.sumDepotRates()/2)
	}
	r, err := t.generateRun("run", hostsPerSite, rate*runDuration.Seconds())
	if err != nil {
		return r, err
	}
	return r, t.runUnmeasured(func() error {
		_, err := t.runClient(host{writerSite, 0}, "put", "-q", "--site", string(t.Sites()[writerSite]), t.joinPath(r.name), "/"+r.name)
		return err
	})
}

// loseWriterSite returns the time until every extent is at k again.
func (t *trial) loseWriterSite() (time.Duration, error) {
	admin, err := t.NewClient(t.Sites()[1])
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	lostAt := time.Now()
	err = t.Kill(t.depots[writerSite]...)
	for hasSeenDamage := false; err == nil; err = wait.Sleep(t.ctx, 200*time.Millisecond) {
		status, err := admin.GetStatus(t.ctx)
		switch {
		case err != nil:
			return 0, err
		case hasSeenDamage && status.UnderReplicatedExtents == 0:
			return time.Since(lostAt), nil
		case time.Since(lostAt) > 2*getRepairWindow():
			return 0, fmt.Errorf("%d extents are below k after twice the repair window", status.UnderReplicatedExtents)
		}
		hasSeenDamage = hasSeenDamage || status.UnderReplicatedExtents > 0
	}
	return 0, err
}

// checkRepairedRun has the depots re-read every replica, and compares a download.
func (t *trial) checkRepairedRun(r run) error {
	return t.runUnmeasured(func() error {
		_, err := t.runClient(host{1, 0}, "verify", "/"+r.name)
		return errors.Join(err, t.getRun(r, 1), t.checkDownloads(r, 1))
	})
}

func measureRepair(t *trial) error {
	r, err := t.saveRunToLose()
	p, placementErr := t.readPlacement(r)
	if err := errors.Join(err, placementErr); err != nil {
		return err
	}
	var elapsed time.Duration
	step, err := t.measureStep(func() (err error) {
		elapsed, err = t.loseWriterSite()
		return err
	})
	if err != nil {
		return err
	}
	t.addTime("repair after the wait of W/8", elapsed-getRepairWindow()/8, t.network.computeRepairBound(p.extents, writerSite))
	t.addFigure("disks moved, times the run", float64(step.sumDisks().Bytes)/float64(r.size))
	// What the uplinks carry beyond the run is ACKs, retransmissions, handshakes and heartbeats, which the bound leaves out.
	var sentBytes int64
	for index := range t.network {
		sentBytes += step.usage[wan.FormatSiteResource(index, wan.Uplink)].Bytes
	}
	t.addFigure("useful share of the uplinks, %", 100*float64(r.size)/(float64(sentBytes)*payloadPerMegabit/(1e6/8)))
	return t.checkRepairedRun(r)
}

// measureRepairBesideUsers has every client of the other sites read the run meanwhile.
func measureRepairBesideUsers(t *trial) error {
	r, err := t.saveRunToLose()
	if err != nil {
		return err
	}
	ctx, stopUsers := context.WithCancel(t.ctx)
	defer stopUsers()
	var users errgroup.Group
	var readBytes atomic.Int64
	for siteIndex := writerSite + 1; siteIndex < len(t.network); siteIndex++ {
		for index := range t.network[siteIndex].clientCount {
			users.Go(func() error { return t.readUntilDone(ctx, host{siteIndex, index}, r, &readBytes) })
		}
	}
	time.Sleep(*runDuration / 2)
	readBytes.Store(0)
	var elapsed time.Duration
	_, err = t.measureStep(func() (err error) {
		elapsed, err = t.loseWriterSite()
		return err
	})
	stopUsers()
	t.addFigure("repair, % of W", 100*elapsed.Seconds()/getRepairWindow().Seconds())
	t.addFigure("users read, MB/s", float64(readBytes.Load())/elapsed.Seconds()/1e6)
	return errors.Join(err, users.Wait(), t.checkRepairedRun(r))
}

// readUntilDone reads the run's large files in random order, and compares each.
func (t *trial) readUntilDone(ctx context.Context, h host, r run, readBytes *atomic.Int64) error {
	paths, err := filepath.Glob(t.joinPath(r.name + "/*/step_*/*"))
	for err == nil && ctx.Err() == nil {
		path := paths[rand.IntN(len(paths))]
		var info os.FileInfo
		if info, err = os.Stat(path); err == nil {
			_, err = t.readFile(h, strings.TrimPrefix(path, t.directory+"/"))
			readBytes.Add(info.Size())
		}
	}
	return err
}
