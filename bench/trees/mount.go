package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/suvela/depotfs/bench/internal/testbed"
	"github.com/suvela/depotfs/internal/base/sampledata"
)

// toolScripts are shell scripts whose output is the same in the source tree and in the mount.
var toolScripts = []struct{ name, script string }{
	{"cat of one file", "cat run/plt_000/step_00/rank_00"},
	{"find", "find . -name 'rank_*' | sort"},
	{"ls -lR", "ls -lR | grep ^-"},
	{"os.walk with stat", `python3 -Ic 'import os; print(sum(os.stat(f"{d}/{n}").st_size for d, _, names in os.walk(".") for n in names))'`},
	{"tar", "tar -c --sort=name . | tar -xO | sha256sum"},
	{"reads in random order", "shuf ../file-list --random-source=../file-list | xargs cat | sha256sum"},
}

func (t trial) measureMount(ctx context.Context) error {
	source, err := t.generateTree("mounted", t.mountFileCount)
	if err == nil {
		_, err = t.timeCommand(ctx, "", "put", source, "/mounted")
	}
	if err == nil {
		_, err = t.timeCommand(ctx, "get of the mounted tree", "get", "/mounted", t.getPath("copy"))
	}
	if err != nil {
		return err
	}
	_, err = runScript(ctx, "find . -type f | sort > ../file-list", source)
	err = errors.Join(err, sampledata.CompareContents(source, t.getPath("copy")))
	for _, tool := range toolScripts {
		if err == nil {
			err = t.measureTool(ctx, tool.name, tool.script, source)
		}
	}
	return err
}

// measureTool times a script on a new mount, whose caches are empty.
func (t trial) measureTool(ctx context.Context, name, script, source string) error {
	expected, err := runScript(ctx, script, source)
	if err != nil {
		return err
	}
	mountPoint := t.getPath("mount")
	stopMount, err := testbed.StartMount(t.buildCommand(ctx, "mount", "/mounted", mountPoint, "--name-cache", t.nameCacheTime.String()), mountPoint)
	if err != nil {
		return err
	}
	defer stopMount()
	ctx, cancel := context.WithTimeout(ctx, t.toolTimeout)
	defer cancel()
	startedAt := time.Now()
	switch actual, err := runScript(ctx, script, mountPoint); {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		t.recordTime(name, math.Inf(1))
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	case !bytes.Equal(expected, actual):
		return fmt.Errorf("%s: the output in the mount is %.200q, expected %.200q", name, actual, expected)
	default:
		t.recordTime(name, time.Since(startedAt).Seconds())
	}
	return nil
}

func runScript(ctx context.Context, script, workingDirectory string) ([]byte, error) {
	command := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", `cd "$0" && `+script, workingDirectory)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) } // the whole pipeline
	return command.Output()
}
