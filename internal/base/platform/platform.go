// Package platform wraps the system calls for durable storage, boot time and signals that package os lacks.
package platform

import (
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

// GetDiskSpace returns the bytes available to an unprivileged user on the file system of path, and its size.
func GetDiskSpace(path string) (freeBytes, totalBytes int64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(path, &stat)
	freeBytes, totalBytes = computeDiskSpace(&stat)
	return freeBytes, totalBytes, os.NewSyscallError("statfs", err)
}
