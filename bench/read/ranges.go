package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/suvela/depotfs/bench/internal/rangeread"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/statistics"
)

const rangeFileCount = 16

func (b *benchmark) measureRangeReads(ctx context.Context) error {
	files := b.planRangeFiles()
	if err := b.saveNewData(ctx, files); err != nil {
		return err
	}
	reader, err := b.cluster.NewClient(b.getReaderSite())
	if err != nil {
		return err
	}
	defer reader.Close()
	runPhase := func(name string) error { return b.printLatencies(ctx, name, reader, remoteRoot, files) }
	// The writer's site holds the most replicas.
	paused := b.cluster.NodesAt(b.getWriterSite())
	return errors.Join(runPhase("cold"), runPhase("warm"), b.cluster.Pause(paused...), runPhase("site paused"), b.cluster.Resume(paused...))
}

// measureExistingCluster labels each run with its start time, to match it with faults injected from outside.
func (b *benchmark) measureExistingCluster(ctx context.Context) error {
	config, err := client.LoadConfig(b.configPath)
	if err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	files, seed := b.planRangeFiles(), rand.Uint64()
	if err := sampledata.Generate(b.getPath("source"), files, seed); err != nil {
		return err
	}
	root := fmt.Sprint("/bench-read-", seed)
	_, err = c.Put(ctx, b.getPath("source"), root, client.PutOptions{})
	for runIndex := 0; runIndex < b.runCount && err == nil; runIndex++ {
		err = b.printLatencies(ctx, time.Now().Format(time.TimeOnly), c, root, files)
	}
	_, removeErr := c.Remove(context.WithoutCancel(ctx), root, client.RemoveOptions{Recursive: true})
	return errors.Join(err, removeErr)
}

func (b *benchmark) planRangeFiles() []sampledata.File {
	return sampledata.PlanUniform(rangeFileCount, int64(b.size)/rangeFileCount)
}

func (b *benchmark) printLatencies(ctx context.Context, label string, reader *client.Client, root string, files []sampledata.File) error {
	load := rangeread.Load{RemoteRoot: root, LocalRoot: b.getPath("source"), Files: files, ReaderCount: 100, ReadsPerReader: 50}
	latencies, err := load.Run(ctx, reader)
	if err != nil {
		return err
	}
	getPercentile := func(percent float64) time.Duration {
		return statistics.Percentile(latencies, percent).Round(time.Millisecond)
	}
	fmt.Printf("%-12s p50 %-6v p99 %-6v max %v\n", label, getPercentile(50), getPercentile(99), getPercentile(100))
	return nil
}
