package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const (
	// One in writerDivisor users of the peak scenario saves a run, and the others download one.
	writerDivisor = 3
	listInterval  = 250 * time.Millisecond
)

// alarmMessages are what managers log when they take a node for failed, or a replica for damaged.
var alarmMessages = []string{"leader changed", "changing membership", "depot is offline", "replicas changed state"}

// runPeak has every user run one command at once, with no fault, while another user lists a directory.
// Run it under taskset to starve the managers.
func (b *benchmark) runPeak(ctx context.Context) error {
	source, files := filepath.Join(b.scratch, "run"), []sampledata.File{{Path: "plotfile", Size: int64(b.runSize)}}
	for index := range b.smallFileCount {
		files = append(files, sampledata.File{Path: fmt.Sprint("step", index/100, "/rank", index), Size: userFileSize})
	}
	err := errors.Join(sampledata.Generate(source, files, 1), b.runAsUser(ctx, otherUser, "put", source, "/earlier"))
	for index := 0; index < b.count && err == nil; index++ {
		_, err = b.addUser(ctx, fmt.Sprint("user-", index), index)
	}
	before, countErr := b.readManagerTotals(ctx)
	if err := errors.Join(err, countErr); err != nil {
		return err
	}

	var users, lister sync.WaitGroup
	var isFinished atomic.Bool
	var latencies measure.Latencies
	failures, startedAt := make([]error, b.count+1), time.Now()
	for index := range b.count {
		users.Go(func() {
			if name := fmt.Sprint("user-", index); index%writerDivisor == 0 {
				failures[index] = b.runAsUser(ctx, name, "put", source, "/"+name)
			} else if failures[index] = b.runAsUser(ctx, name, "get", "/earlier/plotfile", filepath.Join(b.scratch, name)); failures[index] == nil {
				failures[index] = sampledata.CompareContents(filepath.Join(source, "plotfile"), filepath.Join(b.scratch, name))
			}
		})
	}
	lister.Go(func() {
		for ; !isFinished.Load(); time.Sleep(listInterval) {
			failures[b.count] = errors.Join(failures[b.count], latencies.TimeRequest("ls", func() error { return b.runAsUser(ctx, otherUser, "ls", "/") }))
		}
	})
	users.Wait()
	elapsed := time.Since(startedAt)
	isFinished.Store(true)
	lister.Wait()

	after, err := b.readManagerTotals(ctx)
	report := measure.Report{}
	report.AddValue("last command, s", elapsed.Seconds())
	report.AddValue("median ls, s", latencies.GetPercentile(50, "ls")/1000)
	report.AddValue("slowest ls, s", latencies.GetPercentile(100, "ls")/1000)
	for _, name := range append([]string{"CPU, s", "reads"}, alarmMessages...) {
		report.AddValue("managers: "+name, after[name]-before[name])
	}
	report.PrintSummary(filepath.Base(b.cluster.Binary()))
	return errors.Join(append(failures, err)...)
}

// runAsUser runs a command in a session of its own, so that the kernel's scheduler gives it the same weight as a node.
func (b *benchmark) runAsUser(ctx context.Context, user string, arguments ...string) error {
	command := exec.CommandContext(ctx, b.cluster.Binary(), append([]string{"--config", b.getConfigPath(user)}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(b.scratch, "cache", user))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s by %s: %w: %s", arguments[0], user, err, output)
	}
	return nil
}

// readManagerTotals returns the managers' CPU time, linearizable reads, and count of each of alarmMessages.
func (b *benchmark) readManagerTotals(ctx context.Context) (map[string]float64, error) {
	pids, pidErr := measure.ListPIDs(b.cluster.Managers()...)
	cpuTime, cpuErr := measure.SumCPUTime(pids)
	readCount, err := measure.SumManagerMetric(ctx, b.cluster, "depotfs_catalog_reads_total")
	totals := map[string]float64{"CPU, s": cpuTime.Seconds(), "reads": readCount}
	for _, manager := range b.cluster.Managers() {
		log, readErr := os.ReadFile(manager.LogPath())
		err = errors.Join(err, readErr)
		for _, message := range alarmMessages {
			totals[message] += float64(bytes.Count(log, []byte(message)))
		}
	}
	return totals, errors.Join(pidErr, cpuErr, err)
}
