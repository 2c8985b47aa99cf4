package destination

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A symlink can have no extended attribute, and its modification time is the source's. So an access time far in the future
// marks one that a download has created. It survives a rename, and with relatime or noatime any use of the symlink.
const (
	symlinkMarkOffset    = 10 * 365 * 24 * time.Hour
	minSymlinkMarkOffset = symlinkMarkOffset / 10
)

// hasSymlinkMark also accepts such a modification time, with which relatime would reset the access time.
func hasSymlinkMark(stat unix.Stat_t) bool {
	markTime := time.Unix(stat.Ctim.Unix()).Add(minSymlinkMarkOffset)
	return hasType(stat, unix.S_IFLNK) && (time.Unix(stat.Atim.Unix()).After(markTime) || time.Unix(stat.Mtim.Unix()).After(markTime))
}

// markSymlink leaves the symlink unmarked if the file system refuses the change.
func (e entry) markSymlink() {
	if stat, err := e.stat(); err == nil && hasType(stat, unix.S_IFLNK) && !hasSymlinkMark(stat) {
		accessTime := unix.NsecToTimespec(time.Unix(stat.Ctim.Unix()).Add(symlinkMarkOffset).UnixNano())
		_ = unix.UtimesNanoAt(int(e.parent.Fd()), e.name, []unix.Timespec{accessTime, stat.Mtim}, unix.AT_SYMLINK_NOFOLLOW)
	}
}

// CheckNoDownloadedSymlink refuses a localDirectory that leads through a downloaded symlink with the name of a component
// of remotePath. That is the copy of an earlier entry at that path, whose owner has chosen its target.
func CheckNoDownloadedSymlink(localDirectory, remotePath string) error {
	remoteNames, localNames := strings.Split(remotePath, "/"), strings.Split(localDirectory, "/")
	for index, name := range localNames {
		if !slices.Contains(remoteNames, name) {
			continue
		}
		var stat unix.Stat_t
		if linkPath := strings.Join(localNames[:index+1], "/"); unix.Lstat(linkPath, &stat) == nil && hasSymlinkMark(stat) {
			return fmt.Errorf("%q is a symlink that a download has created, so %q is not written through it; remove it, or give its target as LOCAL", linkPath, remotePath)
		}
	}
	return nil
}
