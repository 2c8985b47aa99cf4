package localsource

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// fileMapping is a line of /proc/PID/maps, such as "7f00-7f10 rw-s 00000000 fe:00 1234   /path".
type fileMapping struct{ addresses, permissions, device, inode, path string }

// hasWritableMapping reports whether the entry's file, which is at path, had a shared writable mapping under any path, at since or
// later. Such a mapping outlasts its descriptor.
func (e *Entry) hasWritableMapping(file *os.File, path string, since time.Time) bool {
	mappings := e.source.tree.mappings.getResult(since, listWritableMappings)
	candidates := slices.Concat(mappings[strconv.FormatUint(e.version.Inode, 10)], mappings[filepath.Base(path)])
	if len(candidates) == 0 {
		return false
	}
	own, isKnown := describeMapping(file)
	return !isKnown || slices.ContainsFunc(candidates, func(other fileMapping) bool {
		return other.path == path || other.device == own.device && other.inode == own.inode
	})
}

// listWritableMappings returns each shared one under its inode number and under its base name.
func listWritableMappings() map[string][]fileMapping {
	mappings := map[string][]fileMapping{}
	tablePaths, _ := filepath.Glob("/proc/[0-9]*/maps") // the pattern is well formed
	for _, tablePath := range tablePaths {
		for _, mapping := range readMappings(tablePath) {
			if name := filepath.Base(mapping.path); strings.Contains(mapping.permissions, "w") && strings.HasSuffix(mapping.permissions, "s") {
				mappings[mapping.inode], mappings[name] = append(mappings[mapping.inode], mapping), append(mappings[name], mapping)
			}
		}
	}
	return mappings
}

// describeMapping maps file for a moment. On overlayfs and btrfs, the numbers of a mapping differ from those of stat.
func describeMapping(file *os.File) (_ fileMapping, isKnown bool) {
	data, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return fileMapping{}, false
	}
	defer unix.Munmap(data) //nolint:errcheck // data is a valid mapping
	start := strings.TrimPrefix(fmt.Sprintf("%p-", data), "0x")
	for _, mapping := range readMappings("/proc/self/maps") {
		if strings.HasPrefix(strings.TrimLeft(mapping.addresses, "0"), start) {
			return mapping, true
		}
	}
	return fileMapping{}, false
}

func readMappings(tablePath string) (mappings []fileMapping) {
	content, _ := os.ReadFile(tablePath) // the process may have exited, or be another user's
	for line := range strings.SplitSeq(string(content), "\n") {
		header, path, isFile := strings.Cut(line, "/")
		if fields := strings.Fields(header); isFile && len(fields) == 5 {
			mappings = append(mappings, fileMapping{fields[0], fields[1], fields[3], fields[4], "/" + strings.ReplaceAll(path, `\012`, "\n")})
		}
	}
	return mappings
}
