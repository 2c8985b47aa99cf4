// Package disktest is a file system in memory that forgets unsynced writes and fails chosen calls.
package disktest

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// Operation is a kind of call.
type Operation string

// These are the calls that an [Interceptor] sees.
const (
	Open   Operation = "open"
	Stat   Operation = "stat"
	Read   Operation = "read"
	Write  Operation = "write" // to a file's content or size, or to a directory's names
	Sync   Operation = "sync"
	Remove Operation = "remove"
)

// Interceptor runs in place of a call, which it may make, omit or report as failed. It must be safe for concurrent use.
type Interceptor func(operation Operation, path string, call func() error) error

// FileSystem implements [disk.FileSystem] on Pebble's crashable one. It does not tell files apart by ID.
type FileSystem struct {
	memory      *vfs.MemFS
	interceptor atomic.Pointer[Interceptor]

	mutex        sync.Mutex // makes each call atomic
	removedPaths []string
}

// New returns an empty file system.
func New() *FileSystem { return &FileSystem{memory: vfs.NewCrashableMem()} }

// SetInterceptor replaces the interceptor. nil removes it.
func (s *FileSystem) SetInterceptor(interceptor Interceptor) { s.interceptor.Store(&interceptor) }

func (s *FileSystem) intercept(operation Operation, path string, call func() error) error {
	callAtomically := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return call()
	}
	if interceptor := s.interceptor.Load(); interceptor != nil && *interceptor != nil {
		return (*interceptor)(operation, path, callAtomically)
	}
	return callAtomically()
}

// CloneAfterPowerLoss returns what a power loss now could leave: everything that is
// synced, and each unsynced block, size, name and removal with a chance of keptPercent.
func (s *FileSystem) CloneAfterPowerLoss(keptPercent int, random *rand.Rand) *FileSystem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clone := s.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random})
	for _, path := range s.removedPaths {
		if _, err := s.memory.Stat(path); err != nil && random.IntN(100) < keptPercent {
			_ = clone.Remove(path) // it is gone already if the removal was synced
		}
	}
	return &FileSystem{memory: clone}
}

// OpenFile implements [disk.FileSystem].
func (s *FileSystem) OpenFile(path string, flags int) (disk.File, error) {
	opened := &file{fileSystem: s, path: path}
	err := s.intercept(Open, path, func() (err error) {
		switch _, err = s.memory.Stat(path); {
		case err == nil && flags&os.O_EXCL != 0:
			return fs.ErrExist
		case err != nil && flags&os.O_CREATE == 0:
			return err
		}
		if opened.memory, err = s.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil && flags&os.O_TRUNC != 0 {
			err = opened.setSize(0)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Stat implements [disk.FileSystem].
func (s *FileSystem) Stat(path string) (info disk.Info, err error) {
	err = s.intercept(Stat, path, func() error {
		opened, err := s.memory.Open(path)
		if err == nil {
			info, err = (&file{memory: opened}).readInfo()
		}
		return err
	})
	return info, err
}

// ListNames implements [disk.FileSystem].
func (s *FileSystem) ListNames(directory string) (names []string, err error) {
	err = s.intercept(Read, directory, func() error {
		names, err = s.memory.List(directory)
		return err
	})
	return names, err
}

// MkdirAll implements [disk.FileSystem].
func (s *FileSystem) MkdirAll(path string) error {
	return s.intercept(Write, path, func() error { return s.memory.MkdirAll(path, 0o700) })
}

// Rename implements [disk.FileSystem].
func (s *FileSystem) Rename(oldPath, newPath string) error {
	return s.intercept(Write, newPath, func() error { return s.memory.Rename(oldPath, newPath) })
}

// Remove implements [disk.FileSystem].
func (s *FileSystem) Remove(path string) error {
	return s.intercept(Remove, path, func() error {
		s.removedPaths = append(s.removedPaths, path)
		return s.memory.Remove(path)
	})
}

// SyncDirectory implements [disk.FileSystem].
func (s *FileSystem) SyncDirectory(path string) error {
	return s.intercept(Sync, path, func() error {
		directory, err := s.memory.OpenDir(path)
		if err != nil {
			return err
		}
		return errors.Join(directory.Sync(), directory.Close())
	})
}

// Lock implements [disk.FileSystem].
func (s *FileSystem) Lock(path string) (io.Closer, error) {
	lock, err := s.memory.Lock(path)
	if err != nil {
		return nil, errors.Join(disk.ErrLocked, err)
	}
	return lock, nil
}

// GetSpace reports a large, empty disk.
func (*FileSystem) GetSpace(string) (freeBytes, totalBytes int64, err error) {
	return 1 << 40, 1 << 40, nil
}

// ignoreEOF is for reads whose missing bytes count as zeros.
func ignoreEOF(_ int, err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
