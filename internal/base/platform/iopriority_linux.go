package platform

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// These are from linux/ioprio.h.
const (
	ioPriorityOfThread   = 1
	ioPriorityClassShift = 13
	ioPriorityIdle       = 3 << ioPriorityClassShift
)

// EnterIdleIOPriority hints that the calling goroutine's disk reads should wait for
// those of every other program. The same goroutine must call restore.
func EnterIdleIOPriority() (restore func()) {
	runtime.LockOSThread()
	previous, _, _ := unix.Syscall(unix.SYS_IOPRIO_GET, ioPriorityOfThread, 0, 0)
	_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, 0, ioPriorityIdle)
	return func() {
		_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityOfThread, 0, normalizeIOPriority(previous))
		runtime.UnlockOSThread()
	}
}

// normalizeIOPriority drops the level of a priority without a class. Older kernels report such a level, but refuse to set it.
func normalizeIOPriority(priority uintptr) uintptr {
	if priority>>ioPriorityClassShift == 0 {
		return 0
	}
	return priority
}
