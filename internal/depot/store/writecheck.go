package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

// The free space of a file system does not show that it is read-only, over a quota or out of inodes. So a
// failed write starts a test write of the same length, and the store has no free bytes while that fails.
const (
	// writeCheckName is among the allocations, so the next Open deletes it after a crash.
	writeCheckName        = "write-check"
	minWriteCheckInterval = time.Second
)

// writeCheck is the state of a store's test writes. It is safe for concurrent use.
type writeCheck struct {
	// requests holds the length of a write that has failed.
	requests chan int64
	// fault is nil unless the last test write failed.
	fault atomic.Pointer[error]
}

// isDiskFault reports whether err comes from the file system, and not from a limit of the store or of the process.
func isDiskFault(err error) bool {
	return errors.As(err, new(syscall.Errno)) && !isResourceShortage(err)
}

// recordWriteResult requests a test write if a write of byteCount bytes has failed because of the disk.
func (s *Store) recordWriteResult(byteCount int64, err error) {
	if err != nil && isDiskFault(err) {
		select {
		case s.writeCheck.requests <- byteCount:
		default:
		}
	}
}

// runWriteChecks repeats each requested test write until the disk accepts it.
func (s *Store) runWriteChecks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case byteCount := <-s.writeCheck.requests:
			for attempt := 0; ctx.Err() == nil && !s.checkWritable(byteCount); attempt++ {
				waitForWake(ctx, nil, wait.ComputeBackoff(minWriteCheckInterval, attempt, retryInterval))
			}
		}
	}
}

// checkWritable makes one test write, and records the result.
func (s *Store) checkWritable(byteCount int64) bool {
	err := s.CheckHealth()
	if err == nil {
		err = s.writeTestFile(byteCount)
	}
	if isDiskFault(err) || err != nil && s.checkAttached() != nil {
		if s.writeCheck.fault.Swap(&err) == nil {
			s.config.Logger.Error("cannot store allocations; reporting no free space until a test write succeeds", "error", err)
		}
		return false
	}
	if s.writeCheck.fault.Swap(nil) != nil {
		s.config.Logger.Info("the disk accepts writes again")
	}
	return true
}

func (s *Store) writeTestFile(byteCount int64) error {
	path := filepath.Join(s.directory.getPath(allocationsName), writeCheckName)
	_ = s.directory.Remove(path) // a failing disk may have kept the previous one
	file := newFileWriter(s.directory, path, 0, &s.reserve)
	defer file.remove()
	defer file.close()
	// A file system may compress zeros to nothing.
	checksum := crc32.NewIEEE()
	_, _ = io.CopyN(io.MultiWriter(file, checksum), rand.NewChaCha8([32]byte{}), byteCount) // sync returns the error
	if err := file.sync(); err != nil {
		return err
	}
	return newReadBackError(s.verifyTestFile(path, byteCount, checksum.Sum32()))
}

func (s *Store) verifyTestFile(path string, byteCount int64, expected uint32) error {
	file, err := s.directory.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	file.DropCache(0, byteCount)
	checksum := crc32.NewIEEE()
	if _, err = io.Copy(checksum, io.NewSectionReader(file, 0, byteCount)); err == nil && checksum.Sum32() != expected {
		return fmt.Errorf("the checksum of %s is %08x, expected %08x", path, checksum.Sum32(), expected)
	}
	return err
}
