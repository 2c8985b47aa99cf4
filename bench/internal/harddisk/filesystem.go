//go:build linux

package harddisk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// mountScript detaches the loop device at once, which takes effect when the file system is unmounted.
const mountScript = `set -e
device=$(losetup --find --show --direct-io=on "$1")
trap 'losetup --detach "$device"' EXIT
blockdev --setra 256 "$device"
mkfs.ext4 -q -b 4096 -m 0 -E nodiscard,assume_storage_prezeroed=1 -d "$2" "$device"
mount "$device" "$2"
rmdir "$2/lost+found"
chmod 700 "$2"`

// MoveToImage makes an ext4 file system with the content of directory, and mounts it there with 128 KiB of readahead. It needs root.
// The caller must not be the process that serves the image, which could then not exit while the kernel waits for it.
func MoveToImage(directory, imagePath string) error {
	if output, err := exec.Command("sh", "-c", mountScript, "sh", imagePath, directory).CombinedOutput(); err != nil {
		return fmt.Errorf("move %s to %s: %w: %s", directory, imagePath, err, output)
	}
	return nil
}

// EvictFiles writes the files below directory to their disk, and drops them from the page cache.
func EvictFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				err = errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
