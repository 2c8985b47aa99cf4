package disk

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/suvela/depotfs/internal/base/platform"
)

// OS is the operating system's file system.
var OS FileSystem = osFileSystem{}

type osFileSystem struct{}

func (osFileSystem) OpenFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFileSystem) ListNames(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(-1)
}

func (osFileSystem) Lock(path string) (io.Closer, error) {
	lock := flock.New(path)
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, cmp.Or(err, ErrLocked)
	}
	return lock, nil
}

func (osFileSystem) Stat(path string) (Info, error)       { return convertInfo(os.Stat(path)) }
func (osFileSystem) MkdirAll(path string) error           { return os.MkdirAll(path, 0o700) }
func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (osFileSystem) Remove(path string) error             { return os.Remove(path) }
func (osFileSystem) SyncDirectory(path string) error      { return platform.SyncDirectory(path) }

func (osFileSystem) GetSpace(path string) (freeBytes, totalBytes int64, err error) {
	return platform.GetDiskSpace(path)
}

type osFile struct{ *os.File }

func (f osFile) Stat() (Info, error)                 { return convertInfo(f.File.Stat()) }
func (f osFile) SyncData() error                     { return platform.SyncData(f.File) }
func (f osFile) StartWriteback(offset, length int64) { platform.StartWriteback(f.File, offset, length) }
func (f osFile) Preallocate(offset, length int64)    { platform.Preallocate(f.File, offset, length) }
func (f osFile) WriteBack(offset, length int64) error {
	return platform.WriteBack(f.File, offset, length)
}
func (f osFile) IsCached(offset, length int64) bool { return platform.IsCached(f.File, offset, length) }
func (f osFile) StartPrefetch(offset, length int64) func() {
	return platform.StartPrefetch(f.File, offset, length)
}
func (f osFile) DropCache(offset, length int64) { platform.DropCache(f.File, offset, length) }

func convertInfo(info fs.FileInfo, err error) (Info, error) {
	if err != nil {
		return Info{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	id := FileID{Device: uint64(stat.Dev), Inode: stat.Ino} //nolint:unconvert // Dev is an int32 on macOS.
	return Info{ID: id, Size: info.Size()}, nil
}
