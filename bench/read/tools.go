package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/suvela/depotfs/bench/internal/measure"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

const (
	smallFileSize     = 16 << 10
	filesPerDirectory = 20
	topLevelFileName  = "flash.log"
	catalogReadMetric = "depotfs_catalog_reads_total"
	// idleTime separates the two runs of a repeated script, as between two commands of a user.
	idleTime = 2 * time.Second

	deepOpenScript = "cat a/b/c/d/step_0000/rank_00"
)

// toolWorkload is a shell script whose output is the same in the source tree and in the mount.
type toolWorkload struct {
	name, script string
	isRepeated   bool // only the second run on one mount is measured
}

var toolWorkloads = []toolWorkload{
	{name: "ls -lR", script: "ls -lR | grep ^-"},
	{name: "du", script: "du -ab | grep rank_ | sort"},
	{name: "find", script: "find . -name 'rank_*' | sort"},
	{name: "os.walk", script: `python3 -Ic 'import os; print(sum(os.stat(f"{d}/{n}").st_size for d, _, names in os.walk(".") for n in names))'`},
	{name: "tar", script: "tar -c --sort=name . | tar -xO | sha256sum"},
	{name: "cp -r", script: `cp -r . "$OUTPUT" && tar -c --sort=name -C "$OUTPUT" . | tar -xO | sha256sum`},
	{name: "first open", script: deepOpenScript},
	{name: "later open", script: deepOpenScript, isRepeated: true},
}

func (b *benchmark) measureTools(ctx context.Context) error {
	files := []sampledata.File{{Path: topLevelFileName, Size: smallFileSize}}
	for index := range b.fileCount {
		path := fmt.Sprintf("a/b/c/d/step_%04d/rank_%02d", index/filesPerDirectory, index%filesPerDirectory)
		files = append(files, sampledata.File{Path: path, Size: smallFileSize})
	}
	if err := b.saveNewData(ctx, files); err != nil {
		return err
	}
	for _, workload := range toolWorkloads {
		if err := b.measureTool(ctx, workload); err != nil {
			return fmt.Errorf("%s: %w", workload.name, err)
		}
	}
	return nil
}

// measureTool prints the time and the catalog reads of workload on a new mount, whose caches are empty.
func (b *benchmark) measureTool(ctx context.Context, workload toolWorkload) error {
	expected, err := b.runScript(ctx, workload.script, b.getPath("source"))
	if err != nil {
		return err
	}
	mountPoint := b.getPath("mount")
	stopMount, err := b.startMount(mountPoint, topLevelFileName)
	if err != nil {
		return err
	}
	defer stopMount()
	if workload.isRepeated {
		if _, err := b.runScript(ctx, workload.script, mountPoint); err != nil {
			return err
		}
		time.Sleep(idleTime)
	}
	readsBefore, beforeErr := measure.SumManagerMetric(ctx, b.cluster, catalogReadMetric)
	actual, scriptErr := b.runScript(ctx, workload.script, mountPoint)
	readsAfter, afterErr := measure.SumManagerMetric(ctx, b.cluster, catalogReadMetric)
	if err := errors.Join(beforeErr, scriptErr, afterErr); err != nil {
		return err
	}
	if !bytes.Equal(expected.output, actual.output) {
		return fmt.Errorf("the output in the mount is %.200q, expected %.200q", actual.output, expected.output)
	}
	fmt.Printf("%-10s %8.3f s %6.0f catalog reads\n", workload.name, actual.duration.Seconds(), readsAfter-readsBefore)
	return nil
}

type scriptResult struct {
	output   []byte
	duration time.Duration
}

func (b *benchmark) runScript(ctx context.Context, script, workingDirectory string) (scriptResult, error) {
	outputDirectory := b.getPath("output")
	command := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", script)
	command.Dir, command.Env, command.Stderr = workingDirectory, append(os.Environ(), "OUTPUT="+outputDirectory), os.Stderr
	startedAt := time.Now()
	output, err := command.Output()
	result := scriptResult{output: output, duration: time.Since(startedAt)}
	return result, errors.Join(err, os.RemoveAll(outputDirectory))
}
