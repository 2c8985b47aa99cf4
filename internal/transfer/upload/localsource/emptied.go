package localsource

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/clock"
)

// No portable call shows that a process of another host has a file open, and what it writes to an unlinked file is lost.
// While such writers may be running, a saved file is therefore emptied instead of unlinked. Its inode stays in a hidden
// directory, where later writes land, and where every walk finds them. See journal/watch.md.

const (
	// EmptiedDirectoryName is the subdirectory that has the emptied files of a directory.
	EmptiedDirectoryName = ".depotfs-emptied"
	// maxWriterPause is the age at which a file is taken to have no writer. It covers the time limit of most batch jobs.
	maxWriterPause = 7 * 24 * time.Hour
)

// ErrWrittenAfterRemoval reports that a writer went on after its file had been saved and emptied.
var ErrWrittenAfterRemoval = errors.New("was written again after it had been saved and removed, so the saved file is incomplete")

// MayHaveUnseenWriter reports whether a regular file may be open for writing although HasWriter finds no such process:
// it has been written recently, and is on a filesystem that other hosts share, or the caller cannot have a lease on it.
func (e *Entry) MayHaveUnseenWriter() bool {
	status, hasStatus := e.Sys().(*syscall.Stat_t)
	mayLease := hasStatus && (os.Geteuid() == 0 || os.Geteuid() == int(status.Uid))
	return e.Mode().IsRegular() && (!mayLease || !e.getFilesystem().isLocal) && isRecentlyWritten(e)
}

func isRecentlyWritten(info fs.FileInfo) bool {
	return clock.Wall().Sub(info.ModTime()) < maxWriterPause
}

// GetFreeBytes returns the space that is available on the entry's filesystem, or zero if that is unknown.
func (e *Entry) GetFreeBytes() int64 {
	var status unix.Statfs_t
	_ = unix.Statfs(e.Path, &status)
	return int64(status.Bavail) * int64(status.Bsize) //nolint:unconvert // the field's type depends on the platform
}

// formatVersionPrefix records the saved version in a name, which tells a file that has kept its bytes from one that was written again.
func formatVersionPrefix(version fileVersion) string {
	return fmt.Sprintf("%d_%d_", version.Size, version.ModificationTime)
}

func formatEmptiedName(name string, version fileVersion) string {
	prefix := formatVersionPrefix(version) + rand.Text()[:8] + "_"
	return prefix + name[:min(len(name), maxNameLength-len(prefix))]
}

// emptyFile takes the quarantined entry of the file that was in directory. It leaves the file in quarantine if it fails.
func (e *Entry) emptyFile(directory string) error {
	defer acquireCallSlot()()
	file, err := e.openForEmptying()
	if err != nil {
		return err
	}
	if file != nil {
		defer file.Close()
		if isLocked(file) {
			return ErrHasWriter
		}
	}
	emptiedPath := directory + EmptiedDirectoryName + "/" + formatEmptiedName(e.Name(), e.version)
	if err := os.Mkdir(directory+EmptiedDirectoryName, fs.ModePerm); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	e.source.tree.emptiedParents.Store(directory, nil)
	if err := os.Rename(e.Path, emptiedPath); err != nil || file == nil {
		return err
	}
	info, err := statWithoutCache(emptiedPath)
	if err == nil && formatVersionPrefix(getFileVersion(info)) != formatVersionPrefix(e.version) {
		err = ErrChanged
	}
	if err == nil {
		err = file.Truncate(0)
	}
	if err != nil {
		return errors.Join(err, os.Rename(emptiedPath, e.Path))
	}
	return nil
}

// openForEmptying returns nil for a file that must keep its bytes: it has another link, or is another user's and not writable.
func (e *Entry) openForEmptying() (*os.File, error) {
	if countLinks(e) > 1 {
		return nil, nil
	}
	const ownerWriteAccess = 0o200
	if e.Mode()&ownerWriteAccess == 0 && os.Chmod(e.Path, e.Mode()|ownerWriteAccess) == nil {
		defer func() { _ = os.Chmod(e.Path, e.Mode()) }() // the mode matters only if the file is put back
	}
	file, err := os.OpenFile(e.Path, os.O_WRONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0)
	switch {
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ETXTBSY):
		return nil, nil
	case errors.Is(err, syscall.EWOULDBLOCK):
		return nil, ErrLeased
	default:
		return file, err
	}
}

// isLocked reports whether a process has a lock on file, as HDF5 has on every file that it has open. Most shared filesystems
// show the locks of all hosts. The test takes a lock itself, so it is only for a file that nobody can open any more.
func isLocked(file *os.File) bool {
	recordLock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &recordLock) == nil && recordLock.Type != unix.F_UNLCK ||
		errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// statWithoutCache is [os.Lstat] with an answer from the file server.
func statWithoutCache(path string) (fs.FileInfo, error) {
	if file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOFOLLOW, 0); err == nil {
		file.Close()
	}
	refreshStatus(path)
	return os.Lstat(path)
}

// emptiedFile is an entry of an emptied directory.
type emptiedFile struct {
	fs.FileInfo
	path string
}

// listEmptiedFiles takes a path that is empty or ends in a slash. It yields an error for each file that has been written since it was emptied.
func listEmptiedFiles(directory string) iter.Seq2[emptiedFile, error] {
	return func(yield func(emptiedFile, error) bool) {
		for names, err := range readNamePages(directory + EmptiedDirectoryName) {
			if err != nil && !IsAbsent(err) && !yield(emptiedFile{}, err) {
				return
			}
			for _, name := range names {
				if file, err := checkEmptiedFile(directory, name); !IsAbsent(err) && !yield(file, err) {
					return
				}
			}
		}
	}
}

func checkEmptiedFile(directory, name string) (emptiedFile, error) {
	path := directory + EmptiedDirectoryName + "/" + name
	info, err := statWithoutCache(path)
	if err == nil && info.Size() > 0 && !strings.HasPrefix(name, formatVersionPrefix(getFileVersion(info))) {
		fields := strings.SplitN(name, "_", 4)
		err = fmt.Errorf("%s%s %w; the later bytes are in %s, and put fails until you move that file", directory, fields[len(fields)-1], ErrWrittenAfterRemoval, path)
	}
	return emptiedFile{info, path}, err
}

// RemoveEmptiedFiles unlinks the emptied files of the tree that have not been written since. Unless their writers
// have ended, it keeps the recent ones, and counts them. It returns the first error.
func (t *Tree) RemoveEmptiedFiles(haveWritersEnded bool) (keptCount int, firstErr error) {
	for key := range t.emptiedParents.Range {
		directory := key.(string) //nolint:forcetypeassert // the map has no other keys
		for file, err := range listEmptiedFiles(directory) {
			if err == nil && !haveWritersEnded && isRecentlyWritten(file) {
				keptCount++
			} else if err == nil {
				err = os.Remove(file.path)
			}
			if !IsAbsent(err) { // another host may have unlinked it
				firstErr = cmp.Or(firstErr, err)
			}
		}
		_ = syscall.Rmdir(directory + EmptiedDirectoryName) // it stays if a file does
	}
	return keptCount, firstErr
}
