// Package atomicfile replaces a file atomically, and keeps a symlink that leads to it.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// maxLinkCount is the kernel's limit on the symlinks in one lookup.
const maxLinkCount = 40

// ResolveLinks returns the path, free of symlinks, of the file that an open of path would use or create.
func ResolveLinks(path string) (string, error) {
	for range maxLinkCount {
		// Split and concatenation, unlike Dir and Join, leave a ".." after a symlink for EvalSymlinks to resolve.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		target, err := os.Readlink(filepath.Join(directory, name))
		if err != nil {
			return filepath.Join(directory, name), nil
		}
		path = target
		if !filepath.IsAbs(target) {
			path = directory + "/" + target
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}

// WritePrivate replaces the content of the file at path. A new file is readable only by its owner.
func WritePrivate(path string, data []byte) error {
	target, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	// By default renameio would create two more files, to test whether it can rename from $TMPDIR.
	return renameio.WriteFile(target, data, 0o600, renameio.WithTempDir(filepath.Dir(target)))
}

// Replace gives path the content that write produces, readable only by its owner. It changes nothing if write
// fails, and otherwise returns once the content and the name would survive a power cut.
func Replace(path string, write func(*os.File) error) error {
	target, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(target, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(target)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary file after another error
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := SyncPath(filepath.Dir(target)); !errors.Is(err, fs.ErrPermission) { // a write-only directory cannot be synced
		return err
	}
	return nil
}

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
