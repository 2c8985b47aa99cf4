package platform

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// These are from linux/ioprio.h.
const (
	ioPriorityOfThread = 1
	ioPriorityIdle     = 3 << 13
)

// EnterIdleIOPriority hints that the calling goroutine's disk reads should wait for
// those of every other program. The same goroutine must call restore.
func EnterIdleIOPriority() (restore func()) {
	runtime.LockOSThread()
	previous, _, _ := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityOfThread, 0, 0)
	_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, 0, ioPriorityIdle)
	return func() {
		_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, 0, previous)
		runtime.UnlockOSThread()
	}
}
