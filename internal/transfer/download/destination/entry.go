package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// StateDirectoryName is reserved at any depth, because a subscription trusts what it finds in that directory.
const StateDirectoryName = ".depotfs-subscription"

// entry is one name in an open directory. Its methods address the name relative
// to that directory, so each costs one system call and cannot leave the tree.
type entry struct {
	parent int // a descriptor
	// rootPath is the local path of the Tree, and parentName the name of parent in that.
	rootPath, parentName string
	name                 string
}

func (t *Tree) validateName(name string) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("name %q is outside the destination %s", name, t.root.Name())
	}
	return checkReservedName(name)
}

func checkReservedName(name string) error {
	// An upload of an interrupted download contains partial files, which would collide with this download's own.
	if parseHiddenName(path.Base(name)).prefix != "" {
		return fmt.Errorf(`name %q is reserved for incomplete downloads; exclude ".depotfs-*"`, name)
	}
	if foldName(path.Base(name)) == StateDirectoryName {
		return fmt.Errorf(`name %q is reserved for the state of a subscription; exclude ".depotfs-*"`, name)
	}
	return nil
}

// withEntry requires the parent directory of name to exist.
func (t *Tree) withEntry(name string, use func(entry) error) error {
	if err := t.validateName(name); err != nil {
		return err
	}
	return t.withParent(name, use)
}

// withParent is withEntry for a name that may be reserved.
func (t *Tree) withParent(name string, use func(entry) error) error {
	target := t.getRootEntry(path.Base(name))
	if parentName := path.Dir(name); parentName != RootName {
		parent, err := t.openDescriptor(parentName, searchOnly)
		if err != nil {
			return err
		}
		defer unix.Close(parent)
		target.parent, target.parentName = parent, parentName
	}
	return use(target)
}

func (t *Tree) getRootEntry(name string) entry {
	return entry{parent: int(t.root.Fd()), rootPath: t.root.Name(), parentName: RootName, name: name}
}

// openDirectory opens a directory for reading or syncing. It follows no symlink.
func (t *Tree) openDirectory(name string) (*os.File, error) {
	descriptor, err := t.openDescriptor(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), filepath.Join(t.root.Name(), name)), nil
}

// openDescriptor is openDirectory without the cost of an [os.File]. accessMode is searchOnly or os.O_RDONLY.
func (t *Tree) openDescriptor(name string, accessMode int) (descriptor int, err error) {
	if descriptor, err = openSubdirectory(t.root, name, accessMode); err != nil {
		err = t.withParent(name, func(directory entry) (err error) {
			descriptor, err = directory.openDescriptor(accessMode|unix.O_DIRECTORY, 0)
			return err
		})
	}
	return descriptor, err
}

func (e entry) getPath() string { return filepath.Join(e.rootPath, e.parentName, e.name) }

func (e entry) getSibling(name string) entry {
	e.name = name
	return e
}

// getName returns the entry's name in the Tree.
func (e entry) getName() string { return path.Join(e.parentName, e.name) }

// getChild takes a hidden directory, which is no symlink.
func (e entry) getChild(name string) entry { return e.getSibling(e.name + "/" + name) }

// call runs a system call on the parent's descriptor, and names the entry in its error.
func (e entry) call(operation string, systemCall func(parent int) error) error {
	for {
		err := systemCall(e.parent)
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: e.getPath(), Err: err}
		}
	}
}

// removePath returns the cause of a [fs.PathError], whose path may be a hidden one.
func removePath(err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return pathErr.Err
	}
	return err
}

func (e entry) stat() (stat unix.Stat_t, err error) {
	err = e.call("stat", func(parent int) error { return unix.Fstatat(parent, e.name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	return stat, err
}

// refersTo reports whether the name still belongs to an open file, and returns its state.
func (e entry) refersTo(file *os.File) (named unix.Stat_t, ok bool) {
	var opened unix.Stat_t
	named, err := e.stat()
	return named, err == nil && unix.Fstat(int(file.Fd()), &opened) == nil && opened.Ino == named.Ino
}

// open gives a file that it creates the permissions in mode, less the umask.
func (e entry) open(flags int, mode fs.FileMode) (*os.File, error) {
	descriptor, err := e.openDescriptor(flags, mode)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), e.getPath()), nil
}

func (e entry) openDescriptor(flags int, mode fs.FileMode) (descriptor int, err error) {
	err = e.call("open", func(parent int) (err error) {
		descriptor, err = unix.Openat(parent, e.name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, uint32(mode.Perm()))
		return err
	})
	return descriptor, err
}

func (e entry) remove() error {
	return e.call("remove", func(parent int) error { return unix.Unlinkat(parent, e.name, 0) })
}

func (e entry) removeDirectory() error {
	return e.call("remove", func(parent int) error { return unix.Unlinkat(parent, e.name, unix.AT_REMOVEDIR) })
}

// replaceWith atomically renames source to the entry's name.
func (e entry) replaceWith(source entry) error {
	return e.call("replace", func(parent int) error { return unix.Renameat(source.parent, source.name, parent, e.name) })
}

func (e entry) makeDirectory(mode fs.FileMode) error {
	return e.call("mkdir", func(parent int) error { return unix.Mkdirat(parent, e.name, uint32(mode.Perm())) })
}

func (e entry) makeSymlink(target string) error {
	return e.call("symlink", func(parent int) error { return unix.Symlinkat(target, parent, e.name) })
}

// readLink returns "" unless the entry is a symlink.
func (e entry) readLink() string {
	buffer := make([]byte, exnode.MaxPathLength+1)
	length, _ := unix.Readlinkat(e.parent, e.name, buffer)
	return string(buffer[:max(0, length)])
}

func hasType(stat unix.Stat_t, fileType uint64) bool {
	return uint64(stat.Mode)&unix.S_IFMT == fileType
}

// openFile opens an entry for reading. O_NONBLOCK keeps a pipe of that name from blocking the call.
func (t *Tree) openFile(name string) (file *os.File, err error) {
	err = t.withParent(name, func(target entry) (err error) {
		file, err = target.open(os.O_RDONLY|unix.O_NONBLOCK, 0)
		return err
	})
	return file, err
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
	return exnode.Attributes{Mode: getPermissions(stat), ModTime: getModTime(stat)}, err == nil && hasType(stat, unix.S_IFDIR)
}

// IsAbsent reports whether name does not exist below localPath, or would be reached through a symlink or a file.
func IsAbsent(localPath, name string) bool {
	root, err := os.OpenFile(localPath, searchOnly|unix.O_DIRECTORY, 0)
	if err == nil {
		defer root.Close()
		_, err = (&Tree{root: root}).statEntry(name)
	}
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}
