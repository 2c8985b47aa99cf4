package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// settleTime lets a watch finish the directories of what it has just saved.
	settleTime = 10 * time.Second
	// newFilesPerRun are timed after each idle period.
	newFilesPerRun = 3
)

func formatDirectoryName(index int) string { return fmt.Sprintf("/%03d/%03d", index/100, index%100) }

// createIdleFiles creates empty files, since a scan does not look at content.
func (b *benchmark) createIdleFiles(r *run) error {
	var group errgroup.Group
	group.SetLimit(8)
	for directoryIndex := range b.idleDirectoryCount {
		group.Go(func() error {
			directory := r.source + formatDirectoryName(directoryIndex)
			err := os.MkdirAll(directory, 0o755)
			for index := directoryIndex; index < b.idleFileCount && err == nil; index += b.idleDirectoryCount {
				err = os.WriteFile(fmt.Sprintf("%s/particles_%07d", directory, index), nil, 0o644)
			}
			return err
		})
	}
	return group.Wait()
}

func (b *benchmark) measureIdleWatch(ctx context.Context) error {
	r, err := b.newRun(ctx, "idle")
	if err != nil {
		return err
	}
	defer r.close()
	reader, err := b.cluster.NewClient(b.cluster.Sites()[0])
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := b.createIdleFiles(r); err != nil {
		return err
	}
	startedAt := time.Now()
	pid, err := b.startWatch(r, b.idleFlags...)
	if err != nil {
		return err
	}
	err = r.waitUntil(time.Second, func() bool {
		root, err := reader.Stat(r.ctx, r.remotePath)
		return err == nil && root.Tree.Files == int64(b.idleFileCount)
	})
	b.report.AddValue("saving all files, s", time.Since(startedAt).Seconds())
	for index := 0; index < b.runCount && err == nil; index++ {
		err = errors.Join(wait.Sleep(r.ctx, settleTime), b.measureIdlePeriod(r, pid), b.timeNewFiles(r, reader))
	}
	if err != nil {
		return err
	}
	lag, err := r.end()
	b.report.AddValue("end of the run to the watch's exit, s", lag.Seconds())
	return err
}

func (b *benchmark) measureIdlePeriod(r *run, pid int) error {
	before, beforeErr := measure.SumCPUTime([]int{pid})
	sleepErr := wait.Sleep(r.ctx, b.idleTime)
	after, afterErr := measure.SumCPUTime([]int{pid})
	process, processErr := procfs.NewProc(pid)
	if err := errors.Join(sleepErr, beforeErr, afterErr, processErr); err != nil {
		return err
	}
	peakBytes, err := measure.ReadPeakMemory(process)
	b.report.AddValue("idle, % of a core", 100*(after-before).Seconds()/b.idleTime.Seconds())
	b.report.AddValue("peak memory, MB", float64(peakBytes)/1e6)
	return err
}

// timeNewFiles is the worst case for a scan: a file appears in a directory that has not changed lately.
func (b *benchmark) timeNewFiles(r *run, reader *client.Client) error {
	for range newFilesPerRun {
		name := fmt.Sprintf("%s/new_%d", formatDirectoryName(rand.N(b.idleDirectoryCount)), rand.Uint64())
		if err := os.WriteFile(r.source+name, []byte(name), 0o644); err != nil {
			return err
		}
		closedAt := time.Now()
		if err := r.waitUntil(pollInterval, func() bool {
			_, err := reader.Stat(r.ctx, r.remotePath+name)
			return err == nil
		}); err != nil {
			return err
		}
		b.report.AddValue("close to saved, beyond min-age, s", (time.Since(closedAt) - b.minAge).Seconds())
	}
	return nil
}
