package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/suvela/depotfs/internal/base/sampledata"
)

const (
	replicaCount   = 3
	outputSize     = 256 << 20
	smallFileCount = 50
	smallFileSize  = 16 << 10
)

// run is a tree of random files, which every machine can generate.
type run struct {
	path string // remote
	size int64  // of the large files
}

// planRun must be called in the same order on every machine.
func (t *trial) planRun(unscaledSize float64) run {
	t.runNumber++
	return run{path: fmt.Sprintf("/runs/%d-%d", t.seed, t.runNumber), size: int64(unscaledSize * *scale)}
}

// generateFiles yields the name and the content of each file.
func (r run) generateFiles(yield func(string, []byte) bool) {
	sizes := slices.Repeat([]int64{smallFileSize}, smallFileCount)
	for remaining := r.size; remaining > 0; remaining -= outputSize {
		sizes = append(sizes, min(remaining, outputSize))
	}
	for index, size := range sizes {
		name := fmt.Sprintf("output-%04d", index)
		if !yield(name, sampledata.GenerateBytes(r.path+name, int(size))) {
			return
		}
	}
}

// prepareSave writes the run's files, and returns the task that saves them.
func (t *trial) prepareSave(saved run) (task, error) {
	directory, err := os.MkdirTemp(t.clientDirectory, "source-")
	if err != nil {
		return task{}, err
	}
	for name, content := range saved.generateFiles {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o644); err != nil {
			return task{}, err
		}
	}
	remoteCopies := int64(replicaCount - min(t.sites[t.index].Depots, 1))
	return task{
		Name: "put", SentBytes: saved.size, CrossingBytes: remoteCopies * saved.size,
		execute: t.bindCommand("put", directory, saved.path),
		verify:  func() error { return os.RemoveAll(directory) },
	}, os.Chmod(directory, 0o755)
}

// prepareDownload returns the task that downloads a run, of which remoteBytes must enter this site for it.
func (t *trial) prepareDownload(expected run, remoteBytes int64, flags ...string) (task, error) {
	directory, err := os.MkdirTemp(t.clientDirectory, "download-")
	return task{
		Name: "get", ReceivedBytes: remoteBytes, CrossingBytes: remoteBytes,
		execute: t.bindCommand(append([]string{"get", expected.path, directory}, flags...)...),
		verify: func() error {
			defer os.RemoveAll(directory)
			for name, content := range expected.generateFiles {
				actual, err := os.ReadFile(filepath.Join(directory, name))
				if err != nil {
					return err
				}
				if !bytes.Equal(content, actual) {
					return fmt.Errorf("%s/%s was downloaded with wrong bytes", expected.path, name)
				}
			}
			return nil
		},
	}, err
}

func (t *trial) bindCommand(arguments ...string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := t.runCommand(ctx, "user", append(arguments, "--quiet")...)
		return err
	}
}

// countRemoteBytes returns the bytes of a saved run that have no replica at this site.
func (t *trial) countRemoteBytes(ctx context.Context, saved run) (remoteBytes int64, err error) {
	type replica struct{ Site string }
	type entry struct {
		Extents []struct {
			Length   int64
			Replicas []replica
		}
	}
	entries, err := queryRows[entry](ctx, t, "stat", "-r", saved.path)
	for _, file := range entries {
		for _, extent := range file.Extents {
			if !slices.Contains(extent.Replicas, replica{getSiteName(t.index)}) {
				remoteBytes += extent.Length
			}
		}
	}
	return remoteBytes, err
}
