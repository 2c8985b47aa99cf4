package budget

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const unlimited = math.MaxInt64

// limits are what the system lets the process use.
type limits struct {
	descriptors, threads, memoryBytes int64
}

// readLimits takes the root of the file system, which holds proc and sys.
func readLimits(root fs.FS) limits {
	found := limits{
		descriptors: getResourceLimit(unix.RLIMIT_NOFILE), threads: getResourceLimit(unix.RLIMIT_NPROC),
		memoryBytes: getResourceLimit(unix.RLIMIT_DATA),
	}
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
			if directories = append(directories, path.Join("sys/fs/cgroup", fields[1], group)); group == "/" {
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
