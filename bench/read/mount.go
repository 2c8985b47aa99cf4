package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const mountTimeout = 10 * time.Second

func (b *benchmark) measureMount(ctx context.Context) error {
	if err := b.saveNewData(ctx, []sampledata.File{{Path: "chk", Size: int64(b.size)}}); err != nil {
		return err
	}
	source, output, mountPoint := b.getPath("source"), b.getPath("output"), b.getPath("mount")
	defer os.RemoveAll(output)
	stopMount, err := b.startMount(mountPoint, "chk")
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

// startMount mounts remoteRoot, and returns once the file expectedName is visible in mountPoint.
func (b *benchmark) startMount(mountPoint, expectedName string) (stopMount func(), _ error) {
	mount := b.buildCommand("mount", remoteRoot, mountPoint, "--name-cache", b.nameCacheTime.String())
	var mountLog bytes.Buffer
	mount.Stderr = &mountLog
	if err := errors.Join(os.MkdirAll(mountPoint, 0o700), mount.Start()); err != nil {
		return nil, err
	}
	stopMount = func() { _, _ = mount.Process.Signal(os.Interrupt), mount.Wait() }
	if err := waitForFile(mountPoint + "/" + expectedName); err != nil {
		stopMount() // completes mountLog
		return nil, fmt.Errorf("%w: %s", err, &mountLog)
	}
	return stopMount, nil
}

func waitForFile(path string) error {
	for startedAt := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(path); err == nil || time.Since(startedAt) > mountTimeout {
			return err
		}
	}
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
