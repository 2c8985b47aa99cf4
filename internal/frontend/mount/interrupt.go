package mount

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/wait"
)

// killPollInterval applies while a lookup waits. The kernel interrupts a request only once, and does not name the signal.
const killPollInterval = 250 * time.Millisecond

// statForCaller looks remotePath up for the FUSE request of requestCtx. It fails early only if
// the calling process has been killed, which cannot exit before it has the reply.
func (f *fileSystem) statForCaller(requestCtx context.Context, remotePath string) (client.Entry, error) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	if caller, hasCaller := fuse.FromContext(requestCtx); hasCaller {
		threadID := caller.Pid
		defer time.AfterFunc(killPollInterval, func() {
			defer cancel()
			for !isThreadKilled(threadID) {
				if wait.Sleep(ctx, killPollInterval) != nil {
					return
				}
			}
		}).Stop()
	}
	return f.names.Stat(ctx, remotePath)
}

// isThreadKilled reports whether SIGKILL is pending. Linux adds it for every signal that ends the process without a core dump.
func isThreadKilled(threadID uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID)) // threadID is 0 outside this PID namespace
	_, fields, _ := strings.Cut(string(status), "\nSigPnd:")
	var pendingMask uint64
	_, err := fmt.Sscanf(fields, "%x", &pendingMask)
	return err == nil && pendingMask&(1<<(syscall.SIGKILL-1)) != 0
}
