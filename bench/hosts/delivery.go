//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// The main job's hardware at a 40th of each rate, with fewer depots. As there, the disks can just take the link's rate three times.
const (
	siteMegabits, depotsPerSite, depotMegabits, diskRate = 440, 6, 100, 5e6
	hostsPerSite                                         = 4
	writerSite                                           = 0
)

var followerSites = []int{1, 2, 3}

func init() {
	scenarios["spread"] = scenario{
		"six sites of eight depots in memory, each with a sixth of the client's link; put, then get", buildSpreadNetwork,
		func(t *trial) error { return t.measurePutAndGet(1, len(t.network)-1) },
	}
	scenarios["disks"] = scenario{
		"six fast and two slow sites of hard disks; put on four hosts, then a cold get on four others", buildDeliveryNetwork,
		func(t *trial) error { return t.measurePutAndGet(hostsPerSite, followerSites[0]) },
	}
	scenarios["deliver"] = scenario{"the same sites; four hosts put, and four follow at each of three sites", buildDeliveryNetwork, measureDelivery}
	scenarios["small-reads"] = scenario{"new processes read 16 KiB, on an idle pool and during that delivery", buildDeliveryNetwork, measureSmallReads}
	scenarios["unequal"] = scenario{"four fast sites among eight with a tenth of their link", buildUnequalNetwork, measureUnequalSites}
}

func buildSpreadNetwork() network {
	return slices.Repeat(network{newSite(3000, 8, 50, 0).withClients(1, 300)}, 6).withManagers(0).withVariation()
}

// buildSites returns fast sites, of which the last five have the managers, and then slow ones. Each has a spare client.
func buildSites(fastCount, slowCount int) network {
	fast := newSite(siteMegabits, depotsPerSite, depotMegabits, diskRate).withClients(hostsPerSite+1, siteMegabits/hostsPerSite)
	slow := newSite(siteMegabits/10, depotsPerSite/2, depotMegabits, diskRate).withClients(1, siteMegabits/hostsPerSite)
	return slices.Concat(slices.Repeat(network{fast}, fastCount), slices.Repeat(network{slow}, slowCount)).withManagers(fastCount - 5).withVariation()
}

func buildDeliveryNetwork() network { return buildSites(6, 2) }

func buildUnequalNetwork() network {
	fast, slow := newSite(400, 6, 200, 0).withClients(1, 1000), newSite(40, 2, 200, 0).withClients(1, 1000)
	return slices.Concat(slices.Repeat(network{fast}, 4), slices.Repeat(network{slow}, 8)).withManagers(0).withVariation()
}

// prepareRun returns a run that hostCount writers can deliver in -duration, and its exact bound.
func (t *trial) prepareRun(name string, hostCount int, followerSites ...int) (run, time.Duration, error) {
	rate := t.network.computeWriteRate(writerSite, hostCount, followerSites...)
	r, err := t.generateRun(name, hostCount, rate*runDuration.Seconds())
	return r, computeTransferTime(r.size, rate), err
}

// measureWrite delivers a new run and checks its copies. It records the time, the overhead and the spread.
func (t *trial) measureWrite(name string, hostCount int, followerSites ...int) (run, error) {
	r, bound, err := t.prepareRun(name, hostCount, followerSites...)
	if err != nil {
		return r, err
	}
	var putTime time.Duration
	step, err := t.measureStep(func() (err error) {
		putTime, err = t.deliverRun(r, writerSite, followerSites...)
		return err
	})
	if err != nil {
		return r, err
	}
	t.addTime("put", putTime, bound)
	if len(followerSites) > 0 {
		t.addTime("delivery", step.elapsed, bound)
	}
	t.addFigure("writers sent, times the run", step.sumSentPayload(writerSite, hostCount)/float64(r.size))
	flush, err := t.measureUsage(func() error { return t.runUnmeasured(func() error { return nil }) })
	if disks := step.sumDisks(); disks.Bytes > 0 {
		t.addFigure("disks moved, times the replicas", float64(disks.Bytes+flush.sumDisks().WrittenBytes)/float64(replicaCount*r.size))
		t.addFigure("seeks per GB of replicas", float64(disks.SeekCount)/float64(replicaCount*r.size)*1e9)
	}
	p, placementErr := t.readPlacement(r)
	t.addSpread(r, p)
	return r, errors.Join(err, placementErr, t.checkDownloads(r, followerSites...))
}

// measureRead downloads a saved run, checks it, and returns the time.
func (t *trial) measureRead(name string, r run, readerSite int) (time.Duration, error) {
	p, err := t.readPlacement(r)
	if err != nil {
		return 0, err
	}
	step, err := t.measureStep(func() error { return t.getRun(r, readerSite) })
	if err != nil {
		return 0, err
	}
	t.addTime(name, step.elapsed, t.network.computeReadBound(p.extents, readerSite, r.partCount))
	if disks := step.sumDisks(); disks.Bytes > 0 {
		t.addFigure(name+", disks moved, times the run", float64(disks.Bytes)/float64(r.size))
	}
	return step.elapsed, t.checkDownloads(r, readerSite)
}

func (t *trial) measurePutAndGet(hostCount, readerSite int) error {
	r, err := t.measureWrite("run", hostCount)
	if err == nil {
		_, err = t.measureRead("get", r, readerSite)
	}
	return err
}

func measureDelivery(t *trial) error {
	_, err := t.measureWrite("run", hostsPerSite, followerSites...)
	return err
}

// saveUnmeasuredRun returns a run of about size bytes that is in no page cache.
func (t *trial) saveUnmeasuredRun(name string, partCount int, size float64) (run, error) {
	r, err := t.generateRun(name, partCount, size)
	if err != nil {
		return r, err
	}
	return r, t.runUnmeasured(func() error { return t.putRun(r, writerSite) })
}

// measureUnequalSites ends with a reader at a slow site, while a writer's replicas could compete for its link.
func measureUnequalSites(t *trial) error {
	slowSite := len(t.network) - 1
	if err := t.measurePutAndGet(1, 1); err != nil {
		return err
	}
	small, smallErr := t.saveUnmeasuredRun("small", 1, 0.7*t.network[slowSite].getLinkRate()*runDuration.Seconds())
	large, _, largeErr := t.prepareRun("large", 1)
	if err := errors.Join(smallErr, largeErr); err != nil {
		return err
	}
	var writer errgroup.Group
	writer.Go(func() error { return t.putRun(large, writerSite) })
	_, err := t.measureRead("get at a slow site", small, slowSite)
	return errors.Join(err, writer.Wait())
}

// measureSmallReads reads from a spare host at a follower's site. Every read is of a file that no page cache has.
func measureSmallReads(t *trial) error {
	var runs [2]run
	err := t.runUnmeasured(func() (err error) {
		for index := range runs {
			var generateErr error
			runs[index], generateErr = t.generateRun(fmt.Sprint("small-", index), hostsPerSite, 1<<20)
			err = errors.Join(err, generateErr, t.putRun(runs[index], writerSite))
		}
		return err
	})
	large, _, largeErr := t.prepareRun("large", hostsPerSite, followerSites...)
	if err := errors.Join(err, largeErr); err != nil {
		return err
	}
	readFiles := func(r run) (p99 float64, err error) {
		seconds, endsAt := make([][]float64, r.partCount), time.Now().Add(*runDuration*3/4)
		err = runParts(r, func(part int) error {
			for _, index := range rand.Perm(smallFileCount) {
				elapsed, err := t.readFile(host{followerSites[0], hostsPerSite}, fmt.Sprint(r.getPartName(part), "/diagnostics/", index))
				if seconds[part] = append(seconds[part], elapsed.Seconds()); err != nil || time.Now().After(endsAt) {
					return err
				}
			}
			return nil
		})
		return statistics.Percentile(slices.Concat(seconds...), 99), err
	}
	_, warmUpErr := t.runClient(host{followerSites[0], hostsPerSite}, "cat", "/"+runs[0].getPartName(0)+"/diagnostics/0")
	idle, idleErr := readFiles(runs[0])
	var delivery errgroup.Group
	delivery.Go(func() error {
		_, err := t.deliverRun(large, writerSite, followerSites...)
		return err
	})
	time.Sleep(*runDuration / 5)
	busy, busyErr := readFiles(runs[1])
	t.addFigure("p99 when idle, s", idle)
	t.addFigure("p99 during the delivery, times that", busy/idle)
	return errors.Join(warmUpErr, idleErr, busyErr, delivery.Wait(), t.checkDownloads(large, followerSites...))
}
