package exnode

import (
	"fmt"
	"path"
	"strings"
)

// Limits on remote paths, in bytes. They match those of Linux file systems,
// so that every saved tree can be downloaded.
const (
	MaxPathLength = 4095
	MaxNameLength = 255
)

// CleanPath returns the canonical form of a remote path: absolute, with no
// empty, "." or ".." element and no trailing slash except in "/".
func CleanPath(remotePath string) (string, error) {
	if len(remotePath) > MaxPathLength {
		return "", fmt.Errorf("remote path has %d bytes, the limit is %d", len(remotePath), MaxPathLength)
	}
	if !path.IsAbs(remotePath) {
		return "", fmt.Errorf("remote path %q must start with /", remotePath)
	}
	if strings.IndexByte(remotePath, 0) >= 0 {
		return "", fmt.Errorf("remote path %q contains a NUL byte", remotePath)
	}
	for name := range strings.SplitSeq(remotePath, "/") {
		if len(name) > MaxNameLength {
			return "", fmt.Errorf("remote path %q has a name of %d bytes, the limit is %d", remotePath, len(name), MaxNameLength)
		}
	}
	return path.Clean(remotePath), nil
}

// ValidatePath returns an error unless remotePath is already canonical.
func ValidatePath(remotePath string) error {
	cleaned, err := CleanPath(remotePath)
	if err == nil && cleaned != remotePath {
		return fmt.Errorf("remote path %q is not canonical, expected %q", remotePath, cleaned)
	}
	return err
}

// DirectoryPrefix returns the prefix shared by every path below a canonical directory path.
func DirectoryPrefix(directory string) string { return strings.TrimSuffix(directory, "/") + "/" }

// IsWithin reports whether remotePath is root or lies below it. Both must be canonical.
func IsWithin(remotePath, root string) bool {
	return remotePath == root || strings.HasPrefix(remotePath, DirectoryPrefix(root))
}
