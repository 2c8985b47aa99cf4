// Package localsource reads the local files of an upload. It walks directory trees in bounded
// memory, and it returns only bytes that belong to the version of a file that the walk saw.
package localsource

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/wait"
)

var (
	// ErrChanged reports that a file was modified, replaced or removed after its status was read.
	ErrChanged = errors.New("source changed during the upload")
	// ErrLeased reports that another process, such as a file server, has a write lease on a file.
	// The failed call has asked it to give the lease up.
	ErrLeased = errors.New("another process has a lease on the file")
)

const (
	// Upper bounds of a filesystem's timestamp resolution, with and without fractional seconds.
	fineTimestampResolution   = 20 * time.Millisecond
	coarseTimestampResolution = 2 * time.Second

	// maxFileServerSkew bounds how far the clock that sets a file's ctime may lag this machine's.
	maxFileServerSkew = 10 * time.Minute

	leasePollInterval = 20 * time.Millisecond
)

// callSlots bounds the goroutines that look at files at once. Each takes a thread, and may take a descriptor.
var callSlots = make(chan struct{}, max(1, min(64, budget.Get().BlockingCalls/2, budget.Get().LocalFiles/4)))

func acquireCallSlot() (release func()) {
	callSlots <- struct{}{}
	return func() { <-callSlots }
}

// Entry is one version of a local file, directory or symbolic link. An upload may hold millions, so it is kept small.
type Entry struct {
	// Path locates the entry in the local filesystem.
	Path string
	// RelativePath is the slash-separated path below the root of the tree; empty for the root.
	RelativePath string

	source      *source
	version     fileVersion
	modTime     time.Time
	readableAt  time.Time
	mode        fs.FileMode
	protectOnce sync.Once
	// mayHaveHadWriter is set by the first read. A write call sets the times at its start, so one that is in progress shows no change.
	mayHaveHadWriter atomic.Bool
	isRecent         bool // an older file is taken to have no writer, unless a lease shows one
	isHardLinked     bool
}

func newEntry(source *source, path, relativePath string, info fs.FileInfo) *Entry {
	version := getFileVersion(info)
	delay := computeReadDelay(time.Unix(0, version.ChangeTime), clock.Wall())
	if strings.HasSuffix(path, relativePath) {
		relativePath = path[len(path)-len(relativePath):] // shares its memory
	}
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	return &Entry{
		Path: path, RelativePath: relativePath, source: source, version: version, isHardLinked: hasStatus && status.Nlink > 1,
		mode: limitModeByACL(path, info.Mode()), modTime: info.ModTime(), readableAt: time.Now().Add(delay), isRecent: delay > 0,
	}
}

// Mode is as in [fs.FileInfo], without the permissions that an access control list denies to any user.
func (e *Entry) Mode() fs.FileMode { return e.mode }

// IsDir is as in [fs.FileInfo].
func (e *Entry) IsDir() bool { return e.mode.IsDir() }

// IsSavable reports whether the entry is a regular file, a directory or a symbolic link.
func (e *Entry) IsSavable() bool { return e.mode.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 }

// Size is the length of a regular file, and zero for any other entry.
func (e *Entry) Size() int64 {
	if !e.mode.IsRegular() {
		return 0
	}
	return e.version.Size
}

// IsHardLinked reports whether the entry has more than one name.
func (e *Entry) IsHardLinked() bool { return e.isHardLinked }

// ModTime is as in [fs.FileInfo].
func (e *Entry) ModTime() time.Time { return e.modTime }

// ChangeTime is the entry's ctime.
func (e *Entry) ChangeTime() time.Time { return time.Unix(0, e.version.ChangeTime) }

// WriteTime is when the entry was last written. A chmod or a copy moves only its ctime, and its mtime may be set to any value.
func (e *Entry) WriteTime() time.Time {
	return time.Unix(0, min(e.version.ChangeTime, e.version.ModificationTime))
}

// IsOnSharedFilesystem reports whether a process on another host may write the entry.
func (e *Entry) IsOnSharedFilesystem() bool { return e.getFilesystem().isShared }

// computeReadDelay returns how long after a stat the first read must wait. Two writes within one
// timestamp tick share a ctime, so a read within that tick could miss the second one undetected.
func computeReadDelay(changeTime, now time.Time) time.Duration {
	switch {
	case now.Sub(changeTime) > maxFileServerSkew:
		return 0
	case changeTime.Nanosecond()%int(10*time.Millisecond) == 0:
		return coarseTimestampResolution
	default:
		return fineTimestampResolution
	}
}

// openFile opens the entry's path, which may hold another version by now.
func (e *Entry) openFile() (*os.File, error) { return e.openPath(e.Path, os.OpenFile, os.Stat) }

func (e *Entry) openPath(path string, openFile func(string, int, fs.FileMode) (*os.File, error), statFile func(string) (fs.FileInfo, error)) (*os.File, error) {
	// O_NONBLOCK keeps the open from blocking if the path has been replaced by a FIFO.
	file, err := openFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		// With the flag, a read of a file that is on tape fails with EAGAIN instead of waiting for its recall.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) // it cannot fail for an open descriptor
		if filesystem := e.getFilesystem(); filesystem.cachesStatus && !filesystem.hasChangeTime {
			refreshStatus(file) // on NFS and BeeGFS the open has done it
		}
		return file, nil
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s: %w", e.Path, ErrLeased)
	} else if changeErr := e.checkVersion(statFile(path)); changeErr != nil {
		return nil, changeErr
	}
	return nil, err
}

// Open opens a regular file for reads that tolerate changes. If another process has a lease on it,
// Open calls onWait and waits. The kernel revokes a lease that is not given up, by default after 45 s.
func (e *Entry) Open(ctx context.Context, onWait func(reason error)) (*os.File, error) {
	file, err := e.openFile()
	for attempt := 0; errors.Is(err, ErrLeased); attempt++ {
		if attempt == 0 {
			onWait(err)
		}
		if err := wait.Sleep(ctx, leasePollInterval); err != nil {
			return nil, err
		}
		file, err = e.openFile()
	}
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		_ = file.Close()
		return nil, e.checkVersion(info, err)
	}
	e.prepareRead(file)
	return file, nil
}

// RevalidateCache makes the later reads of file, which Open has returned, see what other hosts have written by now.
// The cache belongs to the inode, so it suffices to open that again, whatever its name has become.
func (e *Entry) RevalidateCache(file *os.File) error {
	if !e.getFilesystem().cachesStatus {
		return nil
	}
	reopened, err := e.openPath(fmt.Sprint("/proc/self/fd/", file.Fd()), os.OpenFile, os.Stat)
	if err != nil {
		reopened, err = e.openFile()
	}
	if err != nil {
		return err
	}
	return reopened.Close()
}

// prepareRead returns once any further write to the entry's file would change its times.
func (e *Entry) prepareRead(file *os.File) {
	if e.getFilesystem().keepsChangeTime(e.version.ChangeTime) {
		time.Sleep(time.Until(e.readableAt))
		e.protectOnce.Do(func() { e.mayHaveHadWriter.Store(protectMappedPages(file, e.getFilesystem(), e.isRecent)) })
	}
}

// CheckUnchanged returns ErrChanged if the regular file no longer has the entry's status.
func (e *Entry) CheckUnchanged() error {
	if e.Size() == 0 && e.HasReliableTimes() {
		time.Sleep(time.Until(e.readableAt)) // before a slot is held
	}
	defer acquireCallSlot()()
	if e.Size() == 0 { // nothing else reads an empty file
		_, err := e.ReadAt(nil, 0)
		return err
	}
	if !e.getFilesystem().cachesStatus {
		return e.checkVersion(os.Stat(e.Path))
	}
	file, err := e.openFile() // an open asks the server
	if err != nil {
		return err
	}
	defer file.Close()
	return e.checkVersion(file.Stat())
}

// IsCurrent reports whether the entry's status is known to be recent, and not that of a cache.
func (e *Entry) IsCurrent() bool { return !e.getFilesystem().cachesStatus || e.CheckUnchanged() == nil }

func (e *Entry) checkVersion(info fs.FileInfo, statErr error) error {
	if IsAbsent(statErr) || IsStale(statErr) || statErr == nil && getFileVersion(info) != e.version {
		return fmt.Errorf("%s: %w", e.Path, ErrChanged)
	}
	return statErr
}

// IsStale reports whether a file server has rejected a handle. The entry may have been removed on another host, or be
// unreadable: only a new lookup of its path tells.
func IsStale(err error) bool { return errors.Is(err, syscall.ESTALE) }

// IsAbsent reports whether err means that a path no longer leads to an entry.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
