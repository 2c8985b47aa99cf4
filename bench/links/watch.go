//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
)

func init() {
	scenarios = append(scenarios, scenario{
		name: "watch", network: "-mbit 500", run: measureWatch,
		description: "500 Mbit/s; 16 outputs of 48 MiB appear at the link's rate, for a watch and for subscribers at two sites",
	}, scenario{
		name: "watch-depots", network: "-mbit 500", siteCount: firstReaderIndex + readerCount, run: measureWatch,
		description: "the same, with depots at the clients' sites",
	})
}

// measureWatch counts from the first output's rename, when the watch and the subscribers have delivered an empty output.
func measureWatch(t *trial) error {
	const outputCount, outputSize, subscriberCount = 16, 48 << 20, 2
	run, formatName := tree{name: "run"}, func(index int) string { return fmt.Sprint("/plt", index) }
	for index := range outputCount {
		if _, err := t.generateTree("unfinished"+formatName(index), sampledata.PlanUniform(8, outputSize/8)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(t.joinPath(run.name+formatName(outputCount)), 0o755); err != nil {
		return err
	}
	ctx, stopCommands := context.WithCancel(t.ctx)
	commands, ctx := errgroup.WithContext(ctx)
	defer commands.Wait() //nolint:errcheck // waitForOutput returns the error of a command that ends too early
	defer stopCommands()
	startCommand := func(siteIndex int, arguments ...string) {
		background := *t
		background.ctx = ctx
		commands.Go(func() error {
			_, _, err := background.runClient(siteIndex, arguments...)
			return errors.Join(err, fmt.Errorf("%s has ended", arguments[0]))
		})
	}
	waitForOutput := func(outputIndex int) error {
		for index := 0; index < subscriberCount; {
			if _, err := os.Stat(t.getDownloadPath(run, index) + formatName(outputIndex)); err == nil {
				index++
			} else if wait.Sleep(ctx, 10*time.Millisecond) != nil {
				return context.Cause(ctx)
			}
		}
		return nil
	}
	startCommand(writerIndex, "put", t.joinPath(run.name), "/"+run.name, "--watch", "--output", "rename:plt#")
	for index := range subscriberCount {
		startCommand(firstReaderIndex+index, "subscribe", "/"+run.name, t.getDownloadPath(run, index))
	}
	err := waitForOutput(outputCount)
	startedAt, period := time.Now(), time.Duration(outputSize/t.roofline.put*float64(time.Second))
	for index := 0; index < outputCount && err == nil; index++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * period)))
		err = os.Rename(t.joinPath("unfinished"+formatName(index)), t.joinPath(run.name+formatName(index)))
	}
	for index := 0; index < outputCount && err == nil; index++ {
		err = waitForOutput(index)
	}
	if err != nil {
		return err
	}
	t.addTransfer("delivery", outputCount*outputSize, time.Since(startedAt), t.roofline.put)
	for index := range subscriberCount {
		for outputIndex := range outputCount {
			name := formatName(outputIndex)
			err = errors.Join(err, sampledata.CompareContents(t.joinPath(run.name+name), t.getDownloadPath(run, index)+name))
		}
	}
	return err
}
