package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// A directory that must appear all at once is assembled in a hidden sibling, its staging
// directory. That holds only downloads, so unlike any other entry it may be deleted.

func getStagingName(name string) string {
	return path.Join(path.Dir(name), formatHiddenPrefix(path.Base(name))+".staging")
}

// Manifest has the names of all of a directory's descendants. Those that are true are staged, and its local copy has the others.
type Manifest map[string]bool

// OpenStaging opens the staging directory of name as a tree of its own, and creates it if necessary.
func (t *Tree) OpenStaging(name string) (*Tree, error) {
	t.RecheckPath(name)
	if _, err := t.claimName(name); err != nil {
		return nil, err
	}
	var staging *Tree
	err := t.withEntry(getStagingName(name), func(hidden entry) error {
		isNew, createErr := t.createDirectory(hidden, ownerAccess)
		root, err := hidden.open(searchOnly|unix.O_DIRECTORY, 0)
		if err == nil {
			staging = newTree(root, isNew, t.options)
			staging.isStaging, staging.threadSlots = true, t.threadSlots
			staging.mayUnlockRoot.Store(true)
			return nil
		}
		return cmp.Or(createErr, err)
	})
	return staging, err
}

// DiscardStaging deletes the staging directory of name, if there is one.
func (t *Tree) DiscardStaging(name string) error {
	if !t.HasEntry(getStagingName(name)) {
		return nil
	}
	return t.removeTree(getStagingName(name))
}

// PublishStaging gives a finished staging directory its name, in one step unless a directory has that name already. That one then gets
// the staged entries, and keeps its others. With isReplacement they belong to an earlier output, and move to NAME.~formerVersion~.
func (t *Tree) PublishStaging(name string, manifest Manifest, isReplacement bool, formerVersion exnode.Version) error {
	stagingName := getStagingName(name)
	err := t.visitUnlisted(stagingName, "", func(child string) bool { return manifest[child] },
		func(child string) error { return t.removeTree(path.Join(stagingName, child)) })
	if err == nil && isReplacement {
		err = t.visitUnlisted(name, "", func(child string) bool { _, isListed := manifest[child]; return isListed }, func(child string) error {
			return t.renameEntry(path.Join(name, child), path.Join(fmt.Sprintf("%s.~%d~", name, formerVersion), child))
		})
	}
	if err != nil {
		return err
	}
	return t.mergeEntry(stagingName, name)
}

// visitUnlisted calls visit for the outermost entries below the directory top/relativeName for which isListed is false. Both take names relative to top.
func (t *Tree) visitUnlisted(top, relativeName string, isListed func(string) bool, visit func(string) error) error {
	return t.visitChildren(path.Join(top, relativeName), func(child fs.DirEntry) error {
		switch childName := path.Join(relativeName, child.Name()); {
		case !isListed(childName):
			return visit(childName)
		case child.IsDir():
			return t.visitUnlisted(top, childName, isListed, visit)
		default:
			return nil
		}
	})
}

// visitChildren does nothing unless name is a directory. That is writable during the calls, and then has its former mode and time.
func (t *Tree) visitChildren(name string, visit func(fs.DirEntry) error) error {
	attributes, isDirectory := t.statDirectory(name)
	if !isDirectory {
		return nil
	}
	_ = t.setAttributes(name, exnode.Attributes{Mode: attributes.Mode | ownerAccess, ModTime: attributes.ModTime}) // if it matters, a later call fails
	directory, err := t.openDirectory(name, os.O_RDONLY)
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

func (t *Tree) removeTree(name string) error {
	if _, isDirectory := t.statDirectory(name); !isDirectory {
		return t.withParent(name, entry.remove)
	}
	err := t.visitChildren(name, func(child fs.DirEntry) error { return t.removeTree(path.Join(name, child.Name())) })
	return cmp.Or(err, t.withParent(name, func(target entry) error { return t.changeParent(target, target.removeDirectory) }))
}

// mergeEntry moves source to destination, entry by entry where both are directories.
func (t *Tree) mergeEntry(source, destination string) error {
	attributes, isSourceDirectory := t.statDirectory(source)
	if _, isDirectory := t.statDirectory(destination); !isDirectory || !isSourceDirectory {
		return t.replaceEntry(source, destination)
	}
	err := t.visitChildren(source, func(child fs.DirEntry) error {
		return t.mergeEntry(path.Join(source, child.Name()), path.Join(destination, child.Name()))
	})
	if err != nil {
		return err
	}
	t.unlockedModes.Delete(destination)
	return cmp.Or(t.syncDirectory(destination), t.setAttributes(destination, attributes), t.removeTree(source))
}

// MoveEntry renames an entry and its staging directory, as far as they exist. No file in either may be open.
func (t *Tree) MoveEntry(source, destination string) error {
	err := t.finishDirectories(func(name string, _ *directory) bool {
		return exnode.IsWithin(name, source) || exnode.IsWithin(name, destination)
	})
	t.RecheckPath(destination)
	if t.HasEntry(getStagingName(source)) {
		_ = t.renameEntry(getStagingName(source), getStagingName(destination)) // a failure only repeats a download
	}
	if err != nil || !t.HasEntry(source) && !t.HasEntry(destination) {
		return err
	}
	return t.renameEntry(source, destination)
}

// renameEntry is replaceEntry for a destination that has not been claimed, and whose parents may be missing.
func (t *Tree) renameEntry(source, destination string) error {
	if _, err := t.claimName(destination); err != nil {
		return err
	}
	return t.replaceEntry(source, destination)
}

// replaceEntry is rename(2), except that a directory replaces a symlink.
func (t *Tree) replaceEntry(source, destination string) error {
	return t.withParent(source, func(from entry) error {
		return t.withParent(destination, func(to entry) error {
			rename := func() error {
				return to.call("rename to", func(parent int) error { return unix.Renameat(int(from.parent.Fd()), from.name, parent, to.name) })
			}
			err := t.changeParent(to, rename)
			if stat, _ := to.stat(); errors.Is(err, unix.ENOTDIR) && hasType(stat, unix.S_IFLNK) {
				return cmp.Or(to.remove(), rename())
			}
			return err
		})
	})
}

// HasEntry reports whether name exists, and is reached through no symlink.
func (t *Tree) HasEntry(name string) bool {
	_, err := t.statEntry(name)
	return err == nil
}

func (t *Tree) statEntry(name string) (stat unix.Stat_t, err error) {
	err = t.withParent(name, func(target entry) (err error) {
		stat, err = target.stat()
		return err
	})
	return stat, err
}

func (t *Tree) statDirectory(name string) (_ exnode.Attributes, isDirectory bool) {
	stat, err := t.statEntry(name)
	return exnode.Attributes{Mode: getPermissions(stat), ModTime: time.Unix(stat.Mtim.Unix())}, err == nil && hasType(stat, unix.S_IFDIR)
}

func (t *Tree) setAttributes(name string, attributes exnode.Attributes) error {
	return t.withParent(name, func(target entry) error { return t.updateAttributes(target, target.getPath(), attributes) })
}

func (t *Tree) syncDirectory(name string) error {
	directory, err := t.openDirectory(name, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer directory.Close()
	return t.options.Syncer.Sync(directory)
}
