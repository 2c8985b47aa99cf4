package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

func (b *benchmark) runLargeFile(ctx context.Context) error {
	return b.timeCommands(ctx, 1, b.count*exnode.MinExtentSize)
}

func (b *benchmark) runLargeDirectory(ctx context.Context) error {
	return b.timeCommands(ctx, b.count, exnode.MinExtentSize)
}

// generateFiles creates a directory of random files named by their index.
func (b *benchmark) generateFiles(fileCount, fileSize int) (string, error) {
	directory, data := filepath.Join(b.scratch, "source"), make([]byte, fileSize)
	err := os.Mkdir(directory, 0o755)
	for index := 0; index < fileCount && err == nil; index++ {
		rand.Read(data)
		err = os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), data, 0o644)
	}
	return directory, err
}

// timeCommands runs every command on one tree, while another user works on small files.
func (b *benchmark) timeCommands(ctx context.Context, fileCount, fileSize int) error {
	source, err := b.generateFiles(fileCount, fileSize)
	if err != nil {
		return err
	}
	destination := filepath.Join(b.scratch, "destination")
	steps := []step{newIdleStep(ctx)}
	for _, arguments := range [][]string{
		{"put", "--extent-size", fmt.Sprint(exnode.MinExtentSize), source, "/large"},
		{"ls", "-l", "/large"},
		{"du", "/large"},
		{"stat", "-r", "/large"},
		{"cat", "--offset", fmt.Sprint(fileSize - exnode.MinExtentSize), "/large/0"},
		{"get", "/large", destination},
		{"export", "/large", filepath.Join(b.scratch, "exnode")},
		{"refresh", "/large"},
		{"verify", "/large"},
		{"augment", "/large"},
		{"trim", "/large"},
		{"chmod", "-R", "g+w", "/large"},
		{"mv", "/large", "/moved"},
		{"rm", "-r", "/moved"},
		{"trash", "restore", "/moved"},
		{"rm", "-r", "--purge", "/moved"},
	} {
		steps = append(steps, step{arguments[0], b.newCommand(ctx, arguments...).Run})
	}
	steps = append(steps, step{"space returned", func() error { return b.waitUntilFreed(ctx) }})
	if err := b.timeSteps(ctx, append(steps, step{"ls of the parent", b.newCommand(ctx, "ls", "/").Run})...); err != nil {
		return err
	}
	return sampledata.Compare(source, destination)
}

// waitUntilFreed waits until the depots hold only what the other user has recently saved.
func (b *benchmark) waitUntilFreed(ctx context.Context) error {
	const otherUserAllocations = 5000
	for ; ; time.Sleep(100 * time.Millisecond) {
		if _, err := b.client.EmptyTrash(ctx, "/"); err != nil { // what the other user has overwritten
			return err
		}
		depots, err := b.client.ListDepots(ctx)
		var allocationCount int64
		for _, depot := range depots {
			allocationCount += depot.Allocations
		}
		if err != nil || allocationCount < otherUserAllocations {
			return err
		}
	}
}
