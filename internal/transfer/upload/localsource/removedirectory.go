package localsource

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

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

// RemoveDirectory is [Entry.Remove] for entries, which are a directory and then its contents in the order of a walk. It removes all of
// them or none, and no part of them stays under the directory's name. checkContent gets an index of entries. Any other entry stays.
// Where the directory cannot be renamed, as on a full disk, it is emptied in place.
func RemoveDirectory(entries []*Entry, checkContent func(index int, data io.ReaderAt) error) error {
	root := entries[0]
	if slices.ContainsFunc(entries, func(e *Entry) bool { return e.source != root.source }) {
		return errors.New("it is merged from several directories")
	}
	parentPath, name := filepath.Split(strings.TrimRight(root.Path, "/"))
	info, err := os.Lstat(parentPath + name)
	mayRename := err == nil && info.IsDir() && name != "." && name != ".."
	if !mayRename {
		parentPath, name = root.Path, "."
	}
	parent, id, err := root.source.tree.directories.acquireDirectory(parentPath)
	if err != nil {
		return err
	}
	defer root.source.tree.directories.releaseDirectory(id)
	r := directoryRemoval{entries: entries, parent: parent, name: name}
	current := make([]fileVersion, len(entries))
	if err := r.visitFiles(func(index int, filePath string) (err error) {
		current[index], err = entries[index].checkRemovable(parent, filePath, func(*os.File) error { return nil })
		return err
	}); err != nil {
		return err
	}
	isHidden := mayRename && !isHiddenName(name) && r.moveTo(hiddenPrefix+name)
	if isHidden {
		waitForOpens()
	}
	err = r.visitFiles(func(index int, filePath string) error {
		return entries[index].checkHiddenFile(parent, filePath, current[index], func(data io.ReaderAt) error { return checkContent(index, data) })
	})
	if err = errors.Join(err, r.checkDirectories()); err != nil && isHidden {
		return errors.Join(err, restoreFile(parent, name))
	} else if err != nil {
		return err
	} else if isHidden {
		r.moveTo(fmt.Sprint(deletingPrefix, root.version.Inode, "-", name))
	}
	var isPartial atomic.Bool
	if err := r.visitFiles(func(_ int, filePath string) error {
		err := unlinkEntry(parent, filePath)
		isPartial.CompareAndSwap(false, err == nil)
		return err
	}); err != nil && isHidden && !isPartial.Load() { // as in a read-only directory
		return errors.Join(err, restoreEntry(parent, r.name, name))
	} else if err != nil {
		return err
	}
	for index, entry := range slices.Backward(entries) {
		if entry.IsDir() {
			err = unlinkEntry(parent, r.getPath(index))
		}
	}
	if root.recordRemoval(err); isHiddenName(r.name) && (errors.Is(err, syscall.ENOTEMPTY) || errors.Is(err, syscall.EEXIST)) {
		if !isHidden {
			name = GetRemovedName(name)
		}
		return restoreEntry(parent, r.name, name)
	}
	return nil
}

// directoryRemoval is the state of RemoveDirectory.
type directoryRemoval struct {
	entries []*Entry
	parent  *os.Root
	name    string // that the directory has now
}

func (r *directoryRemoval) moveTo(name string) (isMoved bool) {
	if isMoved = hideFile(r.parent, r.name, name) == nil; isMoved {
		r.name = name
	}
	return isMoved
}

func (r *directoryRemoval) getPath(index int) string {
	return path.Join(r.name, r.entries[index].RelativePath[len(r.entries[0].RelativePath):])
}

// visitFiles calls visit concurrently for all entries but directories, with their paths below r.parent.
func (r *directoryRemoval) visitFiles(visit func(index int, filePath string) error) error {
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
func (r *directoryRemoval) checkDirectories() error {
	for index, entry := range r.entries {
		if !entry.IsDir() {
			continue
		} else if info, err := r.parent.Lstat(r.getPath(index)); err != nil || getFileVersion(info).getIdentity() != entry.GetIdentity() {
			return ErrChanged
		}
	}
	return nil
}
