package main

import (
	"context"
	"fmt"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	growthSteps    = 5
	putsPerStep    = 20
	sampleDuration = 3 * time.Second
)

// runGrowth saves files of two extents, and measures one user's requests as the catalog grows.
func (b *benchmark) runGrowth(ctx context.Context) error {
	source, err := b.generateFiles(b.count/growthSteps/putsPerStep, 2*exnode.MinExtentSize)
	if err != nil {
		return err
	}
	fmt.Println("| Files | Allocations | Files saved per second | put p50, ms | stat p50, ms | ls p50, ms | Peak manager MiB |\n|---|---|---|---|---|---|---|")
	if err := b.reportGrowth(ctx, 0); err != nil {
		return err
	}
	for step := range growthSteps {
		start := time.Now()
		for index := range putsPerStep {
			if err := b.newCommand(ctx, "put", smallestExtentsFlag, source, fmt.Sprintf("/runs/%d/%d", index, step)).Run(); err != nil {
				return err
			}
		}
		if err := b.reportGrowth(ctx, float64(b.count/growthSteps)/time.Since(start).Seconds()); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) reportGrowth(ctx context.Context, filesPerSecond float64) error {
	status, err := b.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	user, err := measureUsers(ctx, []*client.Client{b.client}, func() error {
		time.Sleep(sampleDuration)
		return nil
	})
	if err != nil {
		return err
	}
	peakMiB, err := b.readPeakManagerMiB()
	fmt.Printf("| %d | %d | %.0f | %.2f | %.2f | %.2f | %d |\n", status.Files, status.Allocations, filesPerSecond,
		user.getPercentile(50, "put"), user.getPercentile(50, "stat"), user.getPercentile(50, "ls"), peakMiB)
	return err
}
