package platform

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CountDeviceBytes returns the bytes that all processes have read from and written to the block device that holds path.
// It is zero without Linux's sysfs, and for a file system that has no single device.
func CountDeviceBytes(path string) int64 {
	const sectorSize = 512
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return 0
	}
	device := uint64(info.Dev) //nolint:unconvert // Dev is an int32 on macOS.
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	var readSectors, writtenSectors, skipped int64
	_, _ = fmt.Sscan(string(content), &skipped, &skipped, &readSectors, &skipped, &skipped, &skipped, &writtenSectors)
	return (readSectors + writtenSectors) * sectorSize
}
