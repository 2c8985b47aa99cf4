package platform

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/statistics"
)

// TransferIO times the process's reads of an upload's sources, and its writes of a download's files.
var TransferIO statistics.BusyTimer

func readUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return usage
}

// GetProcessTime returns the CPU time that this process has used.
func GetProcessTime() time.Duration {
	usage := readUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// CountDiskBytes returns the bytes that this process has read from disks and written to them. Only Linux counts them.
func CountDiskBytes() int64 {
	const blockSize = 512
	if runtime.GOOS != "linux" {
		return 0
	}
	usage := readUsage()
	return blockSize * (usage.Inblock + usage.Oublock)
}

// GetDescriptorLimit returns how many files and sockets this process may have
// open. The Go runtime has already raised the soft limit to the hard one.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
}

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
