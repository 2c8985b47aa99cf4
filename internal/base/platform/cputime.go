package platform

import (
	"runtime"
	"syscall"
	"time"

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
