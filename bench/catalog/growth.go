package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

// The scenarios of this file show how a cost grows with the size of the seeded catalog.

const (
	ingestClientCount = 4
	// userPause keeps the users of a scenario from being its main load.
	userPause = 10 * time.Millisecond
)

func waitUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if hasEnded, err := isDone(); hasEnded || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// waitForManagers waits as an operator does: until "manager list" shows every manager as a ready voter.
func (b *benchmark) waitForManagers(ctx context.Context) error {
	return waitUntil(ctx, func() (bool, error) {
		group, err := b.client.GetManagerGroup(ctx)
		hasStandby := slices.ContainsFunc(group.Managers, func(status client.ManagerStatus) bool { return status.Role == client.RoleStandby })
		return err == nil && !hasStandby && group.CountReady() == len(b.cluster.Managers()), nil
	})
}

// startManagers starts nodes, and waits until every manager is ready.
func (b *benchmark) startManagers(ctx context.Context, nodes ...localcluster.Node) error {
	if err := b.cluster.Start(ctx, nodes...); err != nil {
		return err
	}
	return b.waitForManagers(ctx)
}

// waitForSweeps waits until the renewal that follows the managers' start has ended.
func (b *benchmark) waitForSweeps(ctx context.Context) error {
	return waitUntil(ctx, func() (bool, error) {
		group, err := b.client.GetManagerGroup(ctx)
		return group.Renewal.RenewedDepots == group.Renewal.LeasedDepots, err
	})
}

// findManager returns the first manager with role.
func (b *benchmark) findManager(ctx context.Context, role client.ManagerRole) (localcluster.Node, error) {
	group, err := b.client.GetManagerGroup(ctx)
	for _, manager := range group.Managers {
		if manager.Role == role {
			return b.cluster.SelectNodes(func(node localcluster.Node) bool { return node.Name == manager.Name })[0], nil
		}
	}
	return localcluster.Node{}, cmp.Or(err, fmt.Errorf("no manager has the role %s", role))
}

// describeManagers returns the peak memory and the size of the catalog, each of the manager with the largest.
func (b *benchmark) describeManagers() (string, error) {
	peakBytes, err := measure.ReadProcesses(b.cluster.Managers(), measure.ReadPeakMemory)
	if err != nil {
		return "", err
	}
	var tableBytes int64
	for _, manager := range b.cluster.Managers() {
		tableBytes = max(tableBytes, sumTableBytes(getCatalogPath(manager)))
	}
	return fmt.Sprintf("peak memory %d MiB, tables %d MB", slices.Max(peakBytes)>>20, tableBytes/1e6), nil
}

// sumTableBytes skips the files that a compaction deletes meanwhile.
func sumTableBytes(directory string) (byteCount int64) {
	paths, _ := fs.Glob(os.DirFS(directory), "*.sst")
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(directory, path)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// timeManagers runs work, and prints its rate and what it has cost the managers.
func (b *benchmark) timeManagers(ctx context.Context, name string, fileCount int, work func() error) error {
	const applyMetric = "depotfs_catalog_apply_duration_seconds_sum"
	pids, pidErr := measure.ListPIDs(b.cluster.Managers()...)
	cpuBefore, cpuErr := measure.SumCPUTime(pids)
	applyBefore, err := measure.SumManagerMetric(ctx, b.cluster, applyMetric)
	startedAt := time.Now()
	if err := cmp.Or(pidErr, cpuErr, err, work()); err != nil {
		return err
	}
	elapsed := time.Since(startedAt)
	cpuAfter, cpuErr := measure.SumCPUTime(pids)
	applyAfter, applyErr := measure.SumManagerMetric(ctx, b.cluster, applyMetric)
	description, err := b.describeManagers()
	scale := 1e6 / float64(fileCount*len(pids))
	fmt.Printf("%s: %.0f files/s; for each file, a manager takes %.1f µs of CPU and applies for %.1f µs; %s\n",
		name, float64(fileCount)/elapsed.Seconds(), scale*(cpuAfter-cpuBefore).Seconds(), scale*(applyAfter-applyBefore), description)
	return cmp.Or(cpuErr, applyErr, err)
}

// generateRun creates a tree of runFileCount random files of the least extent size.
func (b *benchmark) generateRun() (root string, err error) {
	root = filepath.Join(b.scratch, rand.Text())
	for index := 0; index < runFileCount && err == nil; index++ {
		directory := filepath.Join(root, fmt.Sprintf("output-%03d", index/directoryFileCount))
		path := filepath.Join(directory, fmt.Sprintf("file-%04d.dat", index%directoryFileCount))
		err = cmp.Or(os.MkdirAll(directory, 0o755), os.WriteFile(path, generateBytes(exnode.MinExtentSize), 0o644))
	}
	return root, err
}

// runIngest has ingestClientCount put commands at a time save b.count files on the real depots, and reads the last run back.
func (b *benchmark) runIngest(ctx context.Context) error {
	source, err := b.generateRun()
	if err != nil {
		return err
	}
	root, runCount := "/ingest/"+rand.Text(), max(1, b.count/runFileCount)
	if err := b.timeManagers(ctx, "ingest", runCount*runFileCount, func() error {
		var uploads errgroup.Group
		uploads.SetLimit(ingestClientCount)
		for run := range runCount {
			uploads.Go(b.newCommand(ctx, "put", "-q", source, fmt.Sprint(root, "/", run)).Run)
		}
		return uploads.Wait()
	}); err != nil {
		return err
	}
	destination := source + "-copy"
	err = b.newCommand(ctx, "get", "-q", fmt.Sprint(root, "/", runCount-1), destination).Run()
	return cmp.Or(err, sampledata.Compare(source, destination))
}

// runPurge purges the last b.count seeded files, and waits until their allocations are freed.
func (b *benchmark) runPurge(ctx context.Context) error {
	runCount, lastRun := max(1, b.count/runFileCount), (b.seedFileCount-1)/runFileCount
	expectedCount := b.stubs.freedCount.Load() + int64(runCount*runFileCount*b.seedExtentCount*replicaCount)
	arguments := []string{"rm", "-r", "--purge"}
	for run := range runCount {
		arguments = append(arguments, fmt.Sprintf("%s/run-%05d", seedRoot, lastRun-run))
	}
	return b.timeManagers(ctx, "purge", runCount*runFileCount, func() error {
		if err := b.newCommand(ctx, arguments...).Run(); err != nil {
			return err
		}
		return waitUntil(ctx, func() (bool, error) { return b.stubs.freedCount.Load() >= expectedCount, nil })
	})
}

// reportSlowestRequest runs work beside one user at each site, who starts at that site's manager, and another user's bulk uploads.
func (b *benchmark) reportSlowestRequest(ctx context.Context, name string, work func() error) error {
	source, err := b.generateRun()
	if err != nil {
		return err
	}
	var clients []*client.Client
	for _, site := range b.cluster.Sites() {
		user, err := b.cluster.NewClient(site)
		if err != nil {
			return err
		}
		defer user.Close()
		clients = append(clients, user)
	}
	var uploads errgroup.Group
	uploadCtx, stopUploads := context.WithCancel(ctx)
	defer stopUploads()
	uploads.Go(func() (err error) {
		for err == nil && uploadCtx.Err() == nil {
			err = b.runAsUser(ctx, otherUser, "put", "-q", source, "/bulk-"+rand.Text())
		}
		return err
	})
	startedAt := time.Now()
	users, err := measureUsers(ctx, clients, userPause, work)
	elapsed := time.Since(startedAt)
	stopUploads()
	if err := errors.Join(err, uploads.Wait()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	description, err := b.describeManagers()
	fmt.Printf("%s: %.1f s; slowest put %.0f ms, read %.0f ms, stat or ls %.0f ms; %s\n", name, elapsed.Seconds(),
		users.GetPercentile(100, "put"), users.GetPercentile(100, "read"), users.GetPercentile(100, "stat", "ls"), description)
	return err
}

// runRollingRestart restarts one manager after another, as docs/deployment.md says.
func (b *benchmark) runRollingRestart(ctx context.Context) error {
	if err := b.reportSlowestRequest(ctx, "no restart", func() error { return wait.Sleep(ctx, 5*time.Second) }); err != nil {
		return err
	}
	return b.reportSlowestRequest(ctx, "rolling restart", func() error {
		for _, manager := range b.cluster.Managers() {
			if err := cmp.Or(b.cluster.Stop(manager), b.startManagers(ctx, manager)); err != nil {
				return err
			}
		}
		return nil
	})
}

// runCatchUp deletes the data directory of a follower, and waits until it is ready again.
func (b *benchmark) runCatchUp(ctx context.Context) error {
	follower, err := b.findManager(ctx, client.RoleVoter)
	if err != nil {
		return err
	}
	if err := cmp.Or(b.cluster.Kill(follower), os.RemoveAll(follower.DataDirectory())); err != nil {
		return err
	}
	if err := b.reportSlowestRequest(ctx, "catch-up", func() error { return b.startManagers(ctx, follower) }); err != nil {
		return err
	}
	metrics, err := b.cluster.ScrapeMetrics(ctx, follower)
	fmt.Printf("catch-up: received %.0f MB\n", metrics["depotfs_raft_snapshot_received_bytes_total"]/1e6)
	return err
}

// runElection kills the leader and starts it again after a quarter of a lease, for b.count leaders in turn. Each seeded replica
// must be renewed in time, and also after the last start.
func (b *benchmark) runElection(ctx context.Context) error {
	renewedBefore, startedAt := b.stubs.renewedCount.Load(), time.Now()
	for range b.count {
		leader, err := b.findManager(ctx, client.RoleLeader)
		if err != nil {
			return err
		}
		err = cmp.Or(b.cluster.Kill(leader), wait.Sleep(ctx, b.maxLease/4), b.startManagers(ctx, leader))
		if err != nil {
			return err
		}
	}
	time.Sleep(time.Until(startedAt.Add(b.maxLease)))
	sampledCount, longestGap := b.stubs.summarizeSample()
	description, err := b.describeManagers()
	renewalRate := float64(b.stubs.renewedCount.Load()-renewedBefore) / time.Since(startedAt).Seconds()
	fmt.Printf("election: %.0f renewals/s; least lease %.2f L; %s\n",
		renewalRate, 1-longestGap.Seconds()/b.maxLease.Seconds(), description)
	// The sample is a 256th of the keys, and one stub depot holds a hundredth of them.
	expectedCount := b.seedFileCount * b.seedExtentCount * replicaCount / 256
	if longestGap >= b.maxLease || sampledCount < expectedCount*99/100 {
		return fmt.Errorf("%d of about %d sampled replicas were renewed, with gaps of up to %v", sampledCount, expectedCount, longestGap)
	}
	return err
}
