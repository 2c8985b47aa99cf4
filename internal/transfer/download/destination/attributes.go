package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/exnode"
)

// inheritedBits stay on a directory whatever its mode is. The setgid bit gives new entries the group of a shared project.
const inheritedBits = unix.S_ISUID | unix.S_ISGID | unix.S_ISVTX

// refusals are the errors with which a file system declines an operation as such. They report no lost write.
var refusals = []error{fs.ErrPermission, errors.ErrUnsupported, unix.EINVAL, unix.EROFS}

func isRefusal(err error) bool {
	return slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// tolerateRefusal turns a refused change of attributes into a warning. Shares often refuse
// them, and so does any file system for an entry of another user.
func (t *Tree) tolerateRefusal(shown entry, err error) error {
	if !isRefusal(err) {
		return err
	}
	t.attributeWarning.Do(func() {
		t.options.OnWarning(fmt.Sprintf("Not all permissions and modification times could be set, starting with %s: %v", shown.getPath(), removePath(err)))
	})
	return nil
}

// updateAttributes changes only what differs, and logs the result. shownName replaces its base name in a warning.
func (t *Tree) updateAttributes(target entry, shownName string, attributes exnode.Attributes) error {
	stat, err := target.stat()
	if err == nil && !getModTime(stat).Equal(attributes.ModTime) {
		err = t.tolerateRefusal(target.getSibling(shownName), target.setModTime(attributes.ModTime))
	}
	if err == nil && !hasType(stat, unix.S_IFLNK) {
		err = t.tolerateRefusal(target.getSibling(shownName), target.setPermissions(stat, attributes.Mode))
	}
	t.recordFile(target)
	return err
}

// syncWithAttributes is updateAttributes for target, which is open as file, and then makes both content and attributes durable.
func (t *Tree) syncWithAttributes(file *os.File, target entry, shownName string, attributes exnode.Attributes) error {
	if err := cmp.Or(t.updateAttributes(target, shownName, attributes), t.options.Syncer.Sync(file)); err != nil {
		return err
	}
	// On Lustre, the write-back of the content may set the time again. Syncing twice everywhere would slow small files.
	var synced, updated unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &synced); err != nil {
		return err
	} else if modTime := getModTime(synced); modTime.Equal(attributes.ModTime) || modTime.Equal(attributes.ModTime.Truncate(time.Second)) {
		return nil
	}
	err := cmp.Or(t.updateAttributes(target, shownName, attributes), unix.Fstat(int(file.Fd()), &updated))
	if err != nil || updated.Mtim == synced.Mtim { // the file system rounds or refuses that time
		return err
	}
	return t.options.Syncer.Sync(file)
}

func getModTime(stat unix.Stat_t) time.Time { return time.Unix(stat.Mtim.Unix()) }

// setPermissions takes the entry's present state, which must not be that of a symlink. It makes no needless
// call, because chmod by a user outside a directory's group clears its setgid bit.
func (e entry) setPermissions(stat unix.Stat_t, permissions fs.FileMode) error {
	if getPermissions(stat) == permissions.Perm() {
		return nil
	}
	mode := uint32(permissions.Perm())
	if hasType(stat, unix.S_IFDIR) {
		mode |= uint32(stat.Mode & inheritedBits) //nolint:unconvert // the field's type depends on the platform
	}
	return e.call("chmod", func(parent int) error { return unix.Fchmodat(parent, e.name, mode, 0) })
}

// setModTime also makes the access time current, as tar does. Scratch file systems purge files by that.
func (e entry) setModTime(modTime time.Time) error {
	times := []unix.Timespec{{Nsec: accessTimeNow}, {Sec: modTime.Unix(), Nsec: int64(modTime.Nanosecond())}}
	return e.call("set modification time of", func(parent int) error {
		return unix.UtimesNanoAt(parent, e.name, times, unix.AT_SYMLINK_NOFOLLOW)
	})
}

func getPermissions(stat unix.Stat_t) fs.FileMode { return fs.FileMode(stat.Mode).Perm() }

// changeParent runs a change to the directory that holds target. If that directory is read-only, as an earlier or a
// concurrent download may have left it, it is made writable until Finish. A root that the user made read-only is left as it is.
func (t *Tree) changeParent(target entry, change func() error) error {
	if target.parentName == RootName {
		t.syncRootNames()
	}
	err := change()
	if !errors.Is(err, unix.EACCES) || target.parentName == RootName && !t.mayUnlockRoot.Load() {
		return err
	}
	grantErr := t.withParent(target.parentName, func(parent entry) error {
		stat, err := parent.stat()
		if err != nil || !hasType(stat, unix.S_IFDIR) {
			return err
		}
		t.unlockedModes.LoadOrStore(target.parentName, getPermissions(stat))
		return parent.setPermissions(stat, getPermissions(stat)|ownerAccess)
	})
	if grantErr != nil {
		return err
	}
	return change()
}

func (t *Tree) setAttributes(name string, attributes exnode.Attributes) error {
	return t.withParent(name, func(target entry) error { return t.updateAttributes(target, target.name, attributes) })
}

// whileWritable gives the owner access to a directory during change. If that succeeds, the directory has the name changed.
func (e entry) whileWritable(changed entry, change func() error) error {
	stat, err := e.stat()
	mode := getPermissions(stat)
	if err != nil || !hasType(stat, unix.S_IFDIR) || e.setPermissions(stat, mode|ownerAccess) != nil {
		return change()
	}
	stat.Mode |= unix.S_IRWXU
	if err := change(); err != nil {
		return errors.Join(err, e.setPermissions(stat, mode))
	}
	return changed.setPermissions(stat, mode)
}
