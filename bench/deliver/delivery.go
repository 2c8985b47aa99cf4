package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

// system is a storage service under measurement. Remote names are relative.
type system interface {
	Name() string
	BuildPutCommand(writerIndex int, source, name string) []string
	BuildGetCommand(readerIndex int, name, destination string) []string
	BuildRemoveCommand(name string) []string
	ListServerPIDs() ([]int, error)
}

// delivery is one tree and the demand for it.
type delivery struct {
	options
	name     string
	source   string
	files    []sampledata.File
	subtrees []string // readers take these in turn; "" is the whole tree
}

// cost is what one phase took.
type cost struct {
	elapsed, cpu time.Duration
	// storageCPU is the part of cpu that the servers with the bytes took.
	storageCPU time.Duration
	clients    []clientRun
}

// clientRun is the outcome of one client command.
type clientRun struct {
	elapsed, cpu time.Duration
	stdout       []byte
}

// getRemoteName returns the name that a writer saves the tree under, or that a reader reads.
func (d delivery) getRemoteName(clientIndex int) string {
	return fmt.Sprintf("%s/%d", d.name, clientIndex%d.writerCount)
}

func (d delivery) getSubtree(readerIndex int) string { return d.subtrees[readerIndex%len(d.subtrees)] }

func (d delivery) getDestination(readerIndex int) string {
	return fmt.Sprintf("%s-reader-%d", d.source, readerIndex)
}

func (d delivery) measureSystem(ctx context.Context, target system, figures *report) (err error) {
	cluster, isCluster := target.(*depotCluster)
	endOutages := func() error { return nil }
	if isCluster {
		if endOutages, err = cluster.startOutages(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(d.runTransfers(ctx, target, figures), endOutages()); err != nil {
		return err
	}
	for index := range d.readerCount {
		err := sampledata.CompareContents(filepath.Join(d.source, d.getSubtree(index)), d.getDestination(index))
		if err := errors.Join(err, os.RemoveAll(d.getDestination(index))); err != nil {
			return err
		}
	}
	if isCluster {
		if err := cluster.measureRangeReads(ctx, d, figures); err != nil {
			return err
		}
	}
	_, err = runCommand(ctx, target.BuildRemoveCommand(d.name))
	return err
}

func (d delivery) runTransfers(ctx context.Context, target system, figures *report) error {
	var putCommands, getCommands [][]string
	for index := range d.writerCount {
		putCommands = append(putCommands, target.BuildPutCommand(index, d.source, d.getRemoteName(index)))
	}
	writtenFiles := slices.Repeat(d.files, d.writerCount)
	var readFiles []sampledata.File
	for index := range d.readerCount {
		getCommands = append(getCommands, target.BuildGetCommand(index, path.Join(d.getRemoteName(index), d.getSubtree(index)), d.getDestination(index)))
		for _, file := range d.files {
			if strings.HasPrefix(file.Path, d.getSubtree(index)) {
				readFiles = append(readFiles, file)
			}
		}
	}

	if _, ok := target.(*depotCluster); ok && d.follow {
		total, err := d.runPhase(ctx, target, "put", slices.Concat(putCommands, getCommands))
		if err != nil {
			return err
		}
		figures.AddValue("put time, s", total.clients[0].elapsed.Seconds())
		figures.addSentBytes(total.clients[0])
		figures.addTransfer("delivery", total, writtenFiles)
		return nil
	}
	put, err := d.runPhase(ctx, target, "put", putCommands)
	if err != nil {
		return err
	}
	if d.s3Endpoint != "" {
		// A peer that does not sync leaves dirty pages, whose write-back would slow the next system's put.
		startTime := time.Now()
		if _, err := runCommand(ctx, []string{"sync"}); err != nil {
			return err
		}
		figures.AddValue("sync after put, s", time.Since(startTime).Seconds())
	}
	get, err := d.runPhase(ctx, target, "get", getCommands)
	if err != nil {
		return err
	}
	figures.addTransfer("put", put, writtenFiles)
	figures.addSentBytes(put.clients[0])
	figures.addTransfer("get", get, readFiles)
	figures.addTransfer("delivery", cost{elapsed: put.elapsed + get.elapsed, cpu: put.cpu + get.cpu}, writtenFiles)
	if d.writerCount > 1 {
		figures.addFairness("put", put.clients)
		figures.addFairness("get", get.clients)
	}
	return nil
}

// runPhase runs clients at once. The cost includes the CPU time of the servers.
func (d delivery) runPhase(ctx context.Context, target system, phase string, commands [][]string) (cost, error) {
	pids, err := target.ListServerPIDs()
	if err := errors.Join(err, measure.WarmMemory(int64(d.warmMemory))); err != nil {
		return cost{}, err
	}
	stopFault := func() error { return nil }
	if cluster, ok := target.(*depotCluster); ok && d.pauseDuring == phase {
		stopFault = cluster.pauseBusiestDepot()
	}
	storagePIDs := pids
	if cluster, ok := target.(*depotCluster); ok {
		if storagePIDs, err = measure.ListPIDs(cluster.Depots()...); err != nil {
			return cost{}, err
		}
	}
	cpuBefore, beforeErr := measure.SumCPUTime(pids)
	storageBefore, _ := measure.SumCPUTime(storagePIDs) // they are among pids
	start := time.Now()
	clients := make([]clientRun, len(commands))
	group, ctx := errgroup.WithContext(ctx)
	for index, command := range commands {
		group.Go(func() (err error) {
			clients[index], err = runCommand(ctx, append(strings.Fields(d.clientPrefix), command...))
			return err
		})
	}
	err = group.Wait()
	result := cost{elapsed: time.Since(start), clients: clients}
	cpuAfter, afterErr := measure.SumCPUTime(pids)
	storageAfter, _ := measure.SumCPUTime(storagePIDs)
	result.cpu, result.storageCPU = cpuAfter-cpuBefore, storageAfter-storageBefore
	for _, run := range clients {
		result.cpu += run.cpu
	}
	return result, errors.Join(err, beforeErr, afterErr, stopFault())
}

func runCommand(ctx context.Context, arguments []string) (clientRun, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var stderr strings.Builder
	command.Stderr = &stderr
	start := time.Now()
	stdout, err := command.Output()
	if err != nil {
		return clientRun{}, fmt.Errorf("%s: %w\n%.2000s", command, err, stderr.String())
	}
	return clientRun{elapsed: time.Since(start), cpu: command.ProcessState.UserTime() + command.ProcessState.SystemTime(), stdout: stdout}, nil
}
