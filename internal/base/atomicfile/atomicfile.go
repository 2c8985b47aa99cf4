// Package atomicfile replaces a file atomically, and keeps a symlink that leads to it.
package atomicfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// maxLinkCount is the kernel's limit on the symlinks in one lookup.
const maxLinkCount = 40

// ResolveLinks returns the path, free of symlinks, of the file that an open of path would use or create.
func ResolveLinks(path string) (string, error) {
	for range maxLinkCount {
		// Split and concatenation, unlike Dir and Join, leave a ".." after a symlink for EvalSymlinks to resolve.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		target, err := os.Readlink(filepath.Join(directory, name))
		if err != nil {
			return filepath.Join(directory, name), nil
		}
		path = target
		if !filepath.IsAbs(target) {
			path = directory + "/" + target
		}
	}
	return "", &fs.PathError{Op: "resolve", Path: path, Err: syscall.ELOOP}
}

// WritePrivate replaces the content of the file at path. A new file is readable only by its owner.
func WritePrivate(path string, data []byte) error {
	target, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	// By default renameio would create two more files, to test whether it can rename from $TMPDIR.
	return renameio.WriteFile(target, data, 0o600, renameio.WithTempDir(filepath.Dir(target)))
}
