package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/rangeread"
	"github.com/suvela/depotfs/internal/sampledata"
)

const rangeFileCount = 16

func (b *benchmark) measureRangeReads(ctx context.Context) error {
	files := sampledata.PlanUniform(rangeFileCount, int64(b.size)/rangeFileCount)
	if err := b.saveNewData(ctx, files); err != nil {
		return err
	}
	reader, err := b.cluster.NewClient(b.getReaderSite())
	if err != nil {
		return err
	}
	defer reader.Close()
	load := rangeread.Load{RemoteRoot: remoteRoot, LocalRoot: b.getPath("source"), Files: files, ReaderCount: 100, ReadsPerReader: 50}
	runPhase := func(name string) error {
		latencies, err := load.Run(ctx, reader)
		if err != nil {
			return err
		}
		getPercentile := func(percent float64) time.Duration {
			return measure.Percentile(latencies, percent).Round(time.Millisecond)
		}
		fmt.Printf("%-12s p50 %-6v p99 %-6v max %v\n", name, getPercentile(50), getPercentile(99), getPercentile(100))
		return nil
	}
	// The writer's site holds the most replicas.
	paused := b.cluster.NodesAt(b.getWriterSite())
	return errors.Join(runPhase("cold"), runPhase("warm"), b.cluster.Pause(paused...), runPhase("site paused"), b.cluster.Resume(paused...))
}
