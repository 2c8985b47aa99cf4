package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

const mountTimeout = 20 * time.Second

// StartMount starts a "depotfs mount" command, and returns once mountPoint is mounted. It does not touch the mount, whose caches stay empty.
func StartMount(command *exec.Cmd, mountPoint string) (stopMount func(), _ error) {
	var mountLog bytes.Buffer
	command.Stderr = &mountLog
	if err := errors.Join(os.MkdirAll(mountPoint, 0o700), command.Start()); err != nil {
		return nil, err
	}
	stopMount = func() { _, _ = command.Process.Signal(os.Interrupt), command.Wait() }
	for startedAt := time.Now(); time.Since(startedAt) < mountTimeout; time.Sleep(10 * time.Millisecond) {
		if mounts, _ := os.ReadFile("/proc/self/mounts"); bytes.Contains(mounts, []byte(" "+mountPoint+" ")) {
			return stopMount, nil
		}
	}
	stopMount() // completes mountLog
	return nil, fmt.Errorf("%s was not mounted within %v: %s", mountPoint, mountTimeout, &mountLog)
}
