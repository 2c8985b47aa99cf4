package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/sampledata"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const (
	concurrentRounds = 8
	reportCount      = 5
	runFileCount     = 100
)

// measureChurn runs one round for each client, and reports at intervals what the managers hold and do once they are idle.
func (j job) measureChurn(ctx context.Context) error {
	source, ports := filepath.Join(j.directory, "source"), localcluster.NewPortAllocator(j.directory)
	if err := writeTree(source, runFileCount, runFileCount); err != nil {
		return err
	}
	for doneCount := 0; doneCount < j.clientCount; {
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentRounds)
		for range max(1, j.clientCount/reportCount) {
			address, err := ports.AllocateAddress(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
			index := doneCount
			group.Go(func() error { return errors.Join(err, j.runChurnRound(groupCtx, index, source, address)) })
			doneCount++
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := j.reportIdleManagers(ctx, doneCount); err != nil {
			return err
		}
	}
	return nil
}

// runChurnRound has a depot and a user join. The user saves a run, reads it and purges it. Then both leave, and are revoked.
func (j job) runChurnRound(ctx context.Context, index int, source, address string) (err error) {
	directory, site := filepath.Join(j.directory, fmt.Sprint("round-", index)), string(j.Sites[index%len(j.Sites)])
	defer os.RemoveAll(directory)
	depotName, userName, root := fmt.Sprint("lender-", index), fmt.Sprint("user-", index), fmt.Sprint("/run-", index)
	admin, user := j.Local.ClientConfigPath(j.Sites[0]), filepath.Join(directory, "user", "client.json")
	// run does nothing after a failure.
	run := func(configPath string, arguments ...string) string {
		if err != nil {
			return ""
		}
		command, stderr := j.newCommand(ctx, index, append([]string{"-q", "--config", configPath}, arguments...)...), &bytes.Buffer{}
		command.Stderr = stderr
		output, runErr := command.Output()
		if runErr != nil {
			err = fmt.Errorf("round %d: %s: %w: %s", index, arguments[0], runErr, stderr)
		}
		return strings.TrimSpace(string(output))
	}
	depot := exec.CommandContext(ctx, j.Local.Binary(), "depot", "run", "--token", run(admin, "token", "create", "--role", "depot", "--site", site),
		"--dir", filepath.Join(directory, "depot"), "--name", depotName, "--address", address, "--capacity", "10GiB", "--max-lease", j.maxLease.String())
	if err := errors.Join(err, depot.Start()); err != nil {
		return err
	}
	defer func() { _, _ = depot.Process.Kill(), depot.Wait() }() // the error is that of the signal
	run(user, "login", run(admin, "user", "add", userName, "--site", site))
	for isOnline := false; !isOnline && err == nil; err = errors.Join(err, wait.Sleep(ctx, 100*time.Millisecond)) {
		var depots []client.DepotStatus
		depots, err = j.Admin.ListDepots(ctx)
		isOnline = slices.ContainsFunc(depots, func(status client.DepotStatus) bool { return status.Address == address && status.Online })
	}
	run(user, "put", source, root)
	run(admin, "drain", address)
	run(user, "get", root, filepath.Join(directory, "copy"))
	if err == nil {
		err = sampledata.CompareContents(source, filepath.Join(directory, "copy"))
	}
	run(user, "rm", "-r", root)
	run(user, "trash", "empty", root)
	run(admin, "user", "revoke", userName)
	run(admin, "node", "revoke", depotName)
	return err
}

func (j job) reportIdleManagers(ctx context.Context, roundCount int) error {
	_ = wait.Sleep(ctx, settleDuration) // the next call checks ctx
	before, beforeErr := j.readLeaderUsage(ctx)
	_ = wait.Sleep(ctx, j.duration)
	after, afterErr := j.readLeaderUsage(ctx)
	residentBytes, memoryErr := measure.ReadProcesses(j.Local.Managers(), func(process procfs.Proc) (uint64, error) {
		status, err := process.NewStatus()
		return status.RssAnon, err
	})
	descriptorCounts, descriptorErr := measure.ReadProcesses(j.Local.Managers(), func(process procfs.Proc) (uint64, error) {
		count, err := process.FileDescriptorsLen()
		return uint64(count), err
	})
	status, err := j.Admin.GetStatus(ctx)
	if err := errors.Join(beforeErr, afterErr, memoryErr, descriptorErr, err); err != nil {
		return err
	}
	seconds := after.readAt.Sub(before.readAt).Seconds()
	log.Printf("after %d rounds: %d allocations; a manager has up to %d MiB and %d descriptors; the leader writes %.2f Mbit/s and uses %.3f cores",
		roundCount, status.Allocations, slices.Max(residentBytes)>>20, slices.Max(descriptorCounts),
		float64(after.writtenBytes-before.writtenBytes)*8e-6/seconds, (after.cpuTime-before.cpuTime).Seconds()/seconds)
	return nil
}
