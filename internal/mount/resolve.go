package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/exnode"
)

// resolvePath returns the current entry at remotePath. Its one catalog request also confirms the directories
// above remotePath, and those last used below it, through which the kernel is likely to continue.
func (f *fileSystem) resolvePath(ctx context.Context, remotePath string) (client.Entry, syscall.Errno) {
	sentAt := time.Now()
	entries, err := f.Client.StatPrefixes(ctx, f.directories.getLastUsedDescendant(remotePath))
	if err != nil {
		return client.Entry{}, f.convertError("lookup", remotePath, err)
	}
	f.directories.recordEntries(entries, sentAt)
	for _, entry := range entries {
		if entry.Path == remotePath {
			return entry, fs.OK
		}
		if entry.Type != exnode.TypeDirectory {
			return client.Entry{}, f.restartPathWalk()
		}
	}
	return client.Entry{}, syscall.ENOENT
}

// confirmDirectory returns the entry of a directory as it was at some time after the kernel last looked it up.
func (f *fileSystem) confirmDirectory(ctx context.Context, remotePath string) (client.Entry, syscall.Errno) {
	if entry, ok := f.directories.getConfirmedEntry(remotePath); ok {
		return entry, fs.OK
	}
	entry, errno := f.resolvePath(ctx, remotePath)
	if errno == fs.OK && entry.Type != exnode.TypeDirectory {
		return client.Entry{}, f.restartPathWalk()
	}
	return entry, errno
}

// restartPathWalk handles a directory that a file or symlink has replaced. On ESTALE,
// the kernel looks up each component of the path once more.
func (f *fileSystem) restartPathWalk() syscall.Errno {
	f.directories.clearRecords()
	return syscall.ESTALE
}
