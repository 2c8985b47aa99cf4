// Package platform wraps the system calls for durable storage, boot time and signals that package os lacks.
package platform

import (
	"math/bits"
	"os"

	"golang.org/x/sys/unix"
)

// BootID identifies one boot of one machine. It is zero if the system does not say.
type BootID [16]byte

// SyncDirectory makes the names in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// IdentifyNetworkFileSystem returns a value that is equal on all hosts that mount the file system of path, or zero if that is local or
// cannot be queried. Hosts share no identifier of it, so others of the same type and about the same size get the same value.
func IdentifyNetworkFileSystem(path string) uint64 {
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) != nil {
		return 0
	}
	return computeNetworkFileSystemID(&stat)
}

func computeNetworkFileSystemID(stat *unix.Statfs_t) uint64 {
	if !isNetworkFileSystem(stat) {
		return 0
	}
	_, totalBytes := computeDiskSpace(stat)
	const significantBits = 10 // the size of a ZFS dataset varies with its use
	shift := max(0, bits.Len64(uint64(totalBytes))-significantBits)
	return uint64(uint32(stat.Type))<<32 | uint64(shift)<<significantBits | uint64(totalBytes)>>shift
}

// GetDiskSpace returns the bytes available to an unprivileged user on the file system of path, and its size.
func GetDiskSpace(path string) (freeBytes, totalBytes int64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(path, &stat)
	freeBytes, totalBytes = computeDiskSpace(&stat)
	return freeBytes, totalBytes, os.NewSyscallError("statfs", err)
}
