// Package destination writes a downloaded tree to a local directory.
//
// Nothing is written outside that directory, no symlink inside it is followed,
// and a file appears under its final name only when it is complete. That holds
// after a power cut too: a file is synced before it is renamed, and
// [Tree.Finish] syncs the directories. Only with [Options.InPlace], where the file system
// refuses the rename, is a complete, verified file copied over the old one.
package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/budget"
)

const (
	// RootName is the name of a Tree's own directory.
	RootName = "."
	// ownerAccess keeps a directory writable until Finish sets its real mode.
	ownerAccess fs.FileMode = 0o700
	// ownerReadAccess lets a download look at the entries of a directory.
	ownerReadAccess fs.FileMode = 0o500
)

// GetSyncLimit returns how many files should be published at once. Concurrent syncs
// share journal commits and cache flushes, but each occupies a thread and two descriptors.
func GetSyncLimit() int {
	const maxConcurrentSyncs = 64
	return max(1, min(maxConcurrentSyncs, budget.Get().LocalFiles/4, budget.Get().BlockingCalls/2))
}

// Options configures a Tree.
type Options struct {
	Syncer Syncer
	// RootMode has the permissions of the root directory if it has to be created.
	RootMode fs.FileMode
	// InPlace allows a copy over a file that may be written but not replaced. A kill during it leaves neither version.
	InPlace bool
	// Owner, if set, is part of the hidden names of incomplete entries. Only one process at a time may use it in a directory.
	Owner string
	// DeliveryLog, if set, records the files that the tree writes or keeps. Replacing a directory requires it.
	DeliveryLog *DeliveryLog
	// AvoidExtendedAttributes lets a test treat directories as on a file system that has none.
	AvoidExtendedAttributes bool
	// OnWarning is told, once for each kind, what the destination did not allow.
	OnWarning func(message string)
}

// Tree is a destination directory. Names are slash-separated paths relative to
// it, and missing parents are created. It is safe for concurrent use, except
// for two writes to one name.
type Tree struct {
	root       *os.File // opened with searchOnly, unless isStaging
	options    Options
	isStaging  bool
	instanceID string // random
	// threadSlots has an element for each goroutine that reads, writes or syncs a file.
	threadSlots                      chan struct{}
	directorySyncs                   errgroup.Group
	copyMutex                        sync.Mutex // keeps one copied extent in memory at a time
	attributeWarning, inPlaceWarning sync.Once
	// mayUnlockRoot means that the root has its mode from a download. unlockedModes has the former mode of each directory that changeParent made writable.
	mayUnlockRoot atomic.Bool
	unlockedModes sync.Map
	setsLabels    bool
	shardLog      *ShardLog

	mutex       sync.Mutex
	directories map[string]*directory
}

type directory struct {
	attributes *exnode.Attributes // nil until declared
	exists     bool               // it is known to be a directory, not a symlink
	isNew      bool               // this Tree created it, so it has nothing to resume or skip
	usedAt     time.Time
	// getContents requires the directory to exist, and reads it only once.
	getContents   func() (directoryContents, error)
	contentsMutex sync.Mutex // guards that result
	nameCount     atomic.Int64
}

func (d *directory) getWorkingMode() fs.FileMode {
	if d.attributes == nil {
		return fs.ModePerm
	}
	return d.attributes.Mode | ownerAccess
}

// OpenTree opens the directory at localPath, and creates it if necessary.
func OpenTree(localPath string, options Options) (*Tree, error) {
	return openTree(localPath, searchOnly|unix.O_DIRECTORY, options)
}

// OpenChildTree is OpenTree for a localPath whose last component is the name of a remote entry, not the user's choice.
// It replaces a symlink of that name, which an earlier download may have created.
func OpenChildTree(localPath string, options Options) (*Tree, error) {
	if err := checkReservedName(path.Base(localPath)); err != nil {
		return nil, err
	}
	if target, err := os.Readlink(localPath); err == nil {
		if err := unix.Unlink(localPath); err != nil && IsSymlink(localPath) { // a concurrent download may have replaced it
			return nil, &fs.PathError{Op: "replace symlink", Path: localPath, Err: err}
		}
		options.OnWarning(fmt.Sprintf("The symlink %q to %q is replaced by a directory. Only symlinks in LOCAL itself are followed", localPath, target))
	}
	return openTree(localPath, searchOnly|unix.O_DIRECTORY|unix.O_NOFOLLOW, options)
}

// IsSymlink reports whether the last component of localPath is a symlink.
func IsSymlink(localPath string) bool {
	_, err := os.Readlink(localPath)
	return err == nil
}

// CheckLocalLinks refuses a localDirectory that leads through a symlink with the name of a component of remotePath.
// That may be the copy of an earlier entry at that path, whose uploader has chosen its target.
func CheckLocalLinks(localDirectory, remotePath string) error {
	remoteNames, localNames := strings.Split(remotePath, "/"), strings.Split(localDirectory, "/")
	for index, name := range localNames {
		isSimilar := func(remoteName string) bool { return remoteName != "" && foldName(remoteName) == foldName(name) }
		if linkPath := strings.Join(localNames[:index+1], "/"); slices.ContainsFunc(remoteNames, isSimilar) && IsSymlink(linkPath) {
			return fmt.Errorf("%q is a symlink with a name from %q, so a download may have created it; "+
				"give its target as LOCAL, or add --follow-local-links", linkPath, remotePath)
		}
	}
	return nil
}

func openTree(localPath string, flags int, options Options) (*Tree, error) {
	root, err := os.OpenFile(localPath, flags, 0)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		// Split, unlike Dir, leaves a ".." after a symlink for the kernel to resolve.
		parent, _ := filepath.Split(strings.TrimRight(strings.TrimSuffix(localPath, "/."), "/"))
		if err = os.MkdirAll(parent+".", fs.ModePerm); err == nil {
			err = os.MkdirAll(localPath, options.RootMode|ownerAccess)
		}
		if err == nil {
			root, err = os.OpenFile(localPath, flags, 0)
		}
	}
	if err != nil {
		return nil, err
	}
	tree := newTree(root, isNew, options)
	tree.prepareLabels()
	return tree, nil
}

func newTree(root *os.File, isNew bool, options Options) *Tree {
	tree := &Tree{root: root, options: options, directories: map[string]*directory{}, threadSlots: make(chan struct{}, budget.Get().BlockingCalls)}
	tree.instanceID = generateNameSuffix()
	rootState := tree.getDirectory(RootName)
	rootState.exists, rootState.isNew = true, isNew
	tree.mayUnlockRoot.Store(isNew)
	tree.directorySyncs.SetLimit(GetSyncLimit())
	return tree
}

// acquireThread waits until the caller may block a thread. The caller must not hold one already.
func (t *Tree) acquireThread() (release func()) {
	t.threadSlots <- struct{}{}
	return func() { <-t.threadSlots }
}

// DeclareDirectory records the attributes that Finish gives a directory, and
// does not create it. A root directory that no download has created keeps its own.
func (t *Tree) DeclareDirectory(name string, attributes exnode.Attributes) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.getDirectory(name)
	if name == RootName && !t.isStaging && !t.claimRoot(state, attributes) {
		info, err := t.root.Stat()
		if err == nil && info.Mode().Perm() == attributes.Mode.Perm() {
			t.mayUnlockRoot.Store(true)
		}
		return err
	}
	state.attributes = &attributes
	if !state.isNew {
		return nil
	}
	// The directory was created before its mode was known, and must not stay more open than that.
	return t.withEntry(name, func(created entry) error {
		stat, err := created.stat()
		if err != nil || !hasType(stat, unix.S_IFDIR) {
			return err
		}
		return t.tolerateRefusal(created, created.setPermissions(stat, getPermissions(stat)&state.getWorkingMode()))
	})
}

// IsDeclared reports whether the tree still has the attributes that DeclareDirectory gave it for name.
func (t *Tree) IsDeclared(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.directories[name] != nil && t.directories[name].attributes != nil
}

// MakeDirectory creates a directory, replacing a symlink of that name.
func (t *Tree) MakeDirectory(name string) error {
	_, err := t.ensureDirectory(name)
	return err
}

func (t *Tree) getDirectory(name string) *directory {
	if t.directories[name] == nil {
		state := &directory{}
		state.getContents = sync.OnceValues(func() (directoryContents, error) { return t.readContents(name, state.isNew) })
		t.directories[name] = state
	}
	t.directories[name].usedAt = time.Now()
	return t.directories[name]
}

func (t *Tree) ensureDirectory(name string) (*directory, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.getDirectory(name); state.exists {
		return state, nil
	}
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
	if _, err := t.claimNameIn(t.getDirectory(path.Dir(name)), name); err != nil {
		return err
	}
	return t.withEntry(name, func(target entry) (err error) {
		state.isNew, err = t.createDirectory(target, state.getWorkingMode())
		state.exists = err == nil
		t.wasChangedSinceStart(name) // it records the answer before the first write
		return err
	})
}

// createDirectory makes target a directory, and reports whether it is new.
func (t *Tree) createDirectory(target entry, mode fs.FileMode) (isNew bool, err error) {
	mkdirErr := t.changeParent(target, func() error { return target.makeDirectory(mode) })
	if mkdirErr == nil {
		return true, nil
	}
	switch stat, err := target.stat(); {
	case err != nil:
		return false, mkdirErr
	case hasType(stat, unix.S_IFLNK):
		if err := t.changeParent(target, target.remove); err != nil {
			return false, err
		}
		return t.createDirectory(target, mode)
	case !hasType(stat, unix.S_IFDIR):
		return false, fmt.Errorf("%s exists and is %w", target.getPath(), unix.ENOTDIR)
	default:
		// The directory may be another user's. If its access does not suffice, each entry in it reports that.
		_ = target.setPermissions(stat, getPermissions(stat)|ownerReadAccess)
		return false, nil
	}
}

// Finish sets the attributes of the declared directories, makes every name durable, and closes the tree.
// It comes last because writing a file changes its directory's modification
// time, and because a read-only directory accepts no files.
func (t *Tree) Finish() error {
	defer t.root.Close()
	t.syncRootNames()
	var err error
	if !t.isStaging {
		err = t.syncAncestors()
	}
	return errors.Join(err, t.finishDirectories(func(string, *directory) bool { return true }))
}

// finishDirectories finishes the selected directories, and forgets those other than the root.
func (t *Tree) finishDirectories(isSelected func(name string, state *directory) bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var errs []error
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(t.directories))) { // children first
		if state := t.directories[name]; name != RootName && isSelected(name, state) {
			errs = append(errs, t.finishDirectory(name, state))
			delete(t.directories, name)
		}
	}
	if state := t.directories[RootName]; isSelected(RootName, state) {
		errs, state.usedAt = append(errs, t.finishDirectory(RootName, state)), time.Time{}
	}
	return errors.Join(append(errs, t.directorySyncs.Wait())...)
}

// FinishIdle bounds the memory of a tree that stays open for long. No file may be published meanwhile. A
// directory is kept in proportion to the cost of reading it again, so a large one that is in use is read once.
func (t *Tree) FinishIdle() error {
	const minIdleTime, idleTimePerName = time.Minute, 100 * time.Millisecond
	return t.finishDirectories(func(_ string, state *directory) bool {
		return !state.usedAt.IsZero() && time.Since(state.usedAt) > minIdleTime+time.Duration(state.nameCount.Load())*idleTimePerName
	})
}

// RecheckPath makes the tree forget the directories on the path of name that another program has deleted.
func (t *Tree) RecheckPath(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for ; name != RootName; name = path.Dir(name) {
		if directory, err := t.openDescriptor(name, searchOnly); err == nil {
			unix.Close(directory)
			return
		}
		if deleted := t.directories[name]; deleted != nil {
			delete(t.directories, name)
			t.getDirectory(name).attributes = deleted.attributes
		}
	}
}

func (t *Tree) finishDirectory(name string, state *directory) error {
	if !state.exists {
		return nil
	}
	if name == RootName && state.attributes != nil && !t.isStaging && !t.shardLog.exists() { // later shards must set the attributes too
		t.removeRootMarker()
	}
	// The directory is opened first, because its final mode may forbid that. One that is write-only cannot be synced.
	switch directory, err := t.openDirectory(name); {
	case err == nil:
		defer t.startDirectorySync(directory)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case !errors.Is(err, fs.ErrPermission):
		return err
	}
	formerMode, wasUnlocked := t.unlockedModes.LoadAndDelete(name)
	return t.withEntry(name, func(target entry) error {
		if state.attributes != nil {
			return t.updateAttributes(target, target.name, *state.attributes)
		}
		stat, err := target.stat()
		if err != nil || !wasUnlocked {
			return err
		}
		return target.setPermissions(stat, formerMode.(fs.FileMode))
	})
}
