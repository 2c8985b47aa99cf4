package depottest

import (
	"os"
	"sync/atomic"
	"syscall"

	"github.com/suvela/depotfs/internal/depot/disk"
)

// FailReads makes the next readCount reads of the depot's files fail with EIO.
func (d *Depot) FailReads(readCount int64) { d.failingReads.Store(readCount) }

// readFaultFileSystem fails reads while failingReads is positive, and counts it down.
type readFaultFileSystem struct {
	disk.FileSystem
	failingReads *atomic.Int64
}

func (s readFaultFileSystem) OpenFile(path string, flags int) (disk.File, error) {
	file, err := s.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return readFaultFile{file, s.failingReads}, nil
}

type readFaultFile struct {
	disk.File
	failingReads *atomic.Int64
}

func (f readFaultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.failingReads.Load() > 0 && f.failingReads.Add(-1) >= 0 {
		return 0, os.NewSyscallError("pread", syscall.EIO)
	}
	return f.File.ReadAt(buffer, offset)
}
