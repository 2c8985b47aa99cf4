package mount

import (
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
)

// fileHandle is an open file. It holds nothing that needs releasing.
type fileHandle struct {
	node *node
	file *client.File
}

var _ fs.FileReader = (*fileHandle)(nil)

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	entry := n.entry.Load()
	file, err := n.fileSystem.Client.OpenEntry(n.fileSystem.ctx, *entry)
	if err != nil {
		return nil, 0, n.fileSystem.convertError("open", entry.Path, err)
	}
	// The store spares a read request. It cannot wait for a page that a read has locked, because no open has returned yet.
	n.firstOpen.Do(func() {
		if content := n.fileSystem.names.TakeSmallFile(n.fileSystem.ctx, *entry); content != nil {
			_ = n.WriteCache(0, content) // after a failure the kernel sends that request
		}
	})
	return &fileHandle{node: n, file: file}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, fs.OK
}

// Read never returns a short read before the end, which the kernel would fill with zeros.
func (h *fileHandle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length, err := h.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, h.node.fileSystem.convertError("read", h.file.Entry().Path, err)
	}
	return fuse.ReadResultData(buffer[:length]), fs.OK
}
