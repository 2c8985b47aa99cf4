package platform

import (
	"math"

	"golang.org/x/sys/unix"
)

// GetDescriptorLimit returns how many files and sockets this process may have
// open. The Go runtime has already raised the soft limit to the hard one.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
}
