package destination

import (
	"cmp"
	"errors"
	"io/fs"
	"path"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// StagedOutput describes a finished staging directory.
type StagedOutput struct {
	// Name is the argument of [Tree.OpenStaging], and FinalName the name that the directory gets.
	Name, FinalName string
	// Manifest has the names of its entries, relative to it, including [RootName].
	Manifest map[string]bool
	// Version numbers what is kept of a predecessor.
	Version exnode.Version
}

// PublishStaging gives a staging directory its final name, with exactly the entries of its manifest. The root cannot be replaced,
// so there each child is published by itself. It requires [Options.DeliveryLog].
func (t *Tree) PublishStaging(output StagedOutput) error {
	stagingName := t.getStagingName(output.Name)
	if err := t.pruneTree(stagingName, RootName, func(child string) bool { return !output.Manifest[child] }); err != nil {
		return err
	}
	if output.FinalName != RootName {
		t.RecordName(output.FinalName)
		return t.publishEntry(stagingName, output.FinalName, output.Version)
	}
	children, err := t.readChildren(stagingName)
	for index := 0; index < len(children) && err == nil; index++ {
		name := children[index].Name()
		t.RecordName(name)
		err = t.publishEntry(path.Join(stagingName, name), name, output.Version)
	}
	if err != nil {
		return err
	}
	return t.removeTree(stagingName)
}

// publishEntry renames source to name. What had the name leaves it first, so it never has a mixture of two versions.
// Its entries that source lacks, or that the user has changed, are kept in NAME.~version~.
func (t *Tree) publishEntry(source, name string, version exnode.Version) error {
	formerName := path.Join(path.Dir(name), formatHiddenPrefix(path.Base(name))+t.getOwnerTag()+".staging.former")
	retireFormer := func() error {
		if !t.HasEntry(formerName) {
			return nil
		}
		isReplaced := func(child string) bool {
			return t.HasEntry(path.Join(name, child)) || t.HasEntry(path.Join(source, child))
		}
		if err := t.pruneUnchanged(formerName, isReplaced); err != nil || !t.HasEntry(formerName) {
			return err
		}
		return t.renameEntry(formerName, t.FindNumberedName(name, version))
	}
	_, err := t.ClaimName(name)
	if err = cmp.Or(err, retireFormer()); err != nil { // formerName exists at this point only after a crash
		return err
	}
	if t.HasEntry(name) {
		if t.isSameVersion(source, name) {
			return cmp.Or(t.copyDirectoryAttributes(source, name), t.removeTree(source))
		}
		if err := cmp.Or(t.forgetDirectories(name), t.replaceEntry(name, formerName)); err != nil {
			return err
		}
	}
	if err := t.replaceEntry(source, name); err != nil {
		_ = t.replaceEntry(formerName, name) // if it exists
		return err
	}
	return retireFormer()
}

// isSameVersion reports whether each file of source is a hard link to that of name, and name has only files of the user besides.
func (t *Tree) isSameVersion(source, name string) (isSame bool) {
	staged, stagedErr := t.statEntry(source)
	present, err := t.statEntry(name)
	switch isDirectory := hasType(present, unix.S_IFDIR); {
	case err != nil:
		return false
	case !isDirectory && stagedErr != nil:
		return t.HasUserFile(name)
	case !isDirectory:
		return staged.Ino == present.Ino
	case stagedErr == nil && !hasType(staged, unix.S_IFDIR):
		return false
	}
	stagedChildren, stagedErr := t.readChildren(source)
	children, err := t.readChildren(name)
	isChecked := map[string]bool{}
	for _, child := range append(stagedChildren, children...) {
		if !isChecked[child.Name()] && !t.isSameVersion(path.Join(source, child.Name()), path.Join(name, child.Name())) {
			return false
		}
		isChecked[child.Name()] = true
	}
	return err == nil && (stagedErr == nil || errors.Is(stagedErr, fs.ErrNotExist))
}

func (t *Tree) copyDirectoryAttributes(source, destination string) (err error) {
	copyAttributes := func(name string, _ bool) bool {
		attributes, isDirectory := t.statDirectory(name)
		if isDirectory {
			err = cmp.Or(err, t.setAttributes(destination+name[len(source):], attributes))
		}
		return isDirectory
	}
	t.walkTree(source, copyAttributes)
	copyAttributes(source, true)
	return err
}

// forgetDirectories finishes the directories at and below name, if the tree has written there.
func (t *Tree) forgetDirectories(name string) error {
	t.mutex.Lock()
	isKnown := t.directories[name] != nil
	t.mutex.Unlock()
	if !isKnown {
		return nil
	}
	return t.finishDirectories(func(directoryName string, _ *directory) bool { return exnode.IsWithin(directoryName, name) })
}
