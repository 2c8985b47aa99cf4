package localsource

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	quarantinePrefix = ".depotfs-removing-"
	maxNameLength    = 255
)

// ErrFollowedLink reports that an argument is a symbolic link, which stands for a file elsewhere.
var ErrFollowedLink = errors.New("it is a symbolic link, and its target was saved")

// linkMutexes order the removals of the hard links of one inode, each of which changes the ctime of the others.
var linkMutexes [1024]sync.Mutex

// waitInQuarantine lets a process that had looked up the file's name just before the rename finish opening it. Tests replace it.
var waitInQuarantine = func() { time.Sleep(250 * time.Millisecond) }

// quarantineName is that of the directory in which this process keeps the files of one directory just before it removes them.
var quarantineName = fmt.Sprintf("%s%d-%s", quarantinePrefix, os.Getpid(), rand.Text()[:8])

// quarantines counts the removals in progress by the path of their quarantine directory.
var quarantines = struct {
	sync.Mutex
	counts map[string]int
}{counts: map[string]int{}}

// Remove removes exactly this version of a regular file or symbolic link. It fails with ErrChanged, ErrHasWriter
// or ErrLeased, and keeps the file, if the path has another version or a process of this host may still write to it.
// Where times cannot show a change, checkContent must accept the file's bytes.
//
// No system call checks and unlinks a name at once, so the file is first renamed out of every writer's reach. It is
// then checked again, and put back if anything has happened. [RestoreInterruptedRemovals] does that after a crash.
//
// With keepsInode, the file is only emptied and hidden, until [Tree.RemoveEmptiedFiles].
func (e *Entry) Remove(checkContent func(io.ReaderAt) error, keepsInode bool) error {
	hasOtherLinks := e.Mode().IsRegular() && countLinks(e) > 1
	if hasOtherLinks {
		mutex := &linkMutexes[e.version.Inode%uint64(len(linkMutexes))]
		mutex.Lock()
		defer mutex.Unlock()
	}
	if hasOtherLinks || e.IsArgument() {
		info, err := os.Lstat(e.Path)
		if err != nil {
			return err
		} else if e.Mode().IsRegular() && e.IsArgument() && info.Mode().Type() == fs.ModeSymlink {
			return ErrFollowedLink
		}
		if current := newEntry(e.source, e.Path, e.RelativePath, info); hasOtherLinks && current.version.differsOnlyInChangeTime(e.version) {
			return current.removeVersion(checkContent, keepsInode)
		}
	}
	if e.HasReliableTimes() || !e.Mode().IsRegular() {
		checkContent = nil
	}
	return e.removeVersion(checkContent, keepsInode)
}

func countLinks(info fs.FileInfo) uint64 {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		return uint64(status.Nlink) //nolint:unconvert // the field's type depends on the platform
	}
	return 1
}

// removeVersion takes a nil checkContent if the entry's status proves its content.
func (e *Entry) removeVersion(checkContent func(io.ReaderAt) error, keepsInode bool) error {
	directory, name := filepath.Split(e.Path)
	quarantine := directory + quarantineName
	if err := enterQuarantine(quarantine); err != nil {
		return err
	}
	defer leaveQuarantine(quarantine)
	quarantinedPath := quarantine + "/" + name
	if err := e.whileUnchanged(func() error { return os.Rename(e.Path, quarantinedPath) }); err != nil {
		return err
	}
	if err := e.removeQuarantined(quarantinedPath, checkContent, keepsInode); err != nil {
		return errors.Join(err, restoreFile(quarantinedPath, e.Path))
	}
	return nil
}

func (e *Entry) removeQuarantined(quarantinedPath string, checkContent func(io.ReaderAt) error, keepsInode bool) error {
	info, err := os.Lstat(quarantinedPath)
	if err != nil {
		return err
	}
	moved := newEntry(e.source, quarantinedPath, e.RelativePath, info)
	if moved.version != e.version && !moved.version.differsOnlyInChangeTime(e.version) { // the rename may have set that
		return ErrChanged
	}
	waitInQuarantine()
	moved.isRecent = false
	if checkContent != nil {
		// Nothing can open the file any more, so one that has no writer now stays as it is read.
		if err := moved.whileUnchanged(func() error { return nil }); err != nil {
			return err
		}
		if err := cmp.Or(checkContent(moved), moved.CheckUnchanged()); err != nil {
			return err
		}
	}
	if !keepsInode {
		return moved.whileUnchanged(func() error { return os.Remove(quarantinedPath) })
	}
	if err := moved.whileUnchanged(func() error { return nil }); err != nil {
		return err
	}
	directory, _ := filepath.Split(e.Path)
	return moved.emptyFile(directory)
}

// whileUnchanged calls change if the path still has the entry's version and no writer. Where the
// caller can have a lease, no process of this host can begin to write before change returns.
func (e *Entry) whileUnchanged(change func() error) error {
	since := time.Now()
	defer acquireCallSlot()()
	if e.Mode().IsRegular() {
		file, err := e.openFile()
		if err != nil {
			return err
		}
		defer file.Close()
		if e.hasWriterSince(file, since) {
			return ErrHasWriter
		}
	}
	if err := e.checkVersion(os.Lstat(e.Path)); err != nil {
		return err
	}
	return change()
}

func enterQuarantine(path string) error {
	quarantines.Lock()
	defer quarantines.Unlock()
	if quarantines.counts[path] == 0 {
		if err := os.Mkdir(path, 0o700); IsAbsent(err) {
			return ErrChanged
		} else if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	quarantines.counts[path]++
	return nil
}

func leaveQuarantine(path string) {
	quarantines.Lock()
	defer quarantines.Unlock()
	quarantines.counts[path]--
	if quarantines.counts[path] == 0 {
		delete(quarantines.counts, path)
		_ = os.Remove(path) // a file that could not be put back stays there, and has been reported
	}
}

// restoreFile moves a quarantined file to originalPath. If a writer has created another file there, it uses a numbered name.
func restoreFile(quarantinedPath, originalPath string) error {
	for number := 0; ; number++ {
		path := originalPath
		if number > 0 {
			path = FormatNumberedName(originalPath, uint64(number))
		}
		if err := renameWithoutReplacing(quarantinedPath, path); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

// FormatNumberedName returns the name of an earlier version of the file at path, as "mv --backup=numbered" spells it.
func FormatNumberedName(path string, number uint64) string {
	directory, name := filepath.Split(path)
	suffix := fmt.Sprintf(".~%d~", number)
	return directory + name[:min(len(name), maxNameLength-len(suffix))] + suffix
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
func RestoreInterruptedRemovals(paths []string) error {
	var errs []error
	isSearched := map[string]bool{}
	for _, path := range paths {
		info, err := os.Stat(path)
		isTree := err == nil && info.IsDir()
		if !isTree {
			path, _ = filepath.Split(path)
		}
		if path = strings.TrimSuffix(cmp.Or(path, "."), "/") + "/"; isTree || !isSearched[path] {
			isSearched[path], errs = true, append(errs, restoreDirectory(path, isTree))
		}
	}
	return errors.Join(errs...)
}

// restoreDirectory takes a path that ends in a slash.
func restoreDirectory(directory string, isRecursive bool) error {
	children, _ := os.ReadDir(directory) // the upload reports a directory that it cannot read
	var errs []error
	for _, child := range children {
		switch path := directory + child.Name() + "/"; {
		case child.IsDir() && isAbandonedQuarantine(child.Name()):
			files, err := os.ReadDir(path)
			for _, file := range files {
				err = errors.Join(err, restoreFile(path+file.Name(), directory+file.Name()))
			}
			errs = append(errs, cmp.Or(err, os.Remove(path)))
		case child.IsDir() && isRecursive:
			errs = append(errs, restoreDirectory(path, true))
		}
	}
	return errors.Join(errs...)
}

// isRemovalDirectory reports whether name is that of a directory with files that any process is removing, or has emptied. No walk enters one.
func isRemovalDirectory(name string) bool {
	return strings.HasPrefix(name, quarantinePrefix) || name == EmptiedDirectoryName
}

// isAbandonedQuarantine may mistake a process of another host for a dead one. That process then only keeps its file.
func isAbandonedQuarantine(name string) bool {
	var processID int
	if _, err := fmt.Sscanf(name, quarantinePrefix+"%d-", &processID); err != nil || processID <= 0 || name == quarantineName {
		return false
	}
	return processID == os.Getpid() || syscall.Kill(processID, 0) != nil
}
