package localsource

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/wait"
)

// ErrHasWriter reports that a process of this host has a file open for writing.
var ErrHasWriter = errors.New("a process has it open for writing")

// maxWriterTableAge lets the files of one upload share a scan of all processes.
const maxWriterTableAge = 2 * time.Second

// HasWriter reports whether a process of this host is known to have the regular file open for writing.
// Nothing shows the writers on other hosts.
func (e *Entry) HasWriter() bool {
	defer acquireCallSlot()()
	file, err := e.openFile()
	if err != nil {
		return false
	}
	defer file.Close()
	return e.hasWriterSince(file, time.Now().Add(-maxWriterTableAge))
}

// WaitForUnseenWriters gives a writer on another host the time to change a regular file, which is all that shows
// it. It returns once the file has changed or is minAge old, or ctx ends. On a local filesystem it returns at once.
func (e *Entry) WaitForUnseenWriters(ctx context.Context, minAge time.Duration) {
	if !e.mode.IsRegular() || !e.getFilesystem().isShared {
		return
	}
	// The second term bounds the wait for a modification time in the future.
	deadline := time.Now().Add(minAge - max(clock.Wall().Sub(e.modTime), time.Since(e.readableAt)))
	for time.Now().Before(deadline) && wait.Sleep(ctx, ScanInterval) == nil && e.CheckUnchanged() == nil {
		refreshStatus(e.Path)
	}
}

// MayHaveWriter is a cheap test for whether HasWriter is worth its call. It opens nothing, and may miss the processes of other users.
func (e *Entry) MayHaveWriter() bool {
	return e.RelativePath == "" || len(e.source.tree.writers.findPaths(filepath.Base(e.Path), time.Now().Add(-maxWriterTableAge))) > 0
}

// hasWriterSince is HasWriter for the entry's open file, as known at since or later. Until file is closed, it may
// hold a lease, for which new writers wait.
func (e *Entry) hasWriterSince(file *os.File, since time.Time) bool {
	if err := acquireReadLease(file, e.getFilesystem()); err == nil || errors.Is(err, ErrHasWriter) {
		return err != nil
	}
	path, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	return err == nil && slices.Contains(e.source.tree.writers.findPaths(filepath.Base(path), since), path)
}

// writerTable has the paths that the caller's other processes have open for writing. It serves the files on which
// the caller cannot have a lease. It is safe for concurrent use.
type writerTable struct {
	mutex  sync.Mutex
	paths  map[string][]string // by base name
	readAt time.Time
}

func (w *writerTable) findPaths(baseName string, since time.Time) []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.readAt.Before(since) {
		w.paths, w.readAt = map[string][]string{}, time.Now()
		links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is well formed
		for _, link := range links {
			// The mode of the link is that of the descriptor. Following it could hang on a dead file server.
			if info, err := os.Lstat(link); err == nil && info.Mode()&0o200 != 0 {
				target, _ := os.Readlink(link) // the descriptor may have been closed
				w.paths[filepath.Base(target)] = append(w.paths[filepath.Base(target)], target)
			}
		}
	}
	return w.paths[baseName]
}
