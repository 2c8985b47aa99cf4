package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/statistics"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/node/localcluster"
)

const rankFileSize = 4096

// job runs client processes on a local cluster, as the ranks of a batch job.
type job struct {
	scenario
	*testbed.Target
	directory string
}

// newCommand returns a depotfs command at the site of a rank, which starts once its standard input has a line or ends.
func (j job) newCommand(ctx context.Context, rank int, arguments ...string) *exec.Cmd {
	arguments = append([]string{"sh", "-c", `read line; exec "$@"`, "sh", j.Local.Binary()}, arguments...)
	if j.clientCores != "" {
		arguments = append([]string{"taskset", "-c", j.clientCores}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	configPath := j.Local.ClientConfigPath(j.Sites[rank%len(j.Sites)])
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "DEPOTFS_CONFIG="+configPath, "XDG_CACHE_HOME="+j.directory)
	return command
}

// findLeader returns the leader and the last index of its log.
func (j job) findLeader(ctx context.Context) (localcluster.Node, uint64, error) {
	group, err := j.Admin.GetManagerGroup(ctx)
	if err != nil {
		return localcluster.Node{}, 0, err
	}
	for _, manager := range group.Managers {
		if manager.Role == client.RoleLeader {
			return j.Local.SelectNodes(func(node localcluster.Node) bool { return node.Name == manager.Name })[0], manager.LogIndex, nil
		}
	}
	return localcluster.Node{}, 0, errors.New("the managers have no leader")
}

// leaderUsage is the cumulative work of the leader.
type leaderUsage struct {
	readAt                 time.Time
	logIndex, writtenBytes uint64 // to sockets and files
	cpuTime                time.Duration
}

func (j job) readLeaderUsage(ctx context.Context) (leaderUsage, error) {
	leader, logIndex, err := j.findLeader(ctx)
	if err != nil {
		return leaderUsage{}, err
	}
	writtenBytes, ioErr := measure.ReadProcesses([]localcluster.Node{leader}, func(process procfs.Proc) (uint64, error) {
		counters, err := process.IO()
		return counters.WChar, err
	})
	cpuTime, err := sumCPUTime([]localcluster.Node{leader})
	if err := errors.Join(ioErr, err); err != nil {
		return leaderUsage{}, err
	}
	return leaderUsage{time.Now(), logIndex, writtenBytes[0], cpuTime}, nil
}

// measureIdleUploads reports the leader's work with no upload, a tenth of the clients and all of them. Each watches an empty directory.
func (j job) measureIdleUploads(ctx context.Context) error {
	source, err := os.MkdirTemp(j.directory, "empty-")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var processes sync.WaitGroup
	defer processes.Wait()
	defer cancel()
	startedCount := 0
	for _, uploadCount := range []int{0, j.clientCount / 10, j.clientCount} {
		for ; startedCount < uploadCount; startedCount++ {
			command := j.newCommand(ctx, startedCount, "put", "-q", "--watch", source, fmt.Sprint("/watches/", startedCount))
			if err := command.Start(); err != nil {
				return err
			}
			processes.Go(func() { _ = command.Wait() }) // reportLeaderUsage finds one that has failed
			time.Sleep(10 * time.Millisecond)
		}
		if err := j.reportLeaderUsage(ctx, uploadCount); err != nil {
			return err
		}
	}
	return nil
}

func (j job) reportLeaderUsage(ctx context.Context, uploadCount int) error {
	_ = wait.Sleep(ctx, settleDuration) // the next call checks ctx
	before, err := j.readLeaderUsage(ctx)
	if err != nil {
		return err
	}
	_ = wait.Sleep(ctx, j.duration)
	after, err := j.readLeaderUsage(ctx)
	uploads, listErr := j.Admin.ListUploads(ctx, "/")
	if err := errors.Join(err, listErr); err != nil {
		return err
	}
	seconds := after.readAt.Sub(before.readAt).Seconds()
	log.Printf("%d idle uploads: %.1f Raft entries/s; the leader writes %.2f Mbit/s and uses %.2f cores", uploadCount,
		float64(after.logIndex-before.logIndex)/seconds, float64(after.writtenBytes-before.writtenBytes)*8e-6/seconds,
		(after.cpuTime-before.cpuTime).Seconds()/seconds)
	uploads = slices.DeleteFunc(uploads, func(upload client.Upload) bool { return upload.State != exnode.UploadActive })
	if len(uploads) != uploadCount {
		return fmt.Errorf("%d of %d uploads are active", len(uploads), uploadCount)
	}
	return nil
}

// measureRanks has a tenth of the clients, and then all, each put a file into one directory and get it again.
func (j job) measureRanks(ctx context.Context) error {
	_ = wait.Sleep(ctx, settleDuration) // the next call checks ctx
	for _, rankCount := range []int{j.clientCount / 10, j.clientCount} {
		getLocalPath := func(kind string, rank int) string {
			return filepath.Join(j.directory, fmt.Sprint(kind, rankCount, "-", rank))
		}
		root := fmt.Sprint("/job-", rankCount)
		if _, err := j.Admin.MakeDirectory(ctx, root, nil); err != nil {
			return err
		}
		getRemotePath := func(rank int) string { return root + "/" + filepath.Base(getLocalPath("source", rank)) }
		contents := make([]byte, rankCount*rankFileSize)
		rand.Read(contents)
		for rank := range rankCount {
			if err := os.WriteFile(getLocalPath("source", rank), contents[rank*rankFileSize:][:rankFileSize], 0o644); err != nil {
				return err
			}
		}
		err := errors.Join(
			j.runRanks(ctx, "put", rankCount, func(rank int) []string { return []string{getLocalPath("source", rank), root + "/"} }),
			j.runRanks(ctx, "get", rankCount, func(rank int) []string { return []string{getRemotePath(rank), getLocalPath("copy", rank)} }))
		if err != nil {
			return err
		}
		for rank := range rankCount {
			if content, err := os.ReadFile(getLocalPath("copy", rank)); !bytes.Equal(content, contents[rank*rankFileSize:][:rankFileSize]) {
				return errors.Join(fmt.Errorf("rank %d has read wrong bytes", rank), err)
			}
		}
	}
	return nil
}

// runRanks starts all ranks at once. With hasFaults, the leader's site is killed once a tenth have ended, and restarted after the last.
func (j job) runRanks(ctx context.Context, operation string, rankCount int, getPaths func(rank int) []string) error {
	barrier, release, pipeErr := os.Pipe()
	leader, _, err := j.findLeader(ctx)
	if err := errors.Join(pipeErr, err); err != nil {
		return err
	}
	defer barrier.Close()
	defer release.Close()
	results := make(chan error, rankCount)
	for rank := range rankCount {
		command, output := j.newCommand(ctx, rank, append([]string{operation, "-q"}, getPaths(rank)...)...), &bytes.Buffer{}
		command.Stdin, command.Stderr = barrier, output
		if err := command.Start(); err != nil {
			return err
		}
		go func() {
			err := command.Wait()
			if err != nil {
				err = fmt.Errorf("%s of rank %d: %w: %s", operation, rank, err, output)
			}
			results <- err
		}()
	}
	survivors := slices.DeleteFunc(j.Local.Managers(), func(node localcluster.Node) bool { return j.hasFaults && node.Site == leader.Site })
	cpuTimeBefore, err := sumCPUTime(survivors)
	startedAt := time.Now()
	_ = release.Close() // it is open
	var seconds []float64
	var failures []error
	for len(seconds) < rankCount {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
		if seconds = append(seconds, time.Since(startedAt).Seconds()); j.hasFaults && len(seconds) == max(1, rankCount/10) {
			err = errors.Join(err, j.Local.Kill(j.Local.NodesAt(leader.Site)...))
		}
	}
	cpuTimeAfter, cpuErr := sumCPUTime(survivors)
	log.Printf("%s by %d ranks: %d failed; median %.1f s, slowest %.1f s; %d managers use %.1f CPU ms for each", operation, rankCount, len(failures),
		statistics.Percentile(seconds, 50), slices.Max(seconds), len(survivors), (cpuTimeAfter-cpuTimeBefore).Seconds()*1000/float64(rankCount))
	if j.hasFaults {
		err = errors.Join(err, j.Local.Start(ctx, j.Local.NodesAt(leader.Site)...), j.Local.WaitUntilReady(ctx))
	}
	return errors.Join(append(failures[:min(len(failures), 3)], err, cpuErr)...)
}
