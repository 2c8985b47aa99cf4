//go:build linux

package main

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/client"
)

const slowFactor = 0.02

// The sites without clients at work have the managers. The six that stay healthy can carry the whole rate.
func buildFaultNetwork() network { return buildSites(8, 0) }

func init() {
	for name, slowDown := range map[string]func(*trial, int) error{"site": slowDownSite, "depot": slowDownDepots} {
		description := "eight fast sites; after a third, the leader's site is lost and a " + name + " falls to 2%, against a healthy "
		scenarios["put-slow-"+name] = scenario{description + "delivery", buildFaultNetwork, func(t *trial) error { return t.measureFaultyDelivery(slowDown) }}
		scenarios["get-slow-"+name] = scenario{description + "get", buildFaultNetwork, func(t *trial) error { return t.measureFaultyRead(slowDown) }}
	}
}

// slowDownSite chooses among the sites that have a manager.
func slowDownSite(t *trial, lostSite int) error {
	for {
		if index := rand.IntN(len(t.network)); index != lostSite && t.network[index].hasManager {
			return t.ScaleResources(wan.FormatSiteResource(index, wan.AnyKind), slowFactor)
		}
	}
}

// slowDownDepots slows one disk at the writers' site and one at the readers', which are certain to be in use.
func slowDownDepots(t *trial, _ int) (err error) {
	for _, siteIndex := range []int{writerSite, followerSites[0]} {
		address := getDepotAddress(siteIndex, rand.IntN(len(t.depots[siteIndex])))
		err = errors.Join(err, t.ScaleResources(wan.FormatHostResource(address, wan.HardDisk), slowFactor))
	}
	return err
}

// findLeaderSite returns the index of the leader's site.
func (t *trial) findLeaderSite() (int, error) {
	admin, err := t.NewClient(t.Sites()[0])
	if err != nil {
		return 0, err
	}
	defer admin.Close()
	group, err := admin.GetManagerGroup(t.ctx)
	index := slices.IndexFunc(group.Managers, func(manager client.ManagerStatus) bool { return manager.Role == client.RoleLeader })
	if err != nil || index < 0 {
		return 0, errors.Join(err, errors.New("found no leader"))
	}
	return slices.Index(t.Sites(), group.Managers[index].Site), nil
}

// compareWithFaults runs a step twice. The second time, the faults begin after a third of the first time. A lost site drops every packet.
func (t *trial) compareWithFaults(slowDown func(*trial, int) error, runStep func(index int) (time.Duration, error)) error {
	healthyTime, err := runStep(0)
	lostSite, leaderErr := t.findLeaderSite()
	if err := errors.Join(err, leaderErr); err != nil {
		return err
	}
	var faults errgroup.Group
	faults.Go(func() error {
		time.Sleep(healthyTime / 3)
		return errors.Join(t.ScaleResources(wan.FormatSiteResource(lostSite, wan.AnyKind), 0), slowDown(t, lostSite))
	})
	faultyTime, err := runStep(1)
	if err == nil {
		t.addFigure("with faults, % of the healthy rate", 100*healthyTime.Seconds()/faultyTime.Seconds())
	}
	return errors.Join(err, faults.Wait())
}

var stepNames = []string{"healthy", "faulty"}

func (t *trial) measureFaultyDelivery(slowDown func(*trial, int) error) (err error) {
	runs, readerSite := make([]run, len(stepNames)), followerSites[0]
	var bound time.Duration
	for index, name := range stepNames {
		if runs[index], bound, err = t.prepareRun(name, hostsPerSite, readerSite); err != nil {
			return err
		}
	}
	return t.compareWithFaults(slowDown, func(index int) (time.Duration, error) {
		step, err := t.measureStep(func() error {
			_, err := t.deliverRun(runs[index], writerSite, readerSite)
			return err
		})
		t.addTime(stepNames[index]+" delivery", step.elapsed, bound)
		return step.elapsed, errors.Join(err, t.checkDownloads(runs[index], readerSite))
	})
}

func (t *trial) measureFaultyRead(slowDown func(*trial, int) error) (err error) {
	runs, readerSite := make([]run, len(stepNames)), followerSites[0]
	for index, name := range stepNames {
		size := hostsPerSite * t.network[readerSite].getClientRate() * runDuration.Seconds()
		if runs[index], err = t.saveUnmeasuredRun(name, hostsPerSite, size); err != nil {
			return err
		}
	}
	return t.compareWithFaults(slowDown, func(index int) (time.Duration, error) {
		return t.measureRead(stepNames[index]+" get", runs[index], readerSite)
	})
}
