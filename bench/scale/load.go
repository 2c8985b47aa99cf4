package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

const (
	loadRoot     = "/load"
	replicaCount = 3
	// The uploads come from all sites.
	treeCount         = 1000
	concurrentUploads = 6
)

// loadFiles saves one local tree treeCount times, through the ordinary upload path.
func (s scenario) loadFiles(ctx context.Context, cluster *testbed.Target, sourceDirectory string) error {
	extentCount := (s.allocationCount/treeCount + replicaCount - 1) / replicaCount
	if err := writeTree(sourceDirectory, max(1, s.fileCount/treeCount), extentCount); err != nil {
		return err
	}
	startedAt := time.Now()
	var savedFiles, savedTrees atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentUploads)
	for index := range treeCount {
		group.Go(func() error {
			uploader, err := cluster.NewClient(index)
			if err != nil {
				return err
			}
			defer uploader.Close()
			result, err := uploader.Put(ctx, sourceDirectory, fmt.Sprintf("%s/run-%04d", loadRoot, index), client.PutOptions{ExtentSize: exnode.MinExtentSize})
			if err != nil {
				return fmt.Errorf("save tree %d: %w", index, err)
			}
			fileCount := savedFiles.Add(result.Files)
			if trees := savedTrees.Add(1); trees%(treeCount/5) == 0 {
				log.Printf("saved %d files with %d allocations in %.0f s", fileCount, trees*int64(extentCount)*replicaCount, time.Since(startedAt).Seconds())
			}
			return nil
		})
	}
	return group.Wait()
}

// writeTree divides extentCount extents of random bytes evenly among fileCount files.
func writeTree(directory string, fileCount, extentCount int) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	for index := range fileCount {
		content := make([]byte, (extentCount+index)/fileCount*exnode.MinExtentSize)
		rand.Read(content)
		if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf("output-%06d.dat", index)), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
