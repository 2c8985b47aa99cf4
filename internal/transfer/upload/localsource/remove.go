package localsource

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// hiddenPrefix is put before the name of a file for the last moments before its removal. No walk yields such a name.
const hiddenPrefix = ".depotfs-unlinking-"

// deletingPrefix, an inode number and a hyphen are put before the name of a directory that has passed its last check.
// It is never put back, because it may lack files.
const deletingPrefix = ".depotfs-deleting-"

func isHiddenName(name string) bool {
	return strings.HasPrefix(name, hiddenPrefix) || strings.HasPrefix(name, deletingPrefix)
}

// GetRemovedName returns the former relative path of a remainder from [Tree.PrepareRemovals].
func GetRemovedName(remainder string) string {
	_, name, _ := strings.Cut(strings.TrimPrefix(path.Base(remainder), deletingPrefix), "-")
	return path.Join(GetParent(remainder), name)
}

// hideFile renames a file. Tests replace it.
var hideFile = func(directory *os.Root, name, hiddenName string) error {
	defer acquireCallSlot()()
	return directory.Rename(name, hiddenName)
}

// waitForOpens lets a process that had looked up a name just before hideFile finish opening it. Tests replace it.
var waitForOpens = func() { time.Sleep(250 * time.Millisecond) }

// RemoveMarker unlinks a file that holds no data, unless it has been written again.
func (e *Entry) RemoveMarker() error {
	info, err := os.Lstat(e.Path)
	if err == nil && getFileVersion(info).getIdentity() != e.GetIdentity() {
		return ErrChanged
	} else if err == nil {
		err = os.Remove(e.Path)
	}
	if e.recordRemoval(err); IsAbsent(err) {
		return nil
	}
	return err
}

// Remove removes exactly these versions of entries, which are a file, a symbolic link, or a directory and then its contents in the
// order of a walk. It removes all or none, and no part of a directory stays under its name. Any other entry stays. It fails with
// ErrChanged, ErrHasWriter or ErrLeased if a path has another version or a process is known to be writing it. The caller must
// have checked the bytes. Where times cannot show a change since, checkContent must accept them again; it gets an index of entries.
//
// No system call checks and unlinks a name at once, so the first entry is renamed out of every writer's reach. All are then checked
// again, and put back if anything has happened. [RestoreInterruptedRemovals] does that after a crash. Where there is no room for
// that name, or a directory cannot be renamed, they are checked and removed in place.
func Remove(entries []*Entry, checkContent func(index int, data io.ReaderAt) error) error {
	root := entries[0]
	if slices.ContainsFunc(entries, func(e *Entry) bool { return e.source != root.source }) {
		return errors.New("it is merged from several directories")
	}
	for index, entry := range entries[1:] {
		if parent := entries[index]; GetParent(entry.RelativePath) == parent.RelativePath { // a read-only directory would stop the removal halfway
			if err := unix.Faccessat(unix.AT_FDCWD, parent.Path, unix.W_OK, unix.AT_EACCESS); err != nil {
				return &os.PathError{Op: "access", Path: parent.Path, Err: err}
			}
		}
	}
	parentPath, name := filepath.Split(strings.TrimRight(root.Path, "/"))
	if info, err := os.Lstat(parentPath + name); root.IsDir() && (err != nil || !info.IsDir() || name == "..") {
		parentPath, name = root.Path, "."
	}
	parent, id, err := root.source.tree.directories.acquireDirectory(parentPath)
	if err != nil {
		return err
	}
	defer root.source.tree.directories.releaseDirectory(id)
	r := removal{entries: entries, parent: parent, name: name}
	if err = r.hideAndCheck(checkContent); err == nil {
		err = r.unlinkEntries(name)
	}
	if err != nil && r.name != name && !r.hasUnlinked.Load() {
		return errors.Join(err, restoreEntry(parent, r.name, name))
	}
	return err
}

// removal is the state of Remove.
type removal struct {
	entries     []*Entry
	parent      *os.Root
	name        string // that the first entry has now
	hasUnlinked atomic.Bool
}

func (r *removal) hideAndCheck(checkContent func(index int, data io.ReaderAt) error) error {
	current := make([]fileVersion, len(r.entries)) // just before they are hidden
	if err := r.visitFiles(func(index int, filePath string) (err error) {
		current[index], err = r.entries[index].checkRemovable(r.parent, filePath, func(*os.File) error { return nil })
		return err
	}); err != nil {
		return err
	}
	if isDirectory := r.entries[0].IsDir(); !isDirectory || r.name != "." && !isHiddenName(r.name) {
		err := r.moveTo(hiddenPrefix + r.name)
		needsSpace := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENAMETOOLONG)
		if err == nil {
			waitForOpens()
		} else if !isDirectory && !needsSpace {
			return err
		}
	}
	err := r.visitFiles(func(index int, filePath string) error {
		entry := r.entries[index]
		_, err := entry.checkRemovable(r.parent, filePath, func(file *os.File) error {
			if isLocked(file) {
				return ErrHasWriter
			} else if current[index] == entry.version && entry.HasReliableTimes() { // the removal of another hard link changes the ctime
				return nil
			}
			return checkContent(index, file)
		})
		return err
	})
	return errors.Join(err, r.checkDirectories())
}

// unlinkEntries follows the last check.
func (r *removal) unlinkEntries(originalName string) error {
	root := r.entries[0]
	if root.IsDir() && r.name != originalName {
		_ = r.moveTo(fmt.Sprint(deletingPrefix, root.version.Inode, "-", originalName)) // otherwise it is deleted under its hidden name
	} else if isHiddenName(originalName) {
		originalName = GetRemovedName(originalName)
	}
	unlinkEntry := func(entryPath string) error {
		defer acquireCallSlot()()
		return r.parent.Remove(entryPath)
	}
	err := r.visitFiles(func(_ int, filePath string) error {
		err := unlinkEntry(filePath)
		r.hasUnlinked.CompareAndSwap(false, err == nil)
		return err
	})
	if err != nil {
		return err
	}
	r.hasUnlinked.Store(true)
	for index, entry := range slices.Backward(r.entries) {
		if !entry.IsDir() {
			continue
		} else if err = unlinkEntry(r.getPath(index)); err != nil && r.removeOutputLabel(r.getPath(index)) {
			err = unlinkEntry(r.getPath(index))
		}
	}
	if root.recordRemoval(err); isHiddenName(r.name) && (errors.Is(err, syscall.ENOTEMPTY) || errors.Is(err, syscall.EEXIST)) {
		return restoreEntry(r.parent, r.name, originalName)
	}
	return nil
}

// removeOutputLabel reports whether it has removed the empty directories with which a download has labelled a directory.
func (r *removal) removeOutputLabel(directoryPath string) bool {
	labelPath := path.Join(directoryPath, fingerprint.OutputLabelName)
	children, _ := fs.ReadDir(r.parent.FS(), labelPath)
	for _, child := range children {
		if child.IsDir() {
			_ = r.parent.Remove(path.Join(labelPath, child.Name())) // otherwise the next call fails
		}
	}
	return len(children) > 0 && r.parent.Remove(labelPath) == nil
}

func (r *removal) moveTo(name string) error {
	err := hideFile(r.parent, r.name, name)
	if err == nil {
		r.name = name
	}
	return err
}

func (r *removal) getPath(index int) string {
	return path.Join(r.name, r.entries[index].RelativePath[len(r.entries[0].RelativePath):])
}

// visitFiles calls visit concurrently for all entries but directories, with their paths below r.parent.
func (r *removal) visitFiles(visit func(index int, filePath string) error) error {
	var visits errgroup.Group
	visits.SetLimit(cap(callSlots))
	for index, entry := range r.entries {
		if !entry.IsDir() {
			visits.Go(func() error { return visit(index, r.getPath(index)) })
		}
	}
	return visits.Wait()
}

// checkDirectories fails if a name has been added or removed since the walk.
func (r *removal) checkDirectories() error {
	for index, entry := range r.entries {
		if !entry.IsDir() {
			continue
		} else if info, err := r.parent.Lstat(r.getPath(index)); err != nil || getFileVersion(info).getIdentity() != entry.GetIdentity() {
			return ErrChanged
		}
	}
	return nil
}

func (e *Entry) recordRemoval(err error) {
	if err == nil && e.RelativePath == e.source.name {
		e.source.isRemoved.Store(true)
	}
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
