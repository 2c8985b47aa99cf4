package platform

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// prefetchStep is at most the largest request of a usual disk. Linux ignores the rest of a longer hint.
	prefetchStep = 256 << 10
	// probeInterval is the distance of the bytes that are read to wait for a prefetch, whose requests end in any order.
	probeInterval = 1 << 20
)

// StartWriteback hints that a range should go to disk now, so that a later sync has less to wait for.
func StartWriteback(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}

// Preallocate hints that a range should be contiguous on the disk. ext4 otherwise allocates pieces of up to 8 MiB.
func Preallocate(file *os.File, offset, length int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// WriteBack waits until the disk has a range, which does not make it durable. A later sync does not repeat its error.
func WriteBack(file *os.File, offset, length int64) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

// IsCached reports whether the page cache has all of a range. Unlike a read with RWF_NOWAIT, it starts no I/O.
func IsCached(file *os.File, offset, length int64) bool {
	pageSize := os.Getpagesize()
	skippedBytes := offset % int64(pageSize)
	mapping, err := unix.MmapPtr(int(file.Fd()), offset-skippedBytes, nil, uintptr(length+skippedBytes), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	size := uintptr(length + skippedBytes)
	defer func() { _ = unix.MunmapPtr(mapping, size) }()
	states := make([]byte, (int(size)+pageSize-1)/pageSize)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(mapping), size, uintptr(unsafe.Pointer(&states[0])))
	return errno == 0 && !slices.ContainsFunc(states, func(state byte) bool { return state&1 == 0 })
}

// StartPrefetch starts to read a range into the page cache. wait returns once that has ended or failed.
func StartPrefetch(file *os.File, offset, length int64) (wait func()) {
	end := offset + length
	for start := offset; start < end; start += prefetchStep {
		_ = unix.Fadvise(int(file.Fd()), start, min(prefetchStep, end-start), unix.FADV_WILLNEED)
	}
	return func() {
		for probed := offset + (length-1)%probeInterval; probed < end; probed += probeInterval {
			if _, err := file.ReadAt(make([]byte, 1), probed); err != nil {
				return
			}
		}
	}
}

// DropCache hints that the next read of a range should come from the disk.
func DropCache(file *os.File, offset, length int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, length, unix.FADV_DONTNEED)
}
