package destination

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"time"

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
	// Label is the output's argument for [Tree.SetOutputLabel], or "" for an ordinary directory.
	Label string
}

// maxPublishAttempts bounds the races that a download may lose against others that publish the same name.
const maxPublishAttempts = 16

// PublishStaging gives a staging directory its final name, with exactly the entries of its manifest. The root cannot be replaced,
// so there each child is published by itself. It requires [Options.DeliveryLog].
func (t *Tree) PublishStaging(output StagedOutput) error {
	stagingName := t.getStagingName(output.Name)
	if err := t.pruneTree(stagingName, RootName, func(child string) bool { return !output.Manifest[child] }); err != nil {
		return err
	}
	if output.FinalName != RootName {
		t.RecordName(output.FinalName)
		return t.publishEntry(stagingName, output.FinalName, output)
	}
	children, err := t.readChildren(stagingName)
	for index := 0; index < len(children) && err == nil; index++ {
		name := children[index].Name()
		t.RecordName(name)
		err = t.publishEntry(path.Join(stagingName, name), name, output)
	}
	if err != nil {
		return err
	}
	return t.removeTree(stagingName)
}

// publishEntry repeats replaceCopy if a concurrent download has renamed the same entries, which locks cannot always prevent.
func (t *Tree) publishEntry(source, name string, output StagedOutput) error {
	for attempt := 1; ; attempt++ {
		err := t.replaceCopy(source, name, output)
		if attempt == maxPublishAttempts || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		} else if !t.HasEntry(source) && t.HasEntry(name) { // the other download retires the predecessor
			return nil
		}
		time.Sleep(time.Duration(attempt) * time.Millisecond)
	}
}

// replaceCopy renames source to name. What had the name leaves it first, so it never has a mixture of two versions. Its entries that
// the user has changed are kept in NAME.~VERSION~, and so are those that source lacks, unless its label shows the same version.
func (t *Tree) replaceCopy(source, name string, output StagedOutput) error {
	formerName := path.Join(path.Dir(name), formatHiddenPrefix(path.Base(name))+t.getOwnerTag()+".staging.former")
	for _, directoryName := range []string{name, formerName, source} {
		if directory, err := t.openDirectory(directoryName); err == nil {
			defer directory.Close()
			waitForLock(directory)
		}
	}
	retireFormer := func() error {
		if !t.HasEntry(formerName) {
			return nil
		}
		isReplaced := func(child string) bool {
			return t.HasEntry(path.Join(name, child)) || t.HasEntry(path.Join(source, child))
		}
		if output.Label != "" && t.GetOutputLabel(formerName) == output.Label {
			_ = t.moveAbsentEntries(formerName, name) // the rest is kept below
		}
		if err := t.pruneUnchanged(formerName, isReplaced); err != nil || !t.HasEntry(formerName) {
			return err
		}
		return t.renameEntry(formerName, t.FindNumberedName(name, output.Version))
	}
	_, err := t.ClaimName(name)
	if err = cmp.Or(err, retireFormer()); err != nil { // formerName exists at this point only after a crash, or for a concurrent download
		return err
	}
	if t.HasEntry(name) {
		if label := t.GetOutputLabel(name); (label == "" || output.Label == "" || label == output.Label) && t.isSameVersion(source, name) {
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

// waitForLock gives up after a timeout, because the holder may be suspended.
func waitForLock(directory *os.File) {
	const timeout, interval = 10 * time.Second, 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); !tryLock(directory, unix.LOCK_EX) && time.Now().Before(deadline); {
		time.Sleep(interval)
	}
}

// moveAbsentEntries moves the entries below source that the directory destination lacks.
func (t *Tree) moveAbsentEntries(source, destination string) error {
	attributes, isDirectory := t.statDirectory(destination)
	if !isDirectory {
		return nil
	}
	err := t.visitChildren(source, func(child fs.DirEntry) error {
		sourceName, destinationName := path.Join(source, child.Name()), path.Join(destination, child.Name())
		if t.HasEntry(destinationName) {
			return t.moveAbsentEntries(sourceName, destinationName)
		}
		return t.replaceEntry(sourceName, destinationName)
	})
	return cmp.Or(err, t.setAttributes(destination, attributes))
}

// isSameVersion reports whether each file of source is identical to that of name, and name has only files of the user besides.
func (t *Tree) isSameVersion(source, name string) (isSame bool) {
	staged, stagedErr := t.statEntry(source)
	present, err := t.statEntry(name)
	switch isDirectory := hasType(present, unix.S_IFDIR); {
	case err != nil:
		return false
	case !isDirectory && stagedErr != nil:
		return t.HasUserFile(name)
	case !isDirectory:
		return staged.Ino == present.Ino || staged.Mode == present.Mode && t.areIdentical(source, name)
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
