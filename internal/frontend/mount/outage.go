package mount

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// killPollInterval applies while a request waits. The kernel interrupts a request only once, and does not name the signal.
	killPollInterval = 250 * time.Millisecond
	retryInterval    = 200 * time.Millisecond
	// maxPromptAnswerTime distinguishes a catalog that was available from one that has just returned.
	maxPromptAnswerTime = 2 * time.Second
	// staleOpenRetention and maxStaleOpenPaths bound fileSystem.staleOpenTimes.
	staleOpenRetention, maxStaleOpenPaths = time.Minute, 1024
)

// newRequestContext returns a context, derived from parent, that ends if the process behind the FUSE request
// of requestCtx is killed. That process cannot exit before it has the reply.
func newRequestContext(parent, requestCtx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	caller, hasCaller := fuse.FromContext(requestCtx)
	if !hasCaller {
		return ctx, cancel
	}
	threadID := caller.Pid
	timer := time.AfterFunc(killPollInterval, func() {
		defer cancel()
		for !isThreadKilled(threadID) {
			if wait.Sleep(ctx, killPollInterval) != nil {
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// shouldRetry waits a moment and returns true if err shows an outage that the caller is to wait out.
// Programs take any failure of stat for a missing file, so an error could become a wrong answer.
func (f *fileSystem) shouldRetry(ctx context.Context, err error) bool {
	if f.Soft || !errors.Is(err, client.ErrUnavailable) {
		return false
	}
	f.outageReports.Do(func() { f.Logger.Warn("the cluster does not answer; still trying", "error", err) })
	return wait.Sleep(ctx, retryInterval) == nil
}

// shouldRetryRead is shouldRetry for the result of a read.
// An extent is missing only if the catalog, which may know other replicas, has answered promptly both before and after
// the attempt. Otherwise the attempt may have failed in an outage that has just ended. hasCatalogAnswered is initially false.
func (f *fileSystem) shouldRetryRead(ctx context.Context, remotePath string, err error, hasCatalogAnswered *bool) bool {
	if f.Soft || !errors.As(err, new(*client.MissingExtentsError)) {
		return f.shouldRetry(ctx, err)
	}
	startedAt, hadAnswered := time.Now(), *hasCatalogAnswered
	_, err = f.Client.Stat(ctx, remotePath)
	*hasCatalogAnswered = !f.shouldRetry(ctx, err) && time.Since(startedAt) <= maxPromptAnswerTime
	return ctx.Err() == nil && (!hadAnswered || !*hasCatalogAnswered)
}

// statForCaller looks remotePath up for the FUSE request of requestCtx.
func (f *fileSystem) statForCaller(requestCtx context.Context, remotePath string) (client.Entry, error) {
	ctx, cancel := newRequestContext(f.ctx, requestCtx)
	defer cancel()
	for {
		if entry, err := f.statPath(ctx, remotePath); !f.shouldRetry(ctx, err) {
			return entry, err
		}
	}
}

// statPath fetches the extents with the entry if an open of remotePath has just lost a race with its replacement, so that the next cannot.
func (f *fileSystem) statPath(ctx context.Context, remotePath string) (client.Entry, error) {
	if staleOpenTime, found := f.staleOpenTimes.Peek(remotePath); found && time.Since(staleOpenTime) < staleOpenRetention {
		return f.Client.StatRangeInPlace(ctx, remotePath, 0, 0)
	}
	return f.names.Stat(ctx, remotePath)
}

// listDirectory continues after an outage behind the last entry that it has yielded.
func (f *fileSystem) listDirectory(ctx context.Context, directory string) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		lastSortKey := ""
		for isRetry := true; isRetry; {
			isRetry = false
			for entry, err := range f.names.List(ctx, directory) {
				if isRetry = f.shouldRetry(ctx, err); isRetry {
					break
				}
				sortKey := entry.Path
				if entry.Type == exnode.TypeDirectory {
					sortKey += "/"
				}
				if (err != nil || sortKey > lastSortKey) && !yield(entry, err) {
					return
				}
				lastSortKey = max(lastSortKey, sortKey)
			}
		}
	}
}

// isThreadKilled reports whether SIGKILL is pending. Linux adds it for every signal that ends the process without a core dump.
func isThreadKilled(threadID uint32) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID)) // threadID is 0 outside this PID namespace
	_, fields, _ := strings.Cut(string(status), "\nSigPnd:")
	var pendingMask uint64
	_, err := fmt.Sscanf(fields, "%x", &pendingMask)
	return err == nil && pendingMask&(1<<(syscall.SIGKILL-1)) != 0
}
