package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// entry is one name in an open directory. Its methods address the name relative
// to that directory, so each costs one system call and cannot leave the tree.
type entry struct {
	parent *os.File
	name   string
}

func (t *Tree) validateName(name string) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("name %q is outside the destination %s", name, t.root.Name())
	}
	// An upload of an interrupted download contains partial files, which would collide with this download's own.
	if partialPrefixPattern.MatchString(path.Base(name)) {
		return fmt.Errorf(`name %q is reserved for incomplete downloads; exclude ".depotfs-*"`, name)
	}
	return nil
}

// openEntry requires the parent directory of name to exist.
func (t *Tree) openEntry(name string) (entry, error) {
	if err := t.validateName(name); err != nil {
		return entry{}, err
	}
	parent, err := t.openDirectory(path.Dir(name))
	return entry{parent: parent, name: path.Base(name)}, err
}

func (t *Tree) openDirectory(name string) (*os.File, error) {
	if directory, err := openSubdirectory(t.rootDirectory, name); err == nil {
		return directory, nil
	}
	return t.root.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
}

func (t *Tree) withEntry(name string, use func(entry) error) error {
	entry, err := t.openEntry(name)
	if err != nil {
		return err
	}
	defer entry.parent.Close()
	return use(entry)
}

func (e entry) getPath() string { return filepath.Join(e.parent.Name(), e.name) }

// call runs a system call on the parent's descriptor, and names the entry in its error.
func (e entry) call(operation string, systemCall func(parent int) error) error {
	for {
		err := systemCall(int(e.parent.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: e.getPath(), Err: err}
		}
	}
}

func (e entry) stat() (stat unix.Stat_t, err error) {
	err = e.call("stat", func(parent int) error { return unix.Fstatat(parent, e.name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	return stat, err
}

// refersTo reports whether the name still belongs to an open file, and returns its size.
func (e entry) refersTo(file *os.File) (size int64, ok bool) {
	var opened unix.Stat_t
	named, err := e.stat()
	return named.Size, err == nil && unix.Fstat(int(file.Fd()), &opened) == nil && opened.Ino == named.Ino
}

func (e entry) open(flags int) (file *os.File, err error) {
	err = e.call("open", func(parent int) error {
		descriptor, err := unix.Openat(parent, e.name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, uint32(resumableMode))
		if err == nil {
			file = os.NewFile(uintptr(descriptor), e.getPath())
		}
		return err
	})
	return file, err
}

func (e entry) remove() error {
	return e.call("remove", func(parent int) error { return unix.Unlinkat(parent, e.name, 0) })
}

// replaceWith atomically renames a sibling to the entry's name.
func (e entry) replaceWith(sibling entry) error {
	return e.call("replace", func(parent int) error { return unix.Renameat(parent, sibling.name, parent, e.name) })
}

// setMode must not be called on a symlink.
func (e entry) setMode(mode fs.FileMode) error {
	return e.call("chmod", func(parent int) error { return unix.Fchmodat(parent, e.name, uint32(mode.Perm()), 0) })
}

func (e entry) setModTime(modTime time.Time) error {
	timestamp := unix.Timespec{Sec: modTime.Unix(), Nsec: int64(modTime.Nanosecond())}
	return e.call("set modification time of", func(parent int) error {
		return unix.UtimesNanoAt(parent, e.name, []unix.Timespec{timestamp, timestamp}, unix.AT_SYMLINK_NOFOLLOW)
	})
}

// updateAttributes changes only what differs, so that it succeeds on an
// identical entry that belongs to another user.
func (e entry) updateAttributes(attributes exnode.Attributes) error {
	stat, err := e.stat()
	if err == nil && !time.Unix(stat.Mtim.Unix()).Equal(attributes.ModTime) {
		err = e.setModTime(attributes.ModTime)
	}
	if err == nil && !hasType(stat, unix.S_IFLNK) && fs.FileMode(stat.Mode).Perm() != attributes.Mode {
		err = e.setMode(attributes.Mode)
	}
	return err
}

// makeDirectory makes the entry a directory that its owner can write, and reports whether it is new.
func (e entry) makeDirectory(mode fs.FileMode) (isNew bool, err error) {
	err = e.call("mkdir", func(parent int) error { return unix.Mkdirat(parent, e.name, uint32(mode)) })
	if !errors.Is(err, fs.ErrExist) {
		return err == nil, err
	}
	switch stat, err := e.stat(); {
	case err != nil:
		return false, err
	case hasType(stat, unix.S_IFLNK):
		if err := e.remove(); err != nil {
			return false, err
		}
		return e.makeDirectory(mode)
	case !hasType(stat, unix.S_IFDIR):
		return false, fmt.Errorf("%s exists and is not a directory", e.getPath())
	case fs.FileMode(stat.Mode)&ownerAccess != ownerAccess:
		return false, e.setMode(fs.FileMode(stat.Mode) | ownerAccess)
	}
	return false, nil
}

func hasType(stat unix.Stat_t, fileType uint64) bool {
	return uint64(stat.Mode)&unix.S_IFMT == fileType
}
