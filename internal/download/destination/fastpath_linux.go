package destination

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// openSubdirectory opens a directory below root, following no symlink, in one
// system call, where os.Root makes two per path component. It needs Linux 5.6.
func openSubdirectory(root *os.File, name string) (*os.File, error) {
	descriptor, err := unix.Openat2(int(root.Fd()), name, &unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), filepath.Join(root.Name(), name)), nil
}

// benefitsFromMapping reports whether file is on tmpfs, the only file system
// on which mapped writes were measured to add throughput.
func benefitsFromMapping(file *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// writeMapped writes within the file's size, without taking the inode lock.
func writeMapped(file *os.File, offset int64, data []byte) error {
	pageOffset := int(offset % int64(os.Getpagesize()))
	mapping, err := unix.Mmap(int(file.Fd()), offset-int64(pageOffset), pageOffset+len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer unix.Munmap(mapping) //nolint:errcheck // it fails only for an invalid address
	// Populating reports a full file system as an error, where a page fault would raise SIGBUS.
	if err := unix.Madvise(mapping, unix.MADV_POPULATE_WRITE); err != nil {
		return err
	}
	copy(mapping[pageOffset:], data)
	return nil
}
