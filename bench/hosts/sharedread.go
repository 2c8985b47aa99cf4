//go:build linux

package main

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const sharedReaderCount = 8

func init() {
	scenarios["shared-get"] = scenario{
		"eight hosts of a site with a slow link and busy hard disks get one run", buildSharedNetwork, measureSharedGet,
	}
}

func buildSharedNetwork() network {
	sites := buildSites(6, 0)
	sites[followerSites[0]] = newSite(siteMegabits/8, depotsPerSite, 4*depotMegabits, diskRate).withClients(sharedReaderCount, siteMegabits)
	return sites.withManagers(1).withVariation()
}

func measureSharedGet(t *trial) error {
	readerSite := followerSites[0]
	r, err := t.saveUnmeasuredRun("run", 1, t.network[readerSite].getLinkRate()*runDuration.Seconds())
	p, placementErr := t.readPlacement(r)
	if err := errors.Join(err, placementErr); err != nil {
		return err
	}
	var remoteBytes float64
	for sites, byteCount := range p.extents {
		if !sites.Contains(readerSite) {
			remoteBytes += float64(byteCount)
		}
	}
	getPath := func(index int) string { return t.joinPath(fmt.Sprint("reader-", index)) }
	step, err := t.measureStep(func() error {
		var readers errgroup.Group
		for index := range sharedReaderCount {
			readers.Go(func() error {
				_, err := t.runClient(host{readerSite, index}, "get", "/"+r.name, getPath(index))
				return err
			})
		}
		return readers.Wait()
	})
	t.addTime("get", step.elapsed, t.network.computeReadBound(p.extents, readerSite, 1))
	linkBytes := float64(step.usage[wan.FormatSiteResource(readerSite, wan.Downlink)].Bytes) * payloadPerMegabit / (1e6 / 8)
	t.addFigure("the link carried, times the remote bytes", linkBytes/remoteBytes)
	for index := range sharedReaderCount {
		err = errors.Join(err, sampledata.CompareContents(t.joinPath(r.name), getPath(index)))
	}
	return err
}
