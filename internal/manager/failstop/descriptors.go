package failstop

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const descriptorTimeout, descriptorRetryInterval = time.Minute, 100 * time.Millisecond

// WaitForDescriptors returns inner, except that it repeats an open for up to a minute while the process or
// the host has no free file descriptor. That says nothing about the disk, and a restart would need descriptors too.
func WaitForDescriptors(inner vfs.FS) vfs.FS { return retryingFileSystem{inner} }

type retryingFileSystem struct{ vfs.FS }

func repeatOpen(open func() (vfs.File, error)) (vfs.File, error) {
	for startedAt := time.Now(); ; time.Sleep(descriptorRetryInterval) {
		file, err := open()
		if isShortage := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); !isShortage || time.Since(startedAt) >= descriptorTimeout {
			return file, err
		}
	}
}

func (s retryingFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return repeatOpen(func() (vfs.File, error) { return s.FS.Open(name, options...) })
}

func (s retryingFileSystem) OpenDir(name string) (vfs.File, error) {
	return repeatOpen(func() (vfs.File, error) { return s.FS.OpenDir(name) })
}

func (s retryingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return repeatOpen(func() (vfs.File, error) { return s.FS.Create(name, category) })
}

func (s retryingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return repeatOpen(func() (vfs.File, error) {
		if _, err := s.Stat(newName); err == nil { // an earlier attempt has renamed the file
			oldName = newName
		}
		return s.FS.ReuseForWrite(oldName, newName, category)
	})
}

func (s retryingFileSystem) Unwrap() vfs.FS { return s.FS }
