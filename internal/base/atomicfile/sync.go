package atomicfile

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Flush returns the error that closing file would, and leaves it open and locked. NFS and FUSE
// may report a lost write, such as one over quota, only then.
func Flush(file *os.File) error {
	rawFile, err := file.SyscallConn() // unlike Fd, it leaves a pipe's O_NONBLOCK as it is
	if err != nil {
		return err
	}
	controlErr := rawFile.Control(func(descriptor uintptr) {
		var duplicate int
		if duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			err = unix.Close(duplicate)
		}
	})
	if err != nil {
		return &fs.PathError{Op: "close", Path: file.Name(), Err: err}
	}
	return controlErr
}

// Sync is fsync followed by [Flush]. It accepts a file system that has no fsync, as some have none for directories.
func Sync(file *os.File) error {
	if err := file.Sync(); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return Flush(file)
}

// SyncPath is [Sync] for the file or directory at path.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return Sync(file)
}
