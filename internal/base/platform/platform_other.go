//go:build !linux

package platform

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SyncData makes a file's content and size durable.
func SyncData(file *os.File) error { return file.Sync() }

// StartWriteback is a hint that only Linux takes.
func StartWriteback(*os.File, int64, int64) {}

// Preallocate is a hint that only Linux takes.
func Preallocate(*os.File, int64, int64) {}

// WriteBack leaves the write to the next sync, except on Linux.
func WriteBack(*os.File, int64, int64) error { return nil }

// IsCached reports every range as cached, except on Linux.
func IsCached(*os.File, int64, int64) bool { return true }

// StartPrefetch is a hint that only Linux takes.
func StartPrefetch(*os.File, int64, int64) (wait func()) { return func() {} }

// DropCache is a hint that only Linux takes.
func DropCache(*os.File, int64, int64) {}

// ReadBootClock reports an unknown boot.
func ReadBootClock() (BootID, time.Duration) { return BootID{}, 0 }

// ReadWallClockOffset reports an unknown offset.
func ReadWallClockOffset() time.Duration { return 0 }

func restoreDefaultAction(received syscall.Signal) { signal.Reset(received) }

func isNetworkFileSystem(stat *unix.Statfs_t) bool { return stat.Flags&unix.MNT_LOCAL == 0 }

func computeDiskSpace(stat *unix.Statfs_t) (freeBytes, totalBytes int64) {
	return int64(stat.Bavail * uint64(stat.Bsize)), int64(stat.Blocks * uint64(stat.Bsize))
}

var initTime = time.Now()

// ReadProcessStartTime returns when this program began to run.
func ReadProcessStartTime() time.Time { return initTime }

// EnterIdleIOPriority is a hint that only Linux takes.
func EnterIdleIOPriority() (restore func()) { return func() {} }
