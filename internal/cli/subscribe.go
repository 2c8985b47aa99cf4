package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/cli/terminal"
	"github.com/suvela/depotfs/internal/transfer/download"
)

func (a *app) newSubscribeCommand() *cobra.Command {
	options := client.SubscribeOptions{OnDelivered: a.printDelivery, OnNotice: a.printSubscriptionNotice}
	var program string
	command := &cobra.Command{
		Use:   "subscribe REMOTE LOCAL",
		Short: "Deliver each new output, until stopped",
		Long: `Deliver each output below REMOTE into the directory LOCAL, once, until stopped.

An output is a file or directory that an --include matches. Without one, it is each
published output, and each file outside those. It gets its name in LOCAL only when
it is whole. One that changes is delivered again; one that you delete is not.

The position is stored in LOCAL, so the same command continues where it stopped.
It waits through outages and a full disk, and says on standard error what it may
not read and what was removed before it arrived.`,
		Example: `  depotfs subscribe /runs ./runs --include 'plt*' --from-now
  depotfs subscribe /runs/42 ./run-42 --include 'plt*' --exec ./analyze`,
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 2 && (arguments[1] == "" || arguments[1] == "-") {
				return newUsageError("LOCAL must name a directory")
			}
			if _, err := exec.LookPath(program); err != nil && command.Flags().Changed("exec") {
				return fmt.Errorf("--exec takes one program, without arguments: %w", err)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		RunE: a.withRemoteArgument(0, func(ctx context.Context, c *client.Client, arguments []string) error {
			if program != "" {
				options.Process = func(ctx context.Context, localPath string) error {
					return a.runProgramAlone(ctx, program, options.Shard.JoinDirectory(arguments[1]), localPath)
				}
			}
			return c.Subscribe(ctx, arguments[0], arguments[1], options)
		}),
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Include, "include", nil, "deliver what matches `glob`, each match as one output (repeatable)")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "skip what matches `glob` (repeatable; wins over --include)")
	flags.BoolVar(&options.FromNow, "from-now", false, "skip what exists at the first start")
	flags.StringVar(&program, "exec", "", "run `program` with the path of each output, at least once, without a shell")
	registerShardFlag(flags, &options.Shard, "deliver only share `i/n`, from 0, of the outputs, into LOCAL/shard-I-of-N")
	addDestinationFlags(command, &options.InPlace, &options.FollowLocalLinks)
	flags.Var(&a.transfer.maxRate, "bwlimit", "transfer at most `rate` bytes per second, such as 50MB; 0 is no limit")
	return command
}

func (a *app) printDelivery(localPath string) error {
	err := a.printResult(struct {
		Event string `json:"event"`
		pathReport
	}{"delivered", newPathReport(localPath)}, "Delivered %s", localPath)
	return cmp.Or(err, flushOutput(a.stdout)) // the stored position then passes this output
}

// printSubscriptionNotice ignores --quiet, because a subscription has no exit code by which to report an omission.
func (a *app) printSubscriptionNotice(message string) {
	fmt.Fprintln(a.stderr, terminal.EscapeText(message))
}

// runProgram fails only if program could not start or was interrupted. One that fails on some output must not hold up the later ones.
func (a *app) runProgram(ctx context.Context, program, localPath string, lockFile *os.File) error {
	// A signal to the whole process group can end the program before it cancels ctx.
	const signalDelay = 200 * time.Millisecond
	command := exec.CommandContext(ctx, program, localPath)
	command.Stdout, command.Stderr = a.stderr, a.stderr // standard output has only the deliveries
	command.ExtraFiles, command.SysProcAttr = append(make([]*os.File, programLockIndex), lockFile), &syscall.SysProcAttr{Setpgid: true}
	command.Cancel, command.WaitDelay = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }, transferCleanupTimeout
	err := command.Run()
	if errors.As(err, new(*exec.ExitError)) && wait.Sleep(ctx, signalDelay) == nil {
		a.printSubscriptionNotice(fmt.Sprintf("%s failed on %s: %v", program, localPath, err))
		return nil
	}
	return err
}

const (
	// programLockIndex in [os/exec.Cmd.ExtraFiles] gives descriptor 10, which is above those that shell scripts redirect.
	programLockIndex    = 7
	programLockInterval = 500 * time.Millisecond
)

// runProgramAlone is runProgram, once every process of an interrupted run has ended. They inherit a lock.
// A completed run deletes the lock's file, so a process that it has left in the background delays nothing.
func (a *app) runProgramAlone(ctx context.Context, program, localDirectory, localPath string) error {
	lockFile, err := a.waitForProgramLock(ctx, filepath.Join(localDirectory, download.StateDirectoryName, "exec-lock"))
	if err != nil {
		return err
	}
	defer lockFile.Close()
	if _, err := os.Lstat(localPath); errors.Is(err, fs.ErrNotExist) {
		return nil // the interrupted run has deleted it
	}
	if err = a.runProgram(ctx, program, localPath, lockFile); err == nil && lockFile != nil {
		_ = os.Remove(lockFile.Name())
	}
	return err
}

// waitForProgramLock returns a nil file if none can be created, because the program may be what frees a full disk.
func (a *app) waitForProgramLock(ctx context.Context, lockPath string) (*os.File, error) {
	for isFirst := true; ; isFirst = false {
		file, _ := os.OpenFile(lockPath, os.O_RDWR|os.O_CREATE, 0o600)
		if file == nil || !errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
			return file, nil
		}
		if file.Close(); isFirst {
			a.printSubscriptionNotice(fmt.Sprintf("Waiting for the processes of an interrupted --exec run, which have %s open. If only a daemon is left, delete that file", lockPath))
		}
		if err := wait.Sleep(ctx, programLockInterval); err != nil {
			return nil, err
		}
	}
}
