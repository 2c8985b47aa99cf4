package localsource

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// hiddenPrefix is put before the name of a file for the last moments before its removal. No walk yields such a name.
const hiddenPrefix = ".depotfs-unlinking-"

// ErrFollowedLink reports that an argument is a symbolic link, which stands for a file elsewhere.
var ErrFollowedLink = errors.New("it is a symbolic link, and its target was saved")

// hideFile renames a file, and lets a process that had looked up its name just before finish opening it. Tests replace it.
var hideFile = func(path, hiddenPath string) error {
	release := acquireCallSlot()
	err := os.Rename(path, hiddenPath)
	release()
	if err == nil {
		time.Sleep(250 * time.Millisecond)
	}
	return err
}

// Remove removes exactly this version of a regular file or symbolic link. It fails with ErrChanged, ErrHasWriter
// or ErrLeased, and keeps the file, if the path has another version or a process is known to be writing it.
// Where times cannot show a change, checkContent must accept the file's bytes. It needs no free space.
//
// No system call checks and unlinks a name at once, so the file is first renamed out of every writer's reach. It is
// then checked again, and put back if anything has happened. [RestoreInterruptedRemovals] does that after a crash.
func (e *Entry) Remove(checkContent func(io.ReaderAt) error) error {
	current, err := e.checkRemovable(e.Path, nil)
	if err != nil {
		return err
	}
	if current == e.version && e.HasReliableTimes() { // the removal of another hard link changes the ctime
		checkContent = nil
	}
	directory, name := filepath.Split(e.Path)
	path := directory + hiddenPrefix + name
	if err := hideFile(e.Path, path); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENAMETOOLONG) {
		path = e.Path
	} else if err != nil {
		return err
	}
	if _, err = e.checkRemovable(path, checkContent); err == nil {
		release := acquireCallSlot()
		err = os.Remove(path)
		release()
	}
	if err != nil && path != e.Path {
		return errors.Join(err, restoreFile(path, e.Path))
	} else if err == nil && e.IsArgument() {
		e.source.isRemoved.Store(true)
	}
	return err
}

// checkRemovable fails unless the file at path has no writer, and is the entry's version apart from its ctime.
func (e *Entry) checkRemovable(path string, checkContent func(io.ReaderAt) error) (fileVersion, error) {
	since := time.Now()
	defer acquireCallSlot()()
	if e.mode.IsRegular() {
		file, err := e.openPath(path) // on a network filesystem, this also refreshes the status
		if err != nil {
			return fileVersion{}, err
		}
		defer file.Close()
		if e.hasWriterSince(file, since) || path != e.Path && isLocked(file) {
			return fileVersion{}, ErrHasWriter
		}
		if checkContent != nil {
			if err := checkContent(file); err != nil {
				return fileVersion{}, err
			}
		}
	}
	refreshStatus(path)
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return fileVersion{}, err
	case e.mode.IsRegular() && e.IsArgument() && info.Mode().Type() == fs.ModeSymlink:
		return fileVersion{}, ErrFollowedLink
	case getFileVersion(info).getIdentity() != e.GetIdentity():
		return fileVersion{}, ErrChanged
	default:
		return getFileVersion(info), nil
	}
}

// isLocked reports whether a process has a write lock on file, as HDF5 has on every file that it writes. Most shared filesystems
// show the locks of all hosts. The test takes a lock itself, so it is only for a file that nobody can open any more.
func isLocked(file *os.File) bool {
	recordLock := unix.Flock_t{Type: unix.F_RDLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &recordLock) == nil && recordLock.Type != unix.F_UNLCK ||
		errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// restoreFile moves a hidden file to originalPath. If a writer has created another file there, it uses a numbered name.
func restoreFile(hiddenPath, originalPath string) error {
	for number, path := uint64(1), originalPath; ; number++ {
		if err := renameWithoutReplacing(hiddenPath, path); !errors.Is(err, fs.ErrExist) {
			return err
		}
		path = fingerprint.FormatNumberedName(originalPath, number)
	}
}

// renameWithoutReplacing uses a hard link, which unlike RENAME_NOREPLACE also works on network filesystems.
func renameWithoutReplacing(oldPath, newPath string) error {
	linkErr := os.Link(oldPath, newPath)
	oldInfo, err := os.Lstat(oldPath)
	if err != nil {
		return err
	}
	newInfo, err := os.Lstat(newPath)
	switch {
	case linkErr == nil || err == nil && os.SameFile(oldInfo, newInfo): // a crash may have come after the link
		return os.Remove(oldPath)
	case err == nil || errors.Is(linkErr, fs.ErrExist):
		return fs.ErrExist
	default: // the filesystem has no hard links, or the file is another user's
		return os.Rename(oldPath, newPath)
	}
}

// RestoreInterruptedRemovals puts back the files that a killed process was removing at or below paths.
// A process that is still removing one then only keeps it.
func RestoreInterruptedRemovals(paths []string) error {
	var errs []error
	for _, path := range paths {
		directory, name := filepath.Split(path)
		if _, err := os.Lstat(directory + hiddenPrefix + name); err == nil {
			errs = append(errs, restoreFile(directory+hiddenPrefix+name, path))
		}
		errs = append(errs, restoreDirectory(strings.TrimSuffix(cmp.Or(path, "."), "/")+"/"))
	}
	return errors.Join(errs...)
}

// restoreDirectory takes a path that ends in a slash.
func restoreDirectory(directory string) error {
	children, _ := os.ReadDir(directory) // the upload reports a directory that it cannot read
	var errs []error
	for _, child := range children {
		if child.IsDir() {
			errs = append(errs, restoreDirectory(directory+child.Name()+"/"))
		} else if name, isHidden := strings.CutPrefix(child.Name(), hiddenPrefix); isHidden {
			if err := restoreFile(directory+child.Name(), directory+name); !IsAbsent(err) {
				errs = append(errs, err)
			}
		}
	}
	return errors.Join(errs...)
}
