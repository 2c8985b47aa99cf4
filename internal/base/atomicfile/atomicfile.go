// Package atomicfile replaces a file atomically, and keeps a symlink that leads to it.
package atomicfile

import (
	"errors"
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

// Replace gives path the content that write produces, readable only by its owner. It changes nothing if write
// fails, and otherwise returns once the content and the name would survive a power cut.
func Replace(path string, write func(*os.File) error) error {
	target, err := ResolveLinks(path)
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(target, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(target)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes the temporary file after another error
	if err := write(file.File); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := SyncPath(filepath.Dir(target)); !errors.Is(err, fs.ErrPermission) { // a write-only directory cannot be synced
		return err
	}
	return nil
}
