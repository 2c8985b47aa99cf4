package localsource

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/platform"
)

// A write through a shared memory mapping updates the ctime only if it faults, and a page that is
// already dirty does not. See journal/put-rerun.md.

// protectMappedPages makes every later write through a mapping of file update its ctime. Syncing
// does that, because it write-protects the pages that it cleans.
func protectMappedPages(file *os.File) {
	if mayHaveWriter(file) {
		_ = platform.SyncData(file) // read-only and synthetic filesystems refuse it, and have no dirty pages
	}
}

// mayHaveWriter spares the sync of a file that is merely new. The kernel grants the owner of a file
// a read lease unless some process has it open, or mapped, for writing.
func mayHaveWriter(file *os.File) bool {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return true
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file releases it too
	return false
}

// tracksMappedWrites reports whether protectMappedPages works on the filesystem of path. Those
// that keep their files in memory never write-protect a page.
func tracksMappedWrites(path string) bool {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return err == nil && status.Type != unix.TMPFS_MAGIC && status.Type != unix.RAMFS_MAGIC && status.Type != unix.HUGETLBFS_MAGIC
}
