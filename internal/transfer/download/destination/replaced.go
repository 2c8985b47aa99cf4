package destination

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// The methods in this file require [Options.DeliveryLog].

// ReplaceDirectory returns the name that an entry has once directoryName, which may be RootName, has become newDirectoryName.
func ReplaceDirectory(name, directoryName, newDirectoryName string) (newName string, isWithin bool) {
	relativeName, err := filepath.Rel(directoryName, name)
	return path.Join(newDirectoryName, relativeName), err == nil && filepath.IsLocal(relativeName)
}

// FormatRetiredName returns the first name that RetireEntry tries.
func FormatRetiredName(name string, version exnode.Version) string {
	const maxStemLength = 255 - len(".~replaced-18446744073709551615~")
	directory, stem := path.Split(name)
	if name == RootName {
		stem = ""
	}
	return fmt.Sprintf("%s%s.~replaced-%d~", directory, stem[:min(len(stem), maxStemLength)], version)
}

// RetireEntry renames name to an unused NAME.~replaced-VERSION~, and returns that. No file in it may be open. The root
// cannot be renamed and may hold anything, so its recorded entries move into a subdirectory .~replaced-VERSION~.
func (t *Tree) RetireEntry(name string, version exnode.Version) (formerName string, _ error) {
	for ; formerName == "" || t.HasEntry(formerName); version++ {
		formerName = FormatRetiredName(name, version)
	}
	if name != RootName {
		return formerName, t.MoveEntry(name, formerName)
	}
	children, err := os.ReadDir(t.root.Name())
	for _, child := range children {
		if child.Name() != StateDirectoryName && t.options.DeliveryLog.rootNames.hasName(child.Name()) {
			err = cmp.Or(err, t.MoveEntry(child.Name(), path.Join(formerName, child.Name())))
		}
	}
	if err != nil {
		_ = t.withParent(formerName, entry.removeDirectory) // it stays if an entry has moved
	}
	return formerName, err
}

// PruneReplaced deletes the entries of formerName that the directory name has too, except files that the user has made or changed.
func (t *Tree) PruneReplaced(formerName, name string) error {
	_, isDirectory := t.statDirectory(formerName)
	return t.pruneUnchanged(formerName, func(child string) bool { return isDirectory && child == RootName || t.HasEntry(path.Join(name, child)) })
}

// PruneDuplicates is PruneReplaced, but deletes a file of a directory only if name has an identical one.
func (t *Tree) PruneDuplicates(formerName, name string) error {
	if _, isDirectory := t.statDirectory(formerName); !isDirectory {
		return t.PruneReplaced(formerName, name)
	}
	isDuplicate := map[string]bool{RootName: true} // pruneUnchanged tests a file several times
	return t.pruneUnchanged(formerName, func(child string) bool {
		if _, isCached := isDuplicate[child]; !isCached {
			isDuplicate[child] = t.areIdentical(path.Join(formerName, child), path.Join(name, child))
		}
		return isDuplicate[child]
	})
}

// areIdentical is true for two directories, and for two files or symlinks with the same modification time and content.
func (t *Tree) areIdentical(name, otherName string) bool {
	stat, err := t.statEntry(name)
	otherStat, otherErr := t.statEntry(otherName)
	if err != nil || otherErr != nil || stat.Mode&unix.S_IFMT != otherStat.Mode&unix.S_IFMT {
		return false
	} else if hasType(stat, unix.S_IFDIR) || newFileRecord(stat) != newFileRecord(otherStat) {
		return hasType(stat, unix.S_IFDIR)
	}
	content := t.readDigest(name, stat, localExtentShift)
	return content != "" && content == t.readDigest(otherName, otherStat, localExtentShift)
}

// pruneUnchanged is pruneTree, but keeps each file that the user has made or changed, and deletes the partial files of killed downloads.
func (t *Tree) pruneUnchanged(top string, isSelected func(string) bool) error {
	t.RemoveOrphanedPartials(top, nil)
	return t.pruneTree(top, RootName, func(child string) bool {
		name := path.Join(top, child)
		return t.HasEntry(name) && (strings.Contains(child, outputLabelName) || isSelected(child) && !t.HasUserFile(name))
	})
}
