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
	"github.com/suvela/depotfs/exnode"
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
	if entry.FirstExtents = n.getExtents(requestCtx, entry); len(entry.FirstExtents) == 0 && entry.Size > 0 {
		n.fileSystem.staleOpenTimes.Add(entry.Path, time.Now()) // first, because the cache may not know of a replacement yet
		current, err := n.fileSystem.statForCaller(requestCtx, entry.Path)
		if errors.Is(err, client.ErrNotFound) || err == nil && current.Content != entry.Content {
			return nil, 0, syscall.ESTALE // the kernel repeats the lookup and the open, once
		}
	}
	ctx, cancel := context.WithCancel(n.fileSystem.ctx)
	file, err := n.fileSystem.Client.OpenEntry(ctx, entry)
	if err != nil {
		cancel()
		return nil, 0, n.fileSystem.convertError("open", entry.Path, err)
	}
	return &fileHandle{node: n, file: file, cancelReads: cancel}, fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH, fs.OK
}

// getExtents returns extents that keep a file readable after its replacement, or none after a failure, which is left for a read to report.
// It first reads a small file instead of listing its extents, because only reads start the read-ahead of a tree.
func (n *node) getExtents(requestCtx context.Context, entry client.Entry) []exnode.Extent {
	n.openMutex.Lock()
	defer n.openMutex.Unlock()
	if len(n.extents) > 0 || entry.Size == 0 {
		return n.extents
	}
	ctx, cancel := newRequestContext(n.fileSystem.ctx, requestCtx)
	defer cancel()
	if n.wasOpened || entry.Size > maxPreloadedBytes {
		n.extents = n.fileSystem.names.LoadExtents(ctx, entry)
	} else if file, err := n.fileSystem.Client.OpenEntry(ctx, entry); err == nil {
		defer file.Close()
		content := make([]byte, entry.Size)
		if _, err := file.ReadAt(content, 0); err == nil {
			// The store cannot wait for a page that a read has locked, because no open has returned yet.
			_ = n.WriteCache(0, content)
		}
		n.extents = file.ListKnownExtents()
	}
	n.wasOpened = true
	return n.extents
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
	for hasCatalogAnswered := false; ; {
		if length, err := h.file.ReadAtContext(ctx, buffer, offset); !fileSystem.shouldRetryRead(ctx, h.file.Entry().Path, err, &hasCatalogAnswered) {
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
