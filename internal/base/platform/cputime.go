package platform

import (
	"syscall"
	"time"
)

// GetProcessTime returns the CPU time that this process has used.
func GetProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
