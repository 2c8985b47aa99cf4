package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

func (b *benchmark) measureMount(ctx context.Context) error {
	if err := b.saveNewData(ctx, []sampledata.File{{Path: "chk", Size: int64(b.size)}}); err != nil {
		return err
	}
	source, output, mountPoint := b.getPath("source"), b.getPath("output"), b.getPath("mount")
	defer os.RemoveAll(output)
	stopMount, err := testbed.StartMount(b.buildCommand("mount", remoteRoot, mountPoint), mountPoint)
	if err != nil {
		return err
	}
	defer stopMount()

	getRate, getErr := b.measureRate(b.buildCommand("get", remoteRoot, output))
	mountRate, mountErr := b.measureRate(exec.Command("dd", "if="+mountPoint+"/chk", "of=/dev/null", "bs=1M"))
	if err := errors.Join(getErr, mountErr, sampledata.Compare(source, output), sampledata.Compare(source, mountPoint)); err != nil {
		return err
	}
	fmt.Printf("get %.0f MB/s, mount %.0f MB/s, ratio %.2f\n", getRate, mountRate, mountRate/getRate)
	return nil
}

func (b *benchmark) buildCommand(arguments ...string) *exec.Cmd {
	return exec.Command(cmp.Or(b.readerBinary, b.cluster.Binary()), append([]string{"--config", b.cluster.ClientConfigPath(b.getReaderSite())}, arguments...)...)
}

func (b *benchmark) measureRate(command *exec.Cmd) (megabytesPerSecond float64, err error) {
	if err := measure.WarmMemory(2 * int64(b.size)); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return float64(b.size) / 1e6 / time.Since(startedAt).Seconds(), nil
}
