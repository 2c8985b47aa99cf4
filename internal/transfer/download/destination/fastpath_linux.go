package destination

import (
	"os"

	"golang.org/x/sys/unix"
)

// searchOnly opens a directory for use as the parent of names, which needs no permission to list it.
const searchOnly = unix.O_PATH

// accessTimeNow selects the file system's present time in utimensat.
const accessTimeNow = unix.UTIME_NOW

// openSubdirectory opens a directory below root, following no symlink, in one
// system call, instead of two for each path component. It needs Linux 5.6.
func openSubdirectory(root *os.File, name string, accessMode int) (descriptor int, _ error) {
	return unix.Openat2(int(root.Fd()), name, &unix.OpenHow{
		Flags:   uint64(accessMode | unix.O_DIRECTORY | unix.O_CLOEXEC),
		Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
	})

}

// benefitsFromMapping reports whether file is on tmpfs, the only file system
// on which mapped writes were measured to add throughput.
func benefitsFromMapping(file *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// populatePages allocates the pages of a mapping. It reports a full file system as an error, where a page fault would raise SIGBUS.
func populatePages(pages []byte) error { return unix.Madvise(pages, unix.MADV_POPULATE_WRITE) }

// allocateSpace allocates the first size bytes of file, and changes neither its length nor its content.
func allocateSpace(file *os.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
}
