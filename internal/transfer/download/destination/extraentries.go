package destination

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// CompareState reports whether name exists, and whether it has the type of file, and unless it is a directory its size and time.
func (t *Tree) CompareState(name string, file exnode.File) (exists, isEqual bool) {
	const coarsestPrecision = 2 * time.Second // FAT's
	stat, err := t.statEntry(name)
	if err != nil || hasType(stat, unix.S_IFDIR) || file.Type == exnode.TypeDirectory {
		return err == nil, err == nil && hasType(stat, unix.S_IFDIR) && file.Type == exnode.TypeDirectory
	}
	modTime := getModTime(stat)
	isRounded := modTime.Nanosecond()%int(time.Microsecond) == 0 && modTime.Nanosecond() != file.ModTime.Nanosecond()
	hasTime := modTime.Equal(file.ModTime) || isRounded && modTime.Sub(file.ModTime).Abs() < coarsestPrecision
	return true, hasTime && (file.Type == exnode.TypeSymlink || stat.Size == file.Size)
}

// HasRegularFile reports whether name is one.
func (t *Tree) HasRegularFile(name string) bool {
	stat, err := t.statEntry(name)
	return err == nil && hasType(stat, unix.S_IFREG)
}

// HasChildren reports whether name is a directory with a partial file, or with an entry whose name is not reserved.
func (t *Tree) HasChildren(name string) bool {
	children, _ := t.readChildren(name)
	return slices.ContainsFunc(children, func(child fs.DirEntry) bool {
		return checkReservedName(child.Name()) == nil || !child.IsDir() && !strings.Contains(child.Name(), temporarySuffix)
	})
}

// ListExtraEntries returns the outermost entries below the directory name that isExtra selects, except those of running downloads.
func (t *Tree) ListExtraEntries(name string, isExtra func(name string, isDirectory bool) bool) (extras []string) {
	t.walkTree(name, func(childName string, isDirectory bool) bool {
		isReserved := checkReservedName(childName) != nil
		if !isReserved && isExtra(childName, isDirectory) {
			extras = append(extras, childName)
			return false
		}
		return !isReserved
	})
	return extras
}

// MoveExtraEntries moves entries below the directory name into a new NAME.~version~, and returns that name.
func (t *Tree) MoveExtraEntries(name string, extras []string, version exnode.Version) (numberedName string, _ error) {
	numberedName = t.FindNumberedName(name, version)
	for _, extra := range extras {
		for parent := path.Dir(extra); len(parent) >= len(name) && parent != RootName; parent = path.Dir(parent) {
			attributes, _ := t.statDirectory(parent) // a private directory's entries stay private
			if err := t.DeclareDirectory(numberedName+parent[len(name):], attributes); err != nil {
				return "", err
			}
		}
		// A concurrent download may have moved it.
		if err := t.renameEntry(extra, numberedName+extra[len(name):]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return numberedName, nil
}
