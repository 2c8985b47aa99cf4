package destination

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/fingerprint"
)

// A directory that must appear all at once is assembled in a hidden sibling, its staging
// directory. That holds only downloads, so unlike any other entry it may be deleted.

// getStagingName returns a name that no other running download uses. That of RootName is in the root.
func (t *Tree) getStagingName(name string) string {
	if t.options.Owner == "" {
		return path.Join(path.Dir(name), formatPartialPrefix(path.Base(name))+stagingSuffix+t.instanceID)
	}
	return path.Join(path.Dir(name), formatHiddenPrefix(path.Base(name))+t.getOwnerTag()+".staging")
}

// OpenStaging opens the staging directory of name as a tree of its own, and creates it if necessary.
func (t *Tree) OpenStaging(name string) (staging *Tree, err error) {
	if t.RecheckPath(name); name != RootName {
		if _, err := t.ClaimName(name); err != nil {
			return nil, err
		}
	}
	err = t.withParent(t.getStagingName(name), func(hidden entry) error {
		isNew, createErr := t.createDirectory(hidden, ownerAccess)
		root, err := hidden.open(os.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			return cmp.Or(createErr, err)
		}
		tryLock(root, unix.LOCK_EX)
		hasAdopted := t.adoptStagings(name)
		staging = newTree(root, isNew && !hasAdopted, t.options)
		staging.isStaging, staging.threadSlots, staging.setsLabels = true, t.threadSlots, t.setsLabels
		staging.mayUnlockRoot.Store(true)

		return nil
	})
	return staging, err
}

// adoptStagings moves the files of the abandoned staging directories of name into the tree's own. It does not reuse such a
// directory itself: without locks its download may still be running, and would then write into the published directory.
func (t *Tree) adoptStagings(name string) (hasAdopted bool) {
	if t.options.Owner != "" {
		return false
	}
	ownName := t.getStagingName(name)
	for _, baseName := range t.listHiddenNames(name, stagingSuffix) {
		abandonedName, adoptedName := path.Join(path.Dir(name), baseName), ownName+"-"+generateNameSuffix()
		directory, err := t.openDirectory(abandonedName)
		if err != nil {
			continue
		}
		if abandonedName != ownName && tryLock(directory, unix.LOCK_EX) && t.replaceEntry(abandonedName, adoptedName) == nil {
			_, _ = t.mergeDirectory(adoptedName, ownName), t.removeTree(adoptedName) // a failure only repeats a download
			hasAdopted = true
		}
		directory.Close()
	}
	return hasAdopted
}

// mergeDirectory moves the files below source to the same names below destination.
func (t *Tree) mergeDirectory(source, destination string) error {
	return t.visitChildren(source, func(child fs.DirEntry) error {
		sourceName, destinationName := path.Join(source, child.Name()), path.Join(destination, child.Name())
		if !child.IsDir() {
			return t.replaceEntry(sourceName, destinationName)
		}
		_ = t.withParent(destinationName, func(target entry) error { return target.makeDirectory(ownerAccess) }) // it may exist
		return t.mergeDirectory(sourceName, destinationName)
	})
}

// HasStaging reports whether the staging directory of name exists.
func (t *Tree) HasStaging(name string) bool { return t.HasEntry(t.getStagingName(name)) }

// LinkFrom gives name a hard link to a file of another tree, which a download of name then keeps or reuses.
// It does nothing if name exists or the link cannot be made, which only costs that download.
func (t *Tree) LinkFrom(source *Tree, sourceName, name string) {
	_ = source.withEntry(sourceName, func(from entry) error {
		if _, err := t.ClaimName(name); err != nil {
			return err
		}
		return t.withEntry(name, func(to entry) error {
			return unix.Linkat(from.parent, from.name, to.parent, to.name, 0)
		})
	})
}

// HasEditedLink reports whether name shares its content with another name, through which the user has changed it since its download.
func (t *Tree) HasEditedLink(name string) bool {
	stat, err := t.statEntry(name)
	return err == nil && stat.Nlink > 1 && t.HasUserFile(name)
}

// DiscardStaging deletes the staging directory of name, if there is one.
func (t *Tree) DiscardStaging(name string) error { return t.removeTree(t.getStagingName(name)) }

func (t *Tree) removeTree(name string) error {
	return t.pruneTree(name, RootName, func(string) bool { return true })
}

// FindNumberedName returns the first unused NAME.~VERSION~ from version on.
func (t *Tree) FindNumberedName(name string, version exnode.Version) string {
	for ; ; version++ {
		if numbered := fingerprint.FormatNumberedName(name, uint64(version)); !t.HasEntry(numbered) {
			return numbered
		}
	}
}

// pruneTree deletes the selected entries at and below top/relativeName, except directories that keep an entry. isSelected takes a name relative to top.
func (t *Tree) pruneTree(top, relativeName string, isSelected func(string) bool) error {
	name, isEmpty := path.Join(top, relativeName), true
	err := t.visitChildren(name, func(child fs.DirEntry) (err error) {
		childName := path.Join(relativeName, child.Name())
		if child.IsDir() || isSelected(childName) {
			err = t.pruneTree(top, childName, isSelected)
		}
		isEmpty = isEmpty && !t.HasEntry(path.Join(top, childName))
		return err
	})
	stat, statErr := t.statEntry(name)
	switch {
	case err != nil || statErr != nil || !isEmpty || !isSelected(relativeName):
		return err
	case hasType(stat, unix.S_IFDIR):
		return t.withParent(name, func(target entry) error { return t.changeParent(target, target.removeDirectory) })
	default:
		return t.withParent(name, func(target entry) error { return t.changeParent(target, target.remove) })
	}
}

// visitChildren does nothing unless name is a directory. That is writable during the calls, and then has its former mode and time.
func (t *Tree) visitChildren(name string, visit func(fs.DirEntry) error) error {
	attributes, isDirectory := t.statDirectory(name)
	if !isDirectory {
		return nil
	}
	_ = t.setAttributes(name, exnode.Attributes{Mode: attributes.Mode | ownerAccess, ModTime: attributes.ModTime}) // if it matters, a later call fails
	directory, err := t.openDirectory(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	children, err := directory.ReadDir(-1)
	for index := 0; index < len(children) && err == nil; index++ {
		err = visit(children[index])
	}
	return cmp.Or(err, t.setAttributes(name, attributes), t.options.Syncer.Sync(directory))
}

// MoveEntry renames an entry, if that exists. No file in it may be open.
func (t *Tree) MoveEntry(source, destination string) error {
	err := t.finishDirectories(func(name string, _ *directory) bool {
		return exnode.IsWithin(name, source) || exnode.IsWithin(name, destination)
	})
	t.RecheckPath(destination)
	if err != nil || !t.HasEntry(source) && !t.HasEntry(destination) {
		return err
	}
	return t.renameEntry(source, destination)
}

// renameEntry is replaceEntry for a destination that has not been claimed, and whose parents may be missing.
func (t *Tree) renameEntry(source, destination string) error {
	if _, err := t.ClaimName(destination); err != nil {
		return err
	}
	return t.replaceEntry(source, destination)
}

// replaceEntry is rename(2).
func (t *Tree) replaceEntry(source, destination string) error {
	return t.withParent(source, func(from entry) error {
		return t.withParent(destination, func(to entry) error {
			return t.changeParent(to, func() error {
				return t.changeParent(from, func() error { return to.replaceWithReadOnly(from) })
			})
		})
	})
}

// replaceWithReadOnly is replaceWith for a source that may be a read-only directory, which must be writable to get another parent.
func (e entry) replaceWithReadOnly(source entry) error {
	if err := e.replaceWith(source); !errors.Is(err, unix.EACCES) {
		return err
	}
	return source.whileWritable(e, func() error { return e.replaceWith(source) })
}
