package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

func formatOutputName(index int) string { return fmt.Sprintf("/plt%04d/data", index) }

func (b *benchmark) generateOutput(r *run, index int) []byte {
	return sampledata.GenerateBytes(r.source+formatOutputName(index), int(b.outputSize))
}

func (b *benchmark) measureDelivery(ctx context.Context, name string) error {
	r, err := b.newRun(ctx, name)
	if err != nil {
		return err
	}
	defer r.close()
	flags := []string{"--output", "rename:plt#"}
	if b.scratchLimit > 0 {
		flags = append(flags, "--remove-source", "--keep-last", "0")
	}
	if err := b.startWatchAndFollower(r, flags); err != nil {
		return err
	}
	startedAt := time.Now()
	for index := range b.outputCount {
		if err := b.writeOutput(r, index); err != nil {
			return err
		}
	}
	lag, err := r.end()
	if err != nil {
		return err
	}
	b.report.AddValue("end of the run to follower's exit, s", lag.Seconds())
	if b.scratchLimit > 0 {
		b.report.AddValue("delivered, MB/s", float64(b.outputSize)*float64(b.outputCount)/1e6/time.Since(startedAt).Seconds())
		b.report.AddValue("left in scratch, bytes", float64(sumFileSizes(r.source)))
	}
	for index := range b.outputCount {
		if content, err := os.ReadFile(r.destination + formatOutputName(index)); err != nil || !bytes.Equal(content, b.generateOutput(r, index)) {
			return errors.Join(fmt.Errorf("the follower's %s differs from its source", formatOutputName(index)), err)
		}
	}
	if _, err := b.startCommand(r, 0, "rm", "-r", "--purge", r.remotePath); err != nil {
		return err
	}
	r.processes.Wait()
	return context.Cause(r.ctx)
}

// startWatchAndFollower returns once the follower has a first, empty file.
func (b *benchmark) startWatchAndFollower(r *run, flags []string) error {
	reader, err := b.cluster.NewClient(b.cluster.Sites()[siteCount-1])
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = b.startWatch(r, flags...)
	err = errors.Join(err, os.WriteFile(r.source+"/parameters", nil, 0o644))
	if err == nil {
		err = r.waitUntil(pollInterval, func() bool {
			_, err := reader.Stat(r.ctx, r.remotePath)
			return err == nil
		})
	}
	if err == nil {
		_, err = b.startCommand(r, siteCount-1, "get", "--follow", r.remotePath, r.destination)
	}
	if err != nil {
		return err
	}
	return r.waitForFollower("/parameters")
}

func (r *run) waitForFollower(name string) error {
	return r.waitUntil(pollInterval, func() bool {
		_, err := os.Stat(r.destination + name)
		return err == nil
	})
}

// writeOutput waits for scratch space if that is limited, and otherwise until the follower has the output.
func (b *benchmark) writeOutput(r *run, index int) error {
	content, directory := b.generateOutput(r, index), filepath.Dir(r.source+formatOutputName(index))
	if b.scratchLimit == 0 {
		time.Sleep(rand.N(time.Second)) // so that the rename falls anywhere between two scans
	} else if err := r.waitUntil(pollInterval, func() bool { return sumFileSizes(r.source)+int64(b.outputSize) <= int64(b.scratchLimit) }); err != nil {
		return err
	}
	temporary := directory + ".temp"
	err := errors.Join(os.Mkdir(temporary, 0o755), os.WriteFile(temporary+"/data", content, 0o644), os.Rename(temporary, directory))
	if err != nil || b.scratchLimit > 0 {
		return err
	}
	renamedAt := time.Now()
	err = r.waitForFollower(formatOutputName(index))
	b.report.AddValue("rename to follower, s", time.Since(renamedAt).Seconds())
	return err
}

func sumFileSizes(directory string) (byteCount int64) {
	// The watch removes entries during the walk, so errors are expected.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
