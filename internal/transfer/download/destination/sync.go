package destination

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/suvela/depotfs/internal/base/atomicfile"
	"github.com/suvela/depotfs/internal/base/platform"
)

// Syncer makes a Tree durable. Its methods are called concurrently.
type Syncer interface {
	// StartWriteback hints that a range of file has its final content.
	StartWriteback(file *os.File, offset, length int64)
	// Sync returns once the content and attributes of a file or directory would survive a power cut.
	Sync(file *os.File) error
}

// DiskSyncer syncs each file by itself. One syncfs for many files would also
// wait for the dirty pages of every other process (journal/download-writes.md).
type DiskSyncer struct{}

// StartWriteback implements [Syncer].
func (DiskSyncer) StartWriteback(file *os.File, offset, length int64) {
	platform.StartWriteback(file, offset, length)
}

// Sync implements [Syncer].
func (DiskSyncer) Sync(file *os.File) error { return atomicfile.Sync(file) }

// DeferredSyncer leaves write-back to the kernel.
type DeferredSyncer struct{}

// StartWriteback implements [Syncer].
func (DeferredSyncer) StartWriteback(*os.File, int64, int64) {}

// Sync only reports a write that the file system has lost.
func (DeferredSyncer) Sync(file *os.File) error { return atomicfile.Flush(file) }

// syncAncestors makes the path to the tree durable, which this download or an interrupted one may have
// created. It stops at the mount point, and at an unreadable directory, which no download has created.
func (t *Tree) syncAncestors() error {
	child, err := t.root.Stat()
	for name := t.root.Name() + "/.."; err == nil; name += "/.." {
		var parent fs.FileInfo
		if parent, err = os.Stat(name); err != nil || os.SameFile(parent, child) || !isSameDevice(parent, child) {
			break
		}
		var directory *os.File
		if directory, err = os.Open(name); err == nil {
			t.startDirectorySync(directory)
		}
		child = parent
	}
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

func isSameDevice(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}

// startDirectorySync syncs and closes directory in t.directorySyncs.
func (t *Tree) startDirectorySync(directory *os.File) {
	t.directorySyncs.Go(func() error {
		defer directory.Close()
		return t.options.Syncer.Sync(directory)
	})
}

// SyncDirectory syncs the directory name below localPath, however long their joined path is. It ignores
// a name that is absent, is no directory, or may not be listed.
func SyncDirectory(localPath, name string) error {
	root, err := os.OpenFile(localPath, searchOnly|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer root.Close()
	directory, err := (&Tree{root: root}).openDirectory(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil
	} else if err != nil {
		return err
	}
	defer directory.Close()
	return DiskSyncer{}.Sync(directory)
}
