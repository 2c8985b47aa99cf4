package localsource

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// identifyFilesystem trusts only the type that is known to keep a real ctime.
func identifyFilesystem(path string) (filesystem, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return filesystem{hasChangeTime: unix.ByteSliceToString(status.Fstypename[:]) == "apfs"}, err
}

// On macOS, the timestamps of a mapped file are assumed to change when its writer syncs it.
func protectMappedPages(*os.File, filesystem, bool) (mayHaveWriter bool) { return false }

func acquireReadLease(*os.File, filesystem) error { return errors.ErrUnsupported }

type writerWatch struct{}

func startWriterWatch(*os.File) *writerWatch { return nil }

func (*writerWatch) stop(*os.File) bool { return false }

func refreshStatus(*os.File) {}

// The access control lists of macOS leave the mode as it is.
func limitModeByACL(_ string, mode os.FileMode) os.FileMode { return mode }

func getDeviceAndChangeTime(status *syscall.Stat_t) (device uint64, changeTime int64) {
	return uint64(uint32(status.Dev)), status.Ctimespec.Nano()
}
