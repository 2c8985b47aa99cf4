package localsource

import (
	"cmp"
	"errors"
	"fmt"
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

// hideFile renames a file. Tests replace it.
var hideFile = func(directory *os.Root, name, hiddenName string) error {
	defer acquireCallSlot()()
	return directory.Rename(name, hiddenName)
}

// waitForOpens lets a process that had looked up a name just before hideFile finish opening it. Tests replace it.
var waitForOpens = func() { time.Sleep(250 * time.Millisecond) }

// Remove removes exactly this version of a regular file or symbolic link. It fails with ErrChanged, ErrHasWriter
// or ErrLeased, and keeps the file, if the path has another version or a process is known to be writing it.
// The caller must have checked the entry's bytes. Where times cannot show a change since, checkContent must accept them again.
// It needs no free space.
//
// No system call checks and unlinks a name at once, so the file is first renamed out of every writer's reach. It is
// then checked again, and put back if anything has happened. [RestoreInterruptedRemovals] does that after a crash.
func (e *Entry) Remove(checkContent func(io.ReaderAt) error) error {
	directoryPath, name := filepath.Split(e.Path)
	tree := e.source.tree
	directory, id, err := tree.directories.acquireDirectory(directoryPath)
	if err != nil {
		return err
	}
	defer tree.directories.releaseDirectory(id)
	current, err := e.checkRemovable(directory, name, func(*os.File) error { return nil })
	if err != nil {
		return err
	}
	hiddenName := hiddenPrefix + name
	if err = hideFile(directory, name, hiddenName); err == nil {
		waitForOpens()
	} else if hiddenName = name; !needsSpace(err) {
		return err
	}
	if err = e.checkHiddenFile(directory, hiddenName, current, checkContent); err == nil {
		err = unlinkEntry(directory, hiddenName)
	}
	if err != nil && hiddenName != name {
		return errors.Join(err, restoreFile(directory, name))
	}
	e.recordRemoval(err)
	return err
}

// needsSpace reports whether a rename has failed for lack of room for the new name.
func needsSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENAMETOOLONG)
}

func unlinkEntry(directory *os.Root, name string) error {
	defer acquireCallSlot()()
	return directory.Remove(name)
}

func (e *Entry) recordRemoval(err error) {
	if err == nil && e.RelativePath == e.source.name {
		e.source.isRemoved.Store(true)
	}
}

// checkHiddenFile is the last check of a file. current is the version that it had just before it was hidden.
func (e *Entry) checkHiddenFile(directory *os.Root, hiddenName string, current fileVersion, checkContent func(io.ReaderAt) error) error {
	_, err := e.checkRemovable(directory, hiddenName, func(file *os.File) error {
		if isLocked(file) {
			return ErrHasWriter
		} else if current == e.version && e.HasReliableTimes() { // the removal of another hard link changes the ctime
			return nil
		}
		return checkContent(file)
	})
	return err
}

// checkRemovable fails unless the file of that name has no writer, passes checkFile, and is the entry's version apart from its ctime.
func (e *Entry) checkRemovable(directory *os.Root, name string, checkFile func(*os.File) error) (fileVersion, error) {
	since := time.Now()
	defer acquireCallSlot()()
	if e.mode.IsRegular() {
		file, err := e.openPath(name, directory.OpenFile, directory.Lstat) // on a network filesystem, this also refreshes the status
		if err != nil {
			return fileVersion{}, err
		}
		defer file.Close()
		if e.hasWriterSince(file, since) {
			return fileVersion{}, ErrHasWriter
		} else if err := checkFile(file); err != nil {
			return fileVersion{}, err
		}
		refreshStatus(file)
	}
	info, err := directory.Lstat(name)
	switch {
	case err != nil:
		return fileVersion{}, err
	case getFileVersion(info).getIdentity() != e.GetIdentity():
		return fileVersion{}, ErrChanged
	default:
		return getFileVersion(info), nil
	}
}

// isBeingRemoved reports whether an entry that a scan has missed, or a directory above it, was only hidden for its last check.
func (i *scanItem) isBeingRemoved() bool {
	if i.parent == nil {
		return false
	}
	hasName := func(name string) bool {
		_, info, err := i.source.readStatus(filepath.Join(i.parent.getRelativePath(), name))
		return err == nil && getFileVersion(info).getIdentity() == i.version.getIdentity()
	}
	for ancestor := i.parent; ancestor.parent != nil; ancestor = ancestor.parent {
		if _, _, err := i.source.readStatus(filepath.Join(ancestor.parent.getRelativePath(), hiddenPrefix+ancestor.name)); err == nil {
			return true
		}
	}
	return hasName(hiddenPrefix+i.name) || hasName(i.name)
}

// isLocked reports whether a process has a write lock on file, as HDF5 has on every file that it writes. Most shared filesystems
// show the locks of all hosts. The test takes a lock itself, so it is only for a file that is about to be unlinked.
func isLocked(file *os.File) bool {
	recordLock := unix.Flock_t{Type: unix.F_RDLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &recordLock) == nil && recordLock.Type != unix.F_UNLCK ||
		errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// restoreFile gives a hidden file its originalName. If a writer has created another file there, it uses a numbered name.
func restoreFile(directory *os.Root, originalName string) error {
	return restoreEntry(directory, hiddenPrefix+originalName, originalName)
}

func restoreEntry(directory *os.Root, hiddenName, originalName string) error {
	for number, path := uint64(1), originalName; ; number++ {
		if err := renameWithoutReplacing(directory, hiddenName, path); !errors.Is(err, fs.ErrExist) {
			return err
		}
		path = fingerprint.FormatNumberedName(originalName, number)
	}
}

func restoreFileAt(directoryPath, originalName string) error {
	directory, _, err := openDirectory(directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := restoreFile(directory, originalName); err != nil {
		return fmt.Errorf("restoring %s%s: %w", directoryPath, originalName, err)
	}
	return nil
}

// renameWithoutReplacing uses a hard link, which unlike RENAME_NOREPLACE also works on network filesystems.
func renameWithoutReplacing(directory *os.Root, oldPath, newPath string) error {
	linkErr := directory.Link(oldPath, newPath)
	oldInfo, err := directory.Lstat(oldPath)
	if err != nil {
		return err
	}
	newInfo, err := directory.Lstat(newPath)
	switch {
	case linkErr == nil || err == nil && os.SameFile(oldInfo, newInfo): // a crash may have come after the link
		return directory.Remove(oldPath)
	case err == nil || errors.Is(linkErr, fs.ErrExist):
		return fs.ErrExist
	default: // the filesystem has no hard links, or the entry is a directory or another user's
		return directory.Rename(oldPath, newPath)
	}
}

// RestoreInterruptedRemovals puts back the entries that a killed process was checking at or below paths.
// A process that is still removing one then only keeps it.
func RestoreInterruptedRemovals(paths []string) error {
	var errs []error
	for _, path := range paths {
		directory, name := filepath.Split(strings.TrimRight(path, "/"))
		if _, err := os.Lstat(directory + hiddenPrefix + name); err == nil {
			errs = append(errs, restoreFileAt(directory, name))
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
		if name, isHidden := strings.CutPrefix(child.Name(), hiddenPrefix); isHidden {
			if err := restoreFileAt(directory, name); !IsAbsent(err) {
				errs = append(errs, err)
			}
		} else if child.IsDir() {
			errs = append(errs, restoreDirectory(directory+child.Name()+"/"))
		}
	}
	return errors.Join(errs...)
}
