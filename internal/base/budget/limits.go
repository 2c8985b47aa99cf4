package budget

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	unlimited = math.MaxInt64
	// In a build with cgo, the C library reserves these addresses for each thread, although it touches few of them.
	threadStackBytes = 8 << 20
	threadArenaBytes = 64 << 20
)

// limits are what the system lets the process use.
type limits struct {
	descriptors, threads, memoryBytes int64
	// hostMemoryBytes is shared with other processes.
	hostMemoryBytes int64
}

// readLimits takes the root of the file system, which holds proc and sys.
func readLimits(root fs.FS) limits {
	found := limits{descriptors: getResourceLimit(unix.RLIMIT_NOFILE), threads: getResourceLimit(unix.RLIMIT_NPROC), memoryBytes: unlimited}
	found.hostMemoryBytes = readHostMemory(root)
	mappedBytes, dataBytes := readMappedBytes(root)
	found.applyAddressLimit(getResourceLimit(unix.RLIMIT_DATA)-dataBytes, threadStackBytes)
	found.applyAddressLimit(getResourceLimit(unix.RLIMIT_AS)-mappedBytes, threadStackBytes+threadArenaBytes)
	for _, group := range listControlGroups(root, "memory") {
		for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			found.memoryBytes = min(found.memoryBytes, readNumber(root, path.Join(group, name), unlimited))
		}
	}
	for _, group := range listControlGroups(root, "pids") {
		found.threads = min(found.threads, readNumber(root, path.Join(group, "pids.max"), unlimited)-readNumber(root, path.Join(group, "pids.current"), 0))
	}
	return found
}

// applyAddressLimit divides the addresses that may still be reserved between the threads and the heap.
func (l *limits) applyAddressLimit(freeBytes, bytesPerThread int64) {
	l.threads, l.memoryBytes = min(l.threads, freeBytes/2/bytesPerThread), min(l.memoryBytes, max(0, freeBytes/2))
}

// readMappedBytes returns what counts against RLIMIT_AS and RLIMIT_DATA so far, or zeros if the system does not say.
func readMappedBytes(root fs.FS) (mappedBytes, dataBytes int64) {
	text, _ := fs.ReadFile(root, "proc/self/statm")
	var mappedPages, dataPages, ignored int64
	_, _ = fmt.Sscan(string(text), &mappedPages, &ignored, &ignored, &ignored, &ignored, &dataPages)
	return mappedPages * int64(os.Getpagesize()), dataPages * int64(os.Getpagesize())
}

// readHostMemory returns the size of a small host if the system does not say.
func readHostMemory(root fs.FS) int64 {
	text, _ := fs.ReadFile(root, "proc/meminfo")
	kibibytes := int64(4 << 20)
	_, _ = fmt.Sscanf(string(text), "MemTotal: %d kB", &kibibytes)
	return kibibytes << 10
}

func getResourceLimit(resource int) int64 {
	var limit unix.Rlimit
	if unix.Getrlimit(resource, &limit) != nil {
		return unlimited
	}
	return int64(min(limit.Cur, unlimited))
}

// listControlGroups returns the directories of the process's control group and of its ancestors, whose limits apply too.
func listControlGroups(root fs.FS, controller string) (directories []string) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // other systems have no control groups
	for line := range strings.Lines(string(memberships)) {
		// A line is "ID:CONTROLLERS:PATH". Version 2 has one hierarchy, and lists no controllers.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), controller) {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			directories = append(directories, path.Join("sys/fs/cgroup", fields[1], group))
			if group == "/" {
				break
			}
		}
	}
	return directories
}

// readNumber returns defaultValue for a file that is absent, or that holds "max".
func readNumber(root fs.FS, name string, defaultValue int64) int64 {
	text, _ := fs.ReadFile(root, name)
	number, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return defaultValue
	}
	return number
}
