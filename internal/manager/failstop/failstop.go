// Package failstop intercepts the errors of a full or broken disk before Pebble sees them.
//
// Pebble does not return such an error to its caller. It panics if its log cannot be
// written, and retries a flush forever, even while it opens the database. A failed sync
// must not be retried either, because the kernel may have dropped the unwritten pages.
// A failed read reaches its caller, but a manager that stayed in its group would fail at every attempt.
// The safe response is to exit or to [Restart], which to the stored data is an ordinary crash.
package failstop

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/suvela/depotfs/internal/base/platform"
)

var diskErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.ESTALE, syscall.ENOTCONN, syscall.ENODEV}

// ErrUnreadable and ErrUnwritable mark the failed system call of a read, and that of a write or sync.
var (
	ErrUnreadable = errors.New("unreadable data")
	ErrUnwritable = errors.New("write failed")
)

// harmlessReadErrors say nothing about the disk.
var harmlessReadErrors = []syscall.Errno{syscall.ENOENT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}

// IsDiskError reports whether err comes from a disk that is full, over quota, read-only or broken.
func IsDiskError(err error) bool {
	return slices.ContainsFunc(diskErrors, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

// WrapFileSystem returns inner, except that it calls exit with the error of any failed write or sync, or of
// a read that failed because of the disk. exit must not return, and may be called from several goroutines.
func WrapFileSystem(inner vfs.FS, exit func(error)) vfs.FS { return &fileSystem{FS: inner, exit: exit} }

type fileSystem struct {
	vfs.FS
	exit func(error)
}

func (s *fileSystem) checkError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		s.exit(fmt.Errorf("%w: %w", ErrUnwritable, err))
	}
	return err
}

func (s *fileSystem) checkReadError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && !slices.Contains(harmlessReadErrors, errno) {
		s.exit(fmt.Errorf("%w: %w", ErrUnreadable, err))
	}
	return err
}

func (s *fileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, s.checkReadError(err)
	}
	return &file{File: inner, owner: s}, nil
}

func (s *fileSystem) wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if errors.Is(err, fs.ErrNotExist) {
		s.exit(fmt.Errorf("%w: %w", ErrDamaged, err))
		return nil, err
	} else if err != nil {
		return nil, s.checkError(err)
	}
	return &file{File: inner, owner: s}, nil
}

func (s *fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.wrapFile(s.FS.Create(name, category))
}

func (s *fileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.wrapFile(s.FS.ReuseForWrite(oldName, newName, category))
}

func (s *fileSystem) OpenDir(name string) (vfs.File, error) { return s.wrapFile(s.FS.OpenDir(name)) }

func (s *fileSystem) Unwrap() vfs.FS { return s.FS }

type file struct {
	vfs.File
	owner *fileSystem
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.owner.checkReadError(err)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.owner.checkReadError(err)
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.owner.checkError(err)
}

// Preallocate leaves a failure to Pebble, which tolerates it. On tmpfs it would only stall the log while a whole memtable's pages are zeroed.
func (f *file) Preallocate(offset, length int64) error {
	if platform.IsInMemory(f.Fd()) {
		return nil
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error {
	platform.DelaySync()
	return f.owner.checkError(f.File.Sync())
}

func (f *file) SyncData() error {
	platform.DelaySync()
	return f.owner.checkError(f.File.SyncData())
}

func (f *file) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.owner.checkError(err)
}
