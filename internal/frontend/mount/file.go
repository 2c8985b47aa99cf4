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

const maxPreloadedBytes = 1 << 20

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

func (n *node) Open(requestCtx context.Context, _ uint32) (fs.FileHandle, uint32, syscall.Errno) {
	entry := *n.entry.Load()
	if entry.IsPlaceholder() {
		return nil, 0, n.fileSystem.convertError("open", entry.Path, client.CheckFinished(entry))
	}
	ctx, cancel := context.WithCancel(n.fileSystem.ctx)
	n.firstOpen.Do(func() {
		ctx, cancel := newRequestContext(ctx, requestCtx)
		defer cancel()
		n.preloadContent(ctx, entry)
	})
	entry.FirstExtents = n.extents
	file, err := n.fileSystem.Client.OpenEntry(ctx, entry)
	if err != nil {
		cancel()
		return nil, 0, n.fileSystem.convertError("open", entry.Path, err)
	}
	return &fileHandle{node: n, file: file, cancelReads: cancel}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, fs.OK
}

// preloadContent keeps a file readable after its replacement, and leaves any failure for a read to report.
// It reads a small file instead of listing its extents, because only reads start the read-ahead of a tree.
func (n *node) preloadContent(ctx context.Context, entry client.Entry) {
	if entry.Size > maxPreloadedBytes {
		n.extents = n.fileSystem.names.LoadExtents(ctx, entry)
		return
	}
	file, err := n.fileSystem.Client.OpenEntry(ctx, entry)
	if err != nil {
		return
	}
	defer file.Close()
	content := make([]byte, entry.Size)
	if length, err := file.ReadAt(content, 0); err == nil && length > 0 {
		// The store cannot wait for a page that a read has locked, because no open has returned yet.
		_ = n.WriteCache(0, content)
	}
}

// Read never returns a short read before the end, which the kernel would fill with zeros.
func (h *fileHandle) Read(requestCtx context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	for _, planned := range h.node.fillPlan.recordRead(offset, offset+int64(len(buffer)), time.Now()) {
		h.fills.Go(func() { h.fillWindow(planned) })
	}
	length, err := h.readForCaller(requestCtx, buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, h.node.fileSystem.convertError("read", h.file.Entry().Path, err)
	}
	return fuse.ReadResultData(buffer[:length]), fs.OK
}

// readForCaller reads for the FUSE request of requestCtx.
func (h *fileHandle) readForCaller(requestCtx context.Context, buffer []byte, offset int64) (int, error) {
	fileSystem := h.node.fileSystem
	ctx, cancel := newRequestContext(fileSystem.ctx, requestCtx)
	defer cancel()
	for {
		if length, err := h.file.ReadAtContext(ctx, buffer, offset); !fileSystem.shouldRetryRead(ctx, h.file.Entry().Path, err) {
			return length, err
		}
	}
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
