package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/download"
)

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
