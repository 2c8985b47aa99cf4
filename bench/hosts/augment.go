//go:build linux

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// augmentedSite follows one source site for each part of a run.
const augmentedSite = hostsPerSite

func init() {
	for name, limit := range map[string]struct{ megabits, diskRate float64 }{"link": {110, 2 * diskRate}, "disks": {siteMegabits, diskRate / 2}} {
		source := newSite(siteMegabits, depotsPerSite/2, depotMegabits, 2*diskRate).withClients(1, siteMegabits)
		reader := newSite(limit.megabits, 8, depotMegabits, limit.diskRate).withClients(hostsPerSite, siteMegabits)
		buildNetwork := func() network {
			return append(slices.Repeat(network{source}, hostsPerSite), reader).withManagers(0).withVariation()
		}
		scenarios["augment-"+name] = scenario{"an augment to a site at which four hosts download, limited by its " + name, buildNetwork, measureAugment}
		scenarios["augment-from-"+name] = scenario{"an augment from that site, while its hosts put", buildNetwork, measureAugmentBesidePut}
	}
}

// saveScatteredRun returns a run of about size bytes, whose part i has its only replica at site i.
func (t *trial) saveScatteredRun(name string, size float64) (run, error) {
	r, err := t.generateRun(name, hostsPerSite, size)
	if err != nil {
		return r, err
	}
	return r, t.runUnmeasured(func() error {
		return runParts(r, func(index int) error {
			part, site := r.getPartName(index), string(t.Sites()[index])
			_, err := t.runClient(host{index, 0}, "put", "-q", "--replicas", "1", "--site", site, t.joinPath(part), "/"+part)
			return err
		})
	})
}

// measureAugment times a download alone and another beside an augment, and measures the augment beside it and beside small reads.
func measureAugment(t *trial) error {
	readerSite := t.network[augmentedSite]
	size := min(readerSite.getLinkRate(), readerSite.sumDepotRates()) * runDuration.Seconds()
	var runs [4]run
	for index, factor := range []float64{1, 1, 3, 0.01} {
		var err error
		if runs[index], err = t.saveScatteredRun(fmt.Sprint("run-", index), factor*size); err != nil {
			return err
		}
	}
	site, path := t.Sites()[augmentedSite], "/"+runs[2].name
	alone, aloneErr := t.measureStep(func() error { return t.getRun(runs[0], augmentedSite) })
	_, startErr := t.runClient(host{augmentedSite, 0}, "augment", path, "--site", string(site), "--no-wait")
	beside, besideErr := t.measureCopies("augment beside the get", path, augmentedSite, func() error { return t.getRun(runs[1], augmentedSite) })
	_, smallErr := t.measureCopies("augment beside small reads", path, augmentedSite, func() error { return t.timeSmallReads(runs[3]) })
	t.addFigure("get alone, MB/s", float64(runs[0].size)/alone.elapsed.Seconds()/1e6)
	t.addFigure("get beside the augment, MB/s", float64(runs[1].size)/beside.Seconds()/1e6)
	return errors.Join(aloneErr, startErr, besideErr, smallErr, t.checkDownloads(runs[0], augmentedSite), t.checkDownloads(runs[1], augmentedSite))
}

// timeSmallReads has every host read the small files of its part of r for -duration, or until it has read each once.
func (t *trial) timeSmallReads(r run) error {
	seconds, endsAt := make([][]float64, r.partCount), time.Now().Add(*runDuration)
	err := runParts(r, func(part int) error {
		for index := 0; index < smallFileCount && time.Now().Before(endsAt); index++ {
			elapsed, err := t.readFile(host{augmentedSite, part}, fmt.Sprint(r.getPartName(part), "/diagnostics/", index))
			if seconds[part] = append(seconds[part], elapsed.Seconds()); err != nil {
				return err
			}
		}
		return nil
	})
	for _, percent := range []float64{50, 95} {
		t.addFigure(fmt.Sprintf("small reads, p%.0f in s", percent), statistics.Percentile(slices.Concat(seconds...), percent))
	}
	return err
}

// measureAugmentBesidePut times a put alone, and another beside an augment whose only source is the writers' site.
func measureAugmentBesidePut(t *trial) error {
	size := t.network.computeWriteRate(augmentedSite, hostsPerSite) * runDuration.Seconds()
	var runs [3]run
	for index, factor := range []float64{1, 1, 1.5} {
		var err error
		if runs[index], err = t.generateRun(fmt.Sprint("run-", index), hostsPerSite, factor*size); err != nil {
			return err
		}
	}
	writer, path := host{augmentedSite, 0}, "/"+runs[2].name
	saveErr := t.runUnmeasured(func() error {
		_, err := t.runClient(writer, "put", "-q", "--replicas", "1", "--site", string(t.Sites()[augmentedSite]), t.joinPath(runs[2].name), path)
		return err
	})
	alone, aloneErr := t.measureStep(func() error { return t.putRun(runs[0], augmentedSite) })
	_, startErr := t.runClient(writer, "augment", path, "--site", string(t.Sites()[0]), "--no-wait")
	beside, err := t.measureCopies("augment beside the put", path, 0, func() error { return t.putRun(runs[1], augmentedSite) })
	t.addFigure("put alone, MB/s", float64(runs[0].size)/alone.elapsed.Seconds()/1e6)
	t.addFigure("put beside the augment, MB/s", float64(runs[1].size)/beside.Seconds()/1e6)
	return errors.Join(saveErr, aloneErr, startErr, err)
}

// measureCopies records the rate at which a site gains replicas of path during step, and returns the time of step.
func (t *trial) measureCopies(name, path string, siteIndex int, step func() error) (time.Duration, error) {
	site := t.Sites()[siteIndex]
	admin, err := t.NewClient(site)
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	before, beforeErr := admin.GetSiteUsage(t.ctx, path)
	measured, stepErr := t.measureStep(step)
	after, err := admin.GetSiteUsage(t.ctx, path)
	t.addFigure(name+", MB/s", float64(after.SiteBytes[site]-before.SiteBytes[site])/measured.elapsed.Seconds()/1e6)
	return measured.elapsed, errors.Join(beforeErr, stepErr, err)
}
