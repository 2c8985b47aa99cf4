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
	return e.RelativePath == "" || len(e.source.tree.writers.findPaths(filepath.Base(e.Path), time.Now().Add(-maxWriterTableAge))) > 0
}

// hasWriterSince is HasWriter for the entry's open file, as known at since or later. Until file is closed, it may
// hold a lease, for which new writers wait.
func (e *Entry) hasWriterSince(file *os.File, since time.Time) bool {
	if err := acquireReadLease(file, e.getFilesystem()); err == nil && !e.getFilesystem().hidesMappings || errors.Is(err, ErrHasWriter) {
		return err != nil
	}
	path, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(file.Fd())))
	tree, baseName := e.source.tree, filepath.Base(path)
	return err == nil && (slices.Contains(tree.writers.findPaths(baseName, since), path) ||
		tree.mappings.hasFile(file, path, e.version.Inode, since))
}

// writerTable has the paths that the caller's other processes can write. It serves the files for which
// a lease does not tell. It is safe for concurrent use.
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
		for _, path := range listWritableDescriptors() {
			w.paths[filepath.Base(path)] = append(w.paths[filepath.Base(path)], path)
		}
	}
	return w.paths[baseName]
}

func listWritableDescriptors() (paths []string) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is well formed
	for _, link := range links {
		// The mode of the link is that of the descriptor. Following it could hang on a dead file server.
		if info, err := os.Lstat(link); err == nil && info.Mode()&0o200 != 0 {
			target, _ := os.Readlink(link) // the descriptor may have been closed
			paths = append(paths, target)
		}
	}
	return paths
}
