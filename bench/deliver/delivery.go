package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/sampledata"
)

// system is a storage service under measurement. Remote names are relative.
type system interface {
	Name() string
	BuildPutCommand(source, name string) []string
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
type cost struct{ elapsed, cpu time.Duration }

func (d delivery) getSubtree(readerIndex int) string { return d.subtrees[readerIndex%len(d.subtrees)] }

func (d delivery) getDestination(readerIndex int) string {
	return fmt.Sprintf("%s-reader-%d", d.source, readerIndex)
}

func (d delivery) measure(ctx context.Context, target system, figures *report) error {
	if err := d.transfer(ctx, target, figures); err != nil {
		return err
	}
	for index := range d.readerCount {
		err := sampledata.CompareContents(filepath.Join(d.source, d.getSubtree(index)), d.getDestination(index))
		if err := errors.Join(err, os.RemoveAll(d.getDestination(index))); err != nil {
			return err
		}
	}
	if cluster, ok := target.(*depotCluster); ok {
		if err := cluster.measureRangeReads(ctx, d, figures); err != nil {
			return err
		}
	}
	_, err := runCommand(ctx, target.BuildRemoveCommand(d.name))
	return err
}

func (d delivery) transfer(ctx context.Context, target system, figures *report) error {
	putCommand := target.BuildPutCommand(d.source, d.name)
	var getCommands [][]string
	var readFiles []sampledata.File
	for index := range d.readerCount {
		getCommands = append(getCommands, target.BuildGetCommand(index, path.Join(d.name, d.getSubtree(index)), d.getDestination(index)))
		for _, file := range d.files {
			if strings.HasPrefix(file.Path, d.getSubtree(index)) {
				readFiles = append(readFiles, file)
			}
		}
	}

	if _, ok := target.(*depotCluster); ok && d.follow {
		total, err := d.runPhase(ctx, target, "put", append(getCommands, putCommand))
		figures.addTransfer("delivery", total, d.files)
		return err
	}
	put, err := d.runPhase(ctx, target, "put", [][]string{putCommand})
	if err != nil {
		return err
	}
	get, err := d.runPhase(ctx, target, "get", getCommands)
	figures.addTransfer("put", put, d.files)
	figures.addTransfer("get", get, readFiles)
	figures.addTransfer("delivery", cost{put.elapsed + get.elapsed, put.cpu + get.cpu}, d.files)
	return err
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
	cpuBefore, beforeErr := measure.SumCPUTime(pids)
	start := time.Now()
	clientCPU := make([]time.Duration, len(commands))
	group, ctx := errgroup.WithContext(ctx)
	for index, command := range commands {
		group.Go(func() (err error) {
			clientCPU[index], err = runCommand(ctx, append(strings.Fields(d.clientPrefix), command...))
			return err
		})
	}
	err = group.Wait()
	result := cost{elapsed: time.Since(start)}
	cpuAfter, afterErr := measure.SumCPUTime(pids)
	for _, cpu := range append(clientCPU, cpuAfter-cpuBefore) {
		result.cpu += cpu
	}
	return result, errors.Join(err, beforeErr, afterErr, stopFault())
}

func runCommand(ctx context.Context, arguments []string) (cpuTime time.Duration, err error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%s: %w\n%.2000s", command, err, output)
	}
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), nil
}
