//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/wait"
)

const usageInterval = 2 * time.Second

// interval has the usage of every resource between two times.
type interval struct {
	elapsed time.Duration
	usage   map[string]wan.Usage
}

// measureStep times a step. With -v it prints the usage as the step runs.
func (t *trial) measureStep(step func() error) (interval, error) {
	ctx, stopPrinting := context.WithCancel(t.ctx)
	var printer errgroup.Group
	if *isVerbose {
		printer.Go(func() error { return t.printUsage(ctx) })
	}
	result, err := t.measureUsage(step)
	stopPrinting()
	return result, errors.Join(err, printer.Wait())
}

func (t *trial) measureUsage(step func() error) (interval, error) {
	before, beforeErr := t.ReadUsage()
	startedAt := time.Now()
	err := step()
	elapsed := time.Since(startedAt)
	usage, afterErr := t.ReadUsage()
	for name, after := range usage {
		usage[name] = wan.Usage{
			Bytes: after.Bytes - before[name].Bytes, BusyTime: after.BusyTime - before[name].BusyTime,
			WrittenBytes: after.WrittenBytes - before[name].WrittenBytes, SeekCount: after.SeekCount - before[name].SeekCount,
		}
	}
	return interval{elapsed, usage}, errors.Join(err, beforeErr, afterErr)
}

// printUsage prints the percentage of time for which each site's uplink and downlink were busy. In brackets it adds one digit for each
// depot, the tenths for the busiest of its disk and its links, and after them those of each client.
func (t *trial) printUsage(ctx context.Context) error {
	for startedAt := time.Now(); ctx.Err() == nil; {
		last, err := t.measureUsage(func() error {
			_ = wait.Sleep(ctx, usageInterval) // the last interval is shorter
			return nil
		})
		if err != nil {
			return err
		}
		getPercent := func(name string) int { return min(99, int(100*last.usage[name].BusyTime/last.elapsed)) }
		var line strings.Builder
		printHosts := func(siteIndex, firstNumber, count int) {
			for index := range count {
				var percent int
				for _, kind := range []string{wan.Uplink, wan.Downlink, wan.HardDisk} {
					percent = max(percent, getPercent(wan.FormatHostResource(getAddress(siteIndex, firstNumber+index), kind)))
				}
				fmt.Fprint(&line, percent/10)
			}
		}
		for index, s := range t.network {
			fmt.Fprintf(&line, "  %2d/%2d [", getPercent(wan.FormatSiteResource(index, wan.Uplink)), getPercent(wan.FormatSiteResource(index, wan.Downlink)))
			printHosts(index, firstDepotNumber, len(s.depots))
			line.WriteString("]")
			printHosts(index, firstClientNumber, s.clientCount)
		}
		fmt.Printf("%4.0f s%s\n", time.Since(startedAt).Seconds(), &line)
	}
	return nil
}

// sumDisks adds up the usage of all disks.
func (i interval) sumDisks() (sum wan.Usage) {
	for name, usage := range i.usage {
		if strings.HasSuffix(name, "/"+wan.HardDisk) {
			sum.Bytes, sum.WrittenBytes, sum.SeekCount = sum.Bytes+usage.Bytes, sum.WrittenBytes+usage.WrittenBytes, sum.SeekCount+usage.SeekCount
		}
	}
	return sum
}

// sumSentPayload returns the bytes that the first hostCount clients of a site have sent, without headers.
func (i interval) sumSentPayload(siteIndex, hostCount int) (byteCount float64) {
	for index := range hostCount {
		byteCount += float64(i.usage[wan.FormatHostResource(host{siteIndex, index}.getAddress(), wan.Uplink)].Bytes)
	}
	return byteCount * payloadPerMegabit / (1e6 / 8)
}
