// Package destination writes a downloaded tree to a local directory.
//
// Nothing is written outside that directory, no symlink inside it is followed,
// and a file appears under its final name only when it is complete. That holds
// after a power cut too: a file is synced before it is renamed, and
// [Tree.Finish] syncs the directories.
package destination

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
)

const (
	// RootName is the name of a Tree's own directory.
	RootName = "."
	// MaxConcurrentSyncs is how many files should be published at once. Concurrent
	// syncs share journal commits and cache flushes, but each occupies a thread.
	MaxConcurrentSyncs = 64
	// ownerAccess keeps a directory writable until Finish sets its real mode.
	ownerAccess fs.FileMode = 0o700
)

// Tree is a destination directory. Names are slash-separated paths relative to
// it, and missing parents are created. It is safe for concurrent use, except
// for two writes to one name.
type Tree struct {
	root           *os.Root
	rootDirectory  *os.File // root does not expose its own descriptor
	syncer         Syncer
	directorySyncs errgroup.Group
	copyMutex      sync.Mutex // keeps one copied extent in memory at a time

	mutex       sync.Mutex
	directories map[string]*directory
}

type directory struct {
	attributes *exnode.Attributes // nil until declared
	exists     bool               // it is known to be a directory, not a symlink
	isNew      bool               // this Tree created it, so it has nothing to resume or skip
	// scanPartials is [Tree.scanPartials], run once.
	scanPartials func() (map[string][]string, error)
}

func (d *directory) getWorkingMode() fs.FileMode {
	if d.attributes == nil {
		return fs.ModePerm
	}
	return d.attributes.Mode | ownerAccess
}

// OpenTree opens the directory at localPath, and creates it if necessary.
func OpenTree(localPath string, syncer Syncer) (*Tree, error) {
	root, err := os.OpenRoot(localPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err = os.MkdirAll(localPath, fs.ModePerm); err == nil {
			root, err = os.OpenRoot(localPath)
		}
	}
	if err != nil {
		return nil, err
	}
	rootDirectory, err := root.Open(RootName)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	tree := &Tree{root: root, rootDirectory: rootDirectory, syncer: syncer, directories: map[string]*directory{}}
	rootState := tree.getDirectory(RootName)
	rootState.exists, rootState.isNew = true, isNew
	tree.directorySyncs.SetLimit(MaxConcurrentSyncs)
	return tree, nil
}

// DeclareDirectory records the attributes that Finish gives a directory, and
// does not create it. A root directory that existed before keeps its own.
func (t *Tree) DeclareDirectory(name string, attributes exnode.Attributes) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.getDirectory(name)
	if name == RootName && !state.isNew {
		return nil
	}
	state.attributes = &attributes
	if !state.isNew {
		return nil
	}
	return t.root.Chmod(name, state.getWorkingMode())
}

// MakeDirectory creates a directory, replacing a symlink of that name.
func (t *Tree) MakeDirectory(name string) error {
	_, err := t.ensureDirectory(name)
	return err
}

func (t *Tree) getDirectory(name string) *directory {
	if t.directories[name] == nil {
		t.directories[name] = &directory{scanPartials: sync.OnceValues(func() (map[string][]string, error) { return t.scanPartials(name) })}
	}
	return t.directories[name]
}

func (t *Tree) ensureDirectory(name string) (*directory, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getDirectory(name), t.createDirectories(name)
}

// createDirectories requires t.mutex.
func (t *Tree) createDirectories(name string) error {
	state := t.getDirectory(name)
	if state.exists {
		return nil
	}
	if err := t.validateName(name); err != nil {
		return err
	}
	if err := t.createDirectories(path.Dir(name)); err != nil {
		return err
	}
	return t.withEntry(name, func(entry entry) (err error) {
		state.isNew, err = entry.makeDirectory(state.getWorkingMode())
		state.exists = err == nil
		return err
	})
}

// Finish sets the attributes of the declared directories, makes every name durable, and closes the tree.
// It comes last because writing a file changes its directory's modification
// time, and because a read-only directory accepts no files.
func (t *Tree) Finish() error {
	defer t.root.Close()
	defer t.rootDirectory.Close()
	rootState := t.directories[RootName]
	delete(t.directories, RootName)
	errs := []error{t.syncAncestors()}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(t.directories))) { // children first
		errs = append(errs, t.finishDirectory(name, t.directories[name]))
	}
	return errors.Join(append(errs, t.finishDirectory(RootName, rootState), t.directorySyncs.Wait())...)
}

func (t *Tree) finishDirectory(name string, state *directory) error {
	if !state.exists {
		return nil
	}
	directory, err := t.openDirectory(name) // its final mode may forbid that
	if err != nil {
		return err
	}
	defer t.startDirectorySync(directory)
	if state.attributes == nil {
		return nil
	}
	return t.withEntry(name, func(entry entry) error { return entry.updateAttributes(*state.attributes) })
}
