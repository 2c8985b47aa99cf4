package disktest

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// Pebble's files cannot shrink, so each keeps its size in a block before its content.
// Like a real inode, that block can survive a power loss without the content, or be lost alone.
const sizeBlockLength = 4096

type file struct {
	fileSystem *FileSystem
	path       string
	memory     vfs.File
}

func (f *file) readInfo() (disk.Info, error) {
	info, err := f.memory.Stat()
	if err != nil || info.IsDir() {
		return disk.Info{}, err
	}
	var size [8]byte
	err = ignoreEOF(f.memory.ReadAt(size[:], 0))
	return disk.Info{Size: int64(binary.BigEndian.Uint64(size[:]))}, err
}

// setSize fills any growth with zeros.
func (f *file) setSize(size int64) error {
	info, err := f.readInfo()
	if err == nil && size > info.Size {
		_, err = f.memory.WriteAt(make([]byte, size-info.Size), sizeBlockLength+info.Size)
	}
	if err == nil {
		_, err = f.memory.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(size)), 0)
	}
	return err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.fileSystem.intercept(Read, f.path, func() error {
		info, err := f.readInfo()
		if err != nil {
			return err
		}
		count = int(max(0, min(int64(len(buffer)), info.Size-offset)))
		clear(buffer[:count])
		if err = ignoreEOF(f.memory.ReadAt(buffer[:count], sizeBlockLength+offset)); err == nil && count < len(buffer) {
			return io.EOF
		}
		return err
	})
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.fileSystem.intercept(Write, f.path, func() error {
		info, err := f.readInfo()
		if err == nil {
			err = f.setSize(max(info.Size, offset+int64(len(data))))
		}
		if err == nil {
			count, err = f.memory.WriteAt(data, sizeBlockLength+offset)
		}
		return err
	})
	return count, err
}

func (f *file) Stat() (info disk.Info, err error) {
	err = f.fileSystem.intercept(Stat, f.path, func() error {
		info, err = f.readInfo()
		return err
	})
	return info, err
}

func (f *file) Truncate(size int64) error {
	return f.fileSystem.intercept(Write, f.path, func() error { return f.setSize(size) })
}

func (f *file) SyncData() error { return f.fileSystem.intercept(Sync, f.path, f.memory.SyncData) }

func (*file) Close() error                    { return nil }
func (*file) StartWriteback(_, _ int64)       {}
func (*file) Preallocate(_, _ int64)          {}
func (*file) WriteBack(_, _ int64) error      { return nil }
func (*file) IsCached(_, _ int64) bool        { return true }
func (*file) StartPrefetch(_, _ int64) func() { return func() {} }
func (*file) DropCache(_, _ int64)            {}
