package localsource

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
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

// CanDetectWriters reports whether HasWriter finds every writer of the entry. That takes a local filesystem, and a lease on a regular file
// that covers its mappings: /proc omits those of other users and PID namespaces.
func (e *Entry) CanDetectWriters() bool {
	if !e.mode.IsRegular() {
		return true
	}
	defer acquireCallSlot()()
	file, err := e.openFile()
	if err != nil {
		return true // Remove meets the same error
	}
	defer file.Close()
	err = acquireReadLease(file, e.getFilesystem())
	return !e.getFilesystem().isShared && !e.getFilesystem().hidesMappings && (err == nil || errors.Is(err, ErrHasWriter))
}

// MayHaveWriter is a cheap test for whether HasWriter is worth its call. It opens nothing, and may miss the processes of other users.
func (e *Entry) MayHaveWriter() bool {
	since := time.Now().Add(-maxWriterTableAge)
	return e.RelativePath == "" || len(e.source.tree.writers.getResult(since, listWritableDescriptors)[filepath.Base(e.Path)]) > 0
}

// hasWriterSince is HasWriter for the entry's open file, as known at since or later. Until file is closed, it may
// hold a lease, for which new writers wait.
func (e *Entry) hasWriterSince(file *os.File, since time.Time) bool {
	if err := acquireReadLease(file, e.getFilesystem()); err == nil && !e.getFilesystem().hidesMappings || errors.Is(err, ErrHasWriter) {
		return err != nil
	}
	path, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	return err == nil && (slices.Contains(e.source.tree.writers.getResult(since, listWritableDescriptors)[filepath.Base(path)], path) ||
		e.hasWritableMapping(file, path, since))
}

// processScan caches what a scan of the caller's processes has found. That serves the files for which a lease does not tell.
// It is safe for concurrent use.
type processScan[Result any] struct {
	mutex  sync.Mutex
	result Result
	readAt time.Time
}

// getResult calls scanProcesses unless the last scan began at since or later.
func (s *processScan[Result]) getResult(since time.Time, scanProcesses func() Result) Result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readAt.Before(since) {
		s.readAt = time.Now()
		s.result = scanProcesses()
	}
	return s.result
}

// listWritableDescriptors returns their paths by base name.
func listWritableDescriptors() map[string][]string {
	paths := map[string][]string{}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is well formed
	for _, link := range links {
		// The mode of the link is that of the descriptor. Following it could hang on a dead file server.
		if info, err := os.Lstat(link); err == nil && info.Mode()&0o200 != 0 {
			target, _ := os.Readlink(link) // the descriptor may have been closed
			paths[filepath.Base(target)] = append(paths[filepath.Base(target)], target)
		}
	}
	return paths
}
