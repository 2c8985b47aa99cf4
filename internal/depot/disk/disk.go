// Package disk is the file system as a depot's store uses it. The store does all
// its I/O through [FileSystem], so that tests can cut the power or fail any call.
package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// ErrLocked means that another process holds a lock.
var ErrLocked = errors.New("another depot process is using it")

// FileSystem is safe for concurrent use. Its errors match those of package os.
// A change to a name is durable only once its directory is synced.
type FileSystem interface {
	// OpenFile takes the flags of [os.OpenFile]. Only its owner may read a new file.
	OpenFile(path string, flags int) (File, error)
	Stat(path string) (Info, error)
	ListNames(directory string) ([]string, error)
	MkdirAll(path string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	SyncDirectory(path string) error
	// Lock creates the file if necessary. It fails with [ErrLocked] instead of waiting.
	Lock(path string) (io.Closer, error)
	// GetSpace returns the available bytes and the size of the file system that holds path.
	GetSpace(path string) (freeBytes, totalBytes int64, err error)
}

// File is an open file. Its content and size are durable only once it is synced.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (Info, error)
	Truncate(size int64) error
	SyncData() error
	// StartWriteback hints that a range should go to disk now, so that a later sync has less to wait for.
	StartWriteback(offset, length int64)
	// Preallocate hints that a range should be contiguous on the disk.
	Preallocate(offset, length int64)
	// WriteBack waits until the disk has a range, which does not make it durable. A later sync does not repeat its error.
	WriteBack(offset, length int64) error
	// IsCached reports whether a range can be read without the disk.
	IsCached(offset, length int64) bool
	// StartPrefetch starts to read a range into the page cache, in large requests. wait returns once that has ended or failed.
	StartPrefetch(offset, length int64) (wait func())
	// DropCache hints that the next read of a range should come from the disk.
	DropCache(offset, length int64)
}

// FileID tells a file from another that has replaced it at the same path.
type FileID struct{ Device, Inode uint64 }

// Info describes a file or a directory.
type Info struct {
	ID   FileID
	Size int64
}

// ReadAll returns the content of an open file.
func ReadAll(file File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size)
	count, err := file.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadAll(file)
}

// ReplaceFile atomically and durably sets the content of the file at path.
func ReplaceFile(fileSystem FileSystem, path string, content []byte) error {
	temporaryPath := path + ".new"
	file, err := fileSystem.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := cmp.Or(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
