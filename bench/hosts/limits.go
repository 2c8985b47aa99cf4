//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/suvela/depotfs/bench/internal/harddisk"
	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/client/transferapi"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const (
	limitsMegabits, limitsDiskRate = 200, 25e6
	// A capped resource has capFactor of its rate. Only diskSite has hard disks.
	capFactor, diskSite = 0.1, 5
	// A resource must be named if it was busy for minMissedShare of a case. A named one must have been busy for
	// minNamedShare of the time for which it was named.
	minMissedShare, minNamedShare = 0.8, 0.7
	sourceDiskLimit               = "this host's disk"
)

func init() {
	scenarios["limits"] = scenario{"caps one resource after another, and checks what --verbose and status --rates name", func() network {
		fast := newSite(limitsMegabits, 3, limitsMegabits, 0).withClients(1, limitsMegabits)
		disks := newSite(limitsMegabits, 3, limitsMegabits, limitsDiskRate).withClients(1, limitsMegabits)
		return append(slices.Repeat(network{fast}, diskSite), disks).withManagers(0).withVariation()
	}, checkLimits}
}

// limitCase is a command at the first site while the resources that match patterns are capped.
type limitCase struct {
	name      string
	patterns  []string
	factor    float64
	arguments []string
	expected  string // a part of limited_by
}

func (t *trial) listLimitCases(source, largeSource, slowSource string) []limitCase {
	clientLink := []string{wan.FormatHostResource(host{}.getAddress(), wan.AnyKind)}
	listSiteLink := func(siteIndex int) []string { return []string{wan.FormatSiteResource(siteIndex, wan.AnyKind)} }
	listDepots := func(siteIndex int, kind string) (patterns []string) {
		for index := range t.depots[siteIndex] {
			patterns = append(patterns, wan.FormatHostResource(getDepotAddress(siteIndex, index), kind))
		}
		return patterns
	}
	rateLimit := fmt.Sprint("--bwlimit=", int64(t.getCappedRate()))
	return []limitCase{
		{"healthy pool", nil, 1, []string{"put", source, "/a", rateLimit}, "--bwlimit"},
		{"writer's link", clientLink, capFactor, []string{"put", source, "/b"}, "this host's link"},
		{"writer's site", listSiteLink(0), capFactor, []string{"put", source, "/c"}, "the link of site-01"},
		{"avoidable site at 1%", listSiteLink(2), 0.01, []string{"put", largeSource, "/d"}, "link"}, // the host's and the site's are equal
		{"required site", listSiteLink(3), capFactor, []string{"put", source, "/e", "--site=site-04"}, "the link of site-04"},
		{"depots' links", listDepots(4, wan.AnyKind), capFactor / 3, []string{"put", source, "/f", "--site=site-05"}, "the link of depot"},
		{"depots' disks", listDepots(diskSite, wan.HardDisk), capFactor / 3, []string{"put", source, "/g", "--site=site-06"}, "the disk of depot"},
		{
			"source disk", listDepots(diskSite, wan.HardDisk)[:1], capFactor,
			[]string{"put", slowSource, "/h", "--site=site-02", "--site=site-03", "--site=site-04"}, sourceDiskLimit,
		},
		{"reader's link", clientLink, capFactor, []string{"get", "/a", t.joinPath("first-copy")}, "this host's link"},
		{"reader's site", listSiteLink(0), capFactor, []string{"get", "/h", t.joinPath("second-copy")}, "the link of site-01"},
	}
}

func (t *trial) getCappedRate() float64 { return capFactor * t.network[0].getClientRate() }

func checkLimits(t *trial) error {
	source, slowSource := t.joinPath("source"), filepath.Join(t.depots[diskSite][0].DataDirectory(), "source")
	largeSource, fileSize := t.joinPath("large-source"), int64(t.getCappedRate()*runDuration.Seconds()/4)
	files := sampledata.PlanUniform(4, fileSize)
	observer, err := t.NewClient(t.Sites()[1])
	if err != nil {
		return err
	}
	defer observer.Close()
	err = errors.Join(sampledata.Generate(source, files, 1), sampledata.Generate(largeSource, sampledata.PlanUniform(4/capFactor, fileSize), 2))
	if err := errors.Join(err, sampledata.Generate(slowSource, files, 3), harddisk.EvictFiles(slowSource)); err != nil {
		return err
	}
	time.Sleep(5 * time.Second) // the depots learn their round trips
	for _, c := range t.listLimitCases(source, largeSource, slowSource) {
		if err := t.checkLimitCase(observer, c); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

func (t *trial) checkLimitCase(observer *client.Client, c limitCase) error {
	for _, pattern := range c.patterns {
		if err := t.ScaleResources(pattern, c.factor); err != nil {
			return err
		}
	}
	var result struct {
		LimitedBy string `json:"limited_by"`
	}
	step, err := t.measureUsage(func() error {
		stdout, err := t.runClient(host{}, append(c.arguments, "--verbose", "--json")...)
		return errors.Join(err, json.Unmarshal(stdout, &result))
	})
	history, historyErr := observer.GetRateHistory(t.ctx, step.elapsed)
	if err := errors.Join(err, historyErr, t.ScaleResources("*/*", 1)); err != nil {
		return err
	}
	busyTimes, falseCount := t.listBusyTimes(step), 0
	fmt.Printf("  %s, %.0f s: limited by %q\n", c.name, step.elapsed.Seconds(), result.LimitedBy)
	for _, limit := range history.Limits {
		fmt.Printf("    %s: named for %.0f s at %d B/s, busy for %.0f s\n", limit, limit.Duration.Seconds(), limit.Rate, busyTimes[limit.String()].Seconds())
		if busyTimes[limit.String()].Seconds() < minNamedShare*limit.Duration.Seconds() {
			falseCount++
		}
		delete(busyTimes, limit.String())
	}
	var missedCount, rightCount float64
	for name, busyTime := range busyTimes {
		if busyTime >= 3*time.Second && strings.HasPrefix(name, "the link of site") {
			fmt.Printf("    %s: not named, busy for %.0f s\n", name, busyTime.Seconds())
		}
		if busyTime.Seconds() >= minMissedShare*step.elapsed.Seconds() && c.expected != sourceDiskLimit { // no depot waits for that disk
			missedCount++
		}
	}
	if strings.Contains(result.LimitedBy, c.expected) {
		rightCount++
	}
	t.addFigure(c.name+": the client is right", rightCount)
	t.addFigure(c.name+": named falsely", float64(falseCount))
	t.addFigure(c.name+": missed", missedCount)
	time.Sleep(3 * time.Second) // separates the cases in the history
	return nil
}

// listBusyTimes returns the emulator's times, by the name that a [client.Limit] would have.
func (t *trial) listBusyTimes(step interval) map[string]time.Duration {
	times := map[string]time.Duration{}
	for siteIndex, site := range t.Sites() {
		for _, kind := range []string{wan.Uplink, wan.Downlink} {
			name := client.Limit{Resource: transferapi.ResourceSiteLink, Site: site}.String()
			times[name] = max(times[name], step.usage[wan.FormatSiteResource(siteIndex, kind)].BusyTime)
		}
		for index, member := range t.depots[siteIndex] {
			for kind, resource := range map[string]transferapi.Resource{
				wan.Uplink: transferapi.ResourceDepotLink, wan.Downlink: transferapi.ResourceDepotLink, wan.HardDisk: transferapi.ResourceDepotDisk,
			} {
				name := client.Limit{Resource: resource, Site: site, Depot: member.Name}.String()
				times[name] = max(times[name], step.usage[wan.FormatHostResource(getDepotAddress(siteIndex, index), kind)].BusyTime)
			}
		}
	}
	return times
}
