//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/wan"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	realDiskRate                     = 200e6
	diskWriterCount, diskReaderCount = 8, 30
	// probeInterval separates the small reads, and the renewals. Their seeks take 2% of the disk's time.
	probeInterval = 3 * time.Second
	// A paused disk works for runningTime after each pauseTime.
	runningTime, pauseTime = time.Second, 7 * time.Second
	pausedSpeed            = float64(runningTime) / float64(runningTime+pauseTime)
)

var diskClient, diskResource = host{}, wan.FormatHostResource(getDepotAddress(0, 0), wan.HardDisk)

// buildOneDiskNetwork leaves -scale to setDiskSpeed, which also slows the seeks.
func buildOneDiskNetwork() network {
	n := slices.Repeat(network{{megabits: 100, roundTrip: 20 * time.Millisecond}}, 5).withManagers(0)
	n[0].clientCount, n[0].depots = 1, []depot{{diskRate: realDiskRate, capacity: defaultCapacity}}
	return n
}

func init() {
	addScenario := func(name, description string, work diskWork) {
		scenarios[name] = scenario{description, buildOneDiskNetwork, func(t *trial) error { return t.measureOneDisk(work) }}
	}
	both := func(speed float64, fault diskFault) diskWork {
		return diskWork{writerCount: diskWriterCount, readerCount: diskReaderCount, speed: speed, fault: fault}
	}
	addScenario("disk", "8 writers and 30 readers on one hard disk, beside small reads and renewals", both(1, nil))
	addScenario("disk-writers", "only the writers", diskWork{writerCount: diskWriterCount, speed: 1})
	addScenario("disk-readers", "only the readers", diskWork{readerCount: diskReaderCount, speed: 1})
	addScenario("disk-slow", "both, on a disk that falls to 2% just after the start", both(slowFactor, (*trial).slowDownDisk))
	addScenario("disk-paused", "both, on a disk that stops for 7 s of every 8", both(pausedSpeed, (*trial).pauseDisk))
}

// diskFault changes the disk's speed until ctx ends.
type diskFault func(t *trial, ctx context.Context) error

type diskWork struct {
	writerCount, readerCount int
	speed                    float64 // the mean factor that fault causes
	fault                    diskFault
}

func (t *trial) setDiskSpeed(factor float64) error {
	return t.ScaleResources(diskResource, factor**rateScale)
}

func (t *trial) slowDownDisk(context.Context) error {
	time.Sleep(time.Second / 4)
	return t.setDiskSpeed(slowFactor)
}

func (t *trial) pauseDisk(ctx context.Context) error {
	for wait.Sleep(ctx, runningTime) == nil {
		if err := t.setDiskSpeed(0); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, pauseTime)
		if err := t.setDiskSpeed(1); err != nil {
			return err
		}
	}
	return nil
}

// generateParts returns a run with a part of partSize bytes for each of count commands, in files of up to -file-size.
func (t *trial) generateParts(name string, count int, partSize int64) (run, error) {
	fileCount := (partSize + int64(maxFileSize) - 1) / int64(maxFileSize)
	files := sampledata.PlanUniform(int(fileCount), partSize/fileCount)
	r := run{name, count, int64(count) * sampledata.SumSizes(files)}
	return r, runParts(r, func(index int) error {
		return sampledata.Generate(t.joinPath(r.getPartName(index)), files, rand.Uint64())
	})
}

func (t *trial) putToDisk(name string) error {
	_, err := t.runClient(diskClient, "-q", "put", t.joinPath(name), "/"+name, "--replicas", "1", "--extent-size", "16MiB")
	return err
}

func (t *trial) getFromDisk(name, destination string) error {
	_, err := t.runClient(diskClient, "-q", "get", "/"+name, t.joinPath(destination))
	return err
}

// measureOneDisk gives a writer twice the bytes of a reader.
func (t *trial) measureOneDisk(work diskWork) error {
	rate := realDiskRate * *rateScale * work.speed
	partSize := int64(rate*runDuration.Seconds()) / int64(2*work.writerCount+work.readerCount)
	written, writtenErr := t.generateParts("written", work.writerCount, 2*partSize)
	read, readErr := t.generateParts("read", work.readerCount, partSize)
	smallFiles := sampledata.PlanUniform(200, 16<<10)
	smallErr := sampledata.Generate(t.joinPath("small"), smallFiles, rand.Uint64())
	err := errors.Join(writtenErr, readErr, smallErr, t.runUnmeasured(func() error {
		// A depot lays out its files as for a hard disk only while it measures one.
		return errors.Join(t.setDiskSpeed(2 / *rateScale), t.putToDisk("small"),
			runParts(read, func(index int) error { return t.putToDisk(read.getPartName(index)) }))
	}), t.setDiskSpeed(1))
	if err != nil {
		return err
	}
	interval := time.Duration(realDiskRate / rate * float64(probeInterval))
	ctx, stop := context.WithCancel(t.ctx)
	defer stop()
	var others errgroup.Group
	if work.fault != nil {
		others.Go(func() error { return work.fault(t, ctx) })
	}
	others.Go(func() error {
		return t.repeatCommand(ctx, "small read", interval, len(smallFiles), func(index int) error {
			_, err := t.readFile(diskClient, "small/"+smallFiles[index*37%len(smallFiles)].Path) // beyond the read-ahead of the last
			return err
		})
	})
	others.Go(func() error {
		return t.repeatCommand(ctx, "renewal", interval, len(smallFiles), func(int) error {
			_, err := t.runClient(diskClient, "refresh", "/small/"+smallFiles[0].Path)
			return err
		})
	})
	step, err := t.measureStep(func() error {
		var writers errgroup.Group
		writers.Go(func() error {
			return runParts(written, func(index int) error { return t.putToDisk(written.getPartName(index)) })
		})
		return errors.Join(runParts(read, func(index int) error {
			return t.getFromDisk(read.getPartName(index), fmt.Sprint("copies/", index))
		}), writers.Wait())
	})
	stop()
	probeErr := others.Wait()
	if err != nil {
		return errors.Join(err, probeErr)
	}
	t.addTime("all commands", step.elapsed, computeTransferTime(written.size+read.size, rate))
	t.addFigure("seeks per GB", float64(step.sumDisks().SeekCount)/float64(written.size+read.size)*1e9)
	t.addFigure("disk busy, %", 100*step.usage[diskResource].BusyTime.Seconds()/step.elapsed.Seconds())
	if work.readerCount > 0 {
		err = errors.Join(sampledata.CompareContents(t.joinPath(read.name), t.joinPath("copies")), os.RemoveAll(t.joinPath("copies")))
	}
	if work.writerCount > 0 {
		err = errors.Join(err, t.runUnmeasured(func() error { return t.getFromDisk(written.name, "copies") }),
			sampledata.CompareContents(t.joinPath(written.name), t.joinPath("copies")))
	}
	return errors.Join(err, probeErr)
}

// repeatCommand runs a command up to maxCount times, with a mean pause of interval, until ctx ends. It records their durations.
func (t *trial) repeatCommand(ctx context.Context, name string, interval time.Duration, maxCount int, command func(int) error) error {
	var seconds []float64
	for len(seconds) < maxCount && wait.Sleep(ctx, rand.N(2*interval)) == nil {
		startedAt := time.Now()
		if err := command(len(seconds)); err != nil {
			return err
		}
		seconds = append(seconds, time.Since(startedAt).Seconds())
	}
	if len(seconds) > 0 {
		t.addFigure(name+", median s", statistics.Percentile(seconds, 50))
		t.addFigure(name+", slowest s", slices.Max(seconds))
	}
	return nil
}
