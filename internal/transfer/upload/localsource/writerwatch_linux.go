package localsource

import (
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// writerWatch proves that a file of tmpfs, whose times miss writes through a mapping, had no writer during an interval. A lease
// is granted only while the file is neither open nor mapped for writing. A writer between two such moments has closed it, and the
// kernel reports that close before it grants a lease again. Holding one lease throughout would block writers while this process is stopped.
type writerWatch struct{ watchDescriptor int }

// getInotifyDescriptor is shared, because a user may have only 128 instances.
var getInotifyDescriptor = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK) })

// startWriterWatch returns nil if file has a writer, or the caller may not have a watch or a lease.
func startWriterWatch(file *os.File) *writerWatch {
	instance, err := getInotifyDescriptor()
	if err != nil {
		return nil
	}
	const events = unix.IN_CLOSE_WRITE | unix.IN_MODIFY | unix.IN_ONESHOT
	watchDescriptor, err := unix.InotifyAddWatch(instance, "/proc/self/fd/"+strconv.Itoa(int(file.Fd())), events)
	if err != nil {
		return nil
	}
	watch := &writerWatch{watchDescriptor}
	if !isLeaseGranted(file) {
		watch.stop(file)
		return nil
	}
	return watch
}

// stop reports whether file has had no writer since the start. The first event removes a watch, so only one without any can be removed here.
func (w *writerWatch) stop(file *os.File) bool {
	hasNoWriter := isLeaseGranted(file)
	instance, _ := getInotifyDescriptor()
	_, err := unix.InotifyRmWatch(instance, uint32(w.watchDescriptor))
	_, _ = unix.Read(instance, make([]byte, 4*unix.SizeofInotifyEvent)) // keeps the queue short
	return hasNoWriter && err == nil
}

func isLeaseGranted(file *os.File) bool {
	defer releaseLease(file)
	return acquireReadLease(file, filesystem{}) == nil
}
