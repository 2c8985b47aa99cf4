package mount

import (
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/suvela/depotfs/client"
)

// fileHandle is an open file.
type fileHandle struct {
	node        *node
	file        *client.File
	cancelReads context.CancelFunc
	fills       sync.WaitGroup
}

var _ interface {
	fs.FileReader
	fs.FileReleaser
} = (*fileHandle)(nil)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	entry := *n.entry.Load()
	ctx, cancel := context.WithCancel(n.fileSystem.ctx)
	// The store spares a read request. It cannot wait for a page that a read has locked, because no open has returned yet.
	n.firstOpen.Do(func() {
		if content := n.fileSystem.names.TakeSmallFile(ctx, entry); content != nil {
			_ = n.WriteCache(0, content) // after a failure the kernel sends that request
		} else {
			n.extents = n.fileSystem.names.LoadExtents(ctx, entry)
		}
	})
	entry.FirstExtents = n.extents
	file, err := n.fileSystem.Client.OpenEntry(ctx, entry)
	if err != nil {
		cancel()
		return nil, 0, n.fileSystem.convertError("open", entry.Path, err)
	}
	return &fileHandle{node: n, file: file, cancelReads: cancel}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, fs.OK
}

// Read never returns a short read before the end, which the kernel would fill with zeros.
func (h *fileHandle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	for _, planned := range h.node.fillPlan.recordRead(offset, offset+int64(len(buffer)), time.Now()) {
		h.fills.Go(func() { h.fillWindow(planned) })
	}
	length, err := h.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, h.node.fileSystem.convertError("read", h.file.Entry().Path, err)
	}
	return fuse.ReadResultData(buffer[:length]), fs.OK
}

// fillWindow stores chunks in the page cache. It leaves any failure for the kernel's own read to report.
func (h *fileHandle) fillWindow(planned *window) {
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	h.node.fillPlan.fillWindow(planned, func(offset int64) bool {
		_, err := h.file.ReadAt(chunk[:], offset)
		return err == nil
	}, func(offset int64) bool {
		return h.node.WriteCache(offset, chunk[:]) == fs.OK
	})
}

// Release waits for the fills, because the kernel may forget the inode afterwards.
func (h *fileHandle) Release(context.Context) syscall.Errno {
	h.cancelReads()
	h.fills.Wait()
	return fs.ToErrno(h.file.Close())
}
