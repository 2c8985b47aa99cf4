package platform

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SyncData makes a file's content and size durable.
func SyncData(file *os.File) error {
	DelaySync()
	for {
		if err := unix.Fdatasync(int(file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

var readBootID = sync.OnceValue(func() BootID { return computeBootID(os.DirFS("/proc")) })

// computeBootID includes the offsets of the time namespace, because uptimes with different offsets cannot be compared.
func computeBootID(proc fs.FS) BootID {
	text, err := fs.ReadFile(proc, "sys/kernel/random/boot_id")
	if err != nil {
		return BootID{}
	}
	offsets, _ := fs.ReadFile(proc, "self/timens_offsets") // a kernel without time namespaces has none
	hash := sha256.Sum256(append(text, offsets...))
	return BootID(hash[:])
}

// ReadBootClock returns the current boot and the time since it, which no clock step affects.
func ReadBootClock() (BootID, time.Duration) {
	var uptime unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return BootID{}, 0
	}
	return readBootID(), time.Duration(uptime.Nano())
}

// ReadWallClockOffset returns the wall clock less the monotonic clock, or zero if that is unknown. It is exactly
// the same in all processes of one kernel and time namespace, and changes only at a clock step or a suspension.
func ReadWallClockOffset() time.Duration {
	// The coarse clocks advance together at each tick, so their difference is exact between two ticks.
	const attemptLimit = 16
	for range attemptLimit {
		var before, wall, after unix.Timespec
		err := errors.Join(unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &before),
			unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &wall), unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &after))
		if err == nil && before == after {
			return time.Duration(wall.Nano() - before.Nano())
		}
	}
	return 0
}

// restoreDefaultAction bypasses the Go runtime, which answers SIGQUIT with a stack dump, and restores an ignored SIGINT as ignored.
func restoreDefaultAction(signal syscall.Signal) {
	const signalSetSize = 8
	var defaultAction [4]uint64 // a struct sigaction whose handler is SIG_DFL
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0)
}

// computeDiskSpace counts blocks of f_frsize. f_bsize is only the preferred transfer size, which network file systems set far higher.
func computeDiskSpace(stat *unix.Statfs_t) (freeBytes, totalBytes int64) {
	return int64(stat.Bavail * uint64(stat.Frsize)), int64(stat.Blocks * uint64(stat.Frsize))
}

// processTick is the unit of the times in /proc on every architecture.
const processTick = 10 * time.Millisecond

var initTime = time.Now()

// These bound the time from a fork to this program's first line. A process that has waited for children has run another program
// before its exec, as a shell has, whereas any other may only have been slow to load.
const maxLoadTime, maxWrapperTime = time.Minute, time.Second

// ReadProcessStartTime returns when this program was started: at the fork, rounded down to a tick, unless that was long before its exec.
func ReadProcessStartTime() time.Time {
	process, err := procfs.Self()
	if err != nil {
		return initTime
	}
	status, err := process.Stat()
	var uptime unix.Timespec
	if now := time.Now(); err == nil && unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) == nil {
		return chooseStartTime(now.Add(min(0, time.Duration(status.Starttime)*processTick-time.Duration(uptime.Nano()))), status.CMinFlt > 0)
	}
	return initTime
}

func chooseStartTime(forkTime time.Time, hasHadChildren bool) time.Time {
	if delay := initTime.Sub(forkTime); delay > maxLoadTime || hasHadChildren && delay > maxWrapperTime {
		return initTime
	}
	return forkTime
}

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

// isNetworkFileSystem includes FUSE, which may be a client of one.
func isNetworkFileSystem(stat *unix.Statfs_t) bool {
	const beegfsMagic, gfs2Magic, gpfsMagic, lustreMagic, panfsMagic, wekaMagic = 0x19830326, 0x01161970, 0x47504653, 0x0bd00bd0, 0xaad7aaea, 0x18031977
	switch uint32(stat.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.OCFS2_SUPER_MAGIC,
		unix.V9FS_MAGIC, beegfsMagic, gfs2Magic, gpfsMagic, lustreMagic, panfsMagic, wekaMagic:
		return true
	default:
		return false
	}
}
