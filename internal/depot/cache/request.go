package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const (
	// No fill starts while maxPendingBytes are being loaded. Requests then wait.
	maxPendingBytes = 512 << 20
	// maxFillsPerRequest bounds how often one request loads blocks that were lost after it had found them.
	maxFillsPerRequest = 8
	// diskUser is the name under which all readers of the cache share the disk with the other users.
	diskUser = "site cache"
)

var (
	errNotLoaded = errors.New("the block could not be loaded from any source")
	errDeclined  = fmt.Errorf("%w: %w", errNotLoaded, depoterr.ErrNoSpace)
)

// Response receives the body of a response.
type Response interface {
	io.Writer
	// Flush is called before each wait for a source.
	Flush() error
}

// request is one reader's load.
type request struct {
	wire.CachedLoad
	cache    *Cache
	ctx      context.Context
	response Response
	// parts has the hash list and the blocks of each item that are not yet written.
	parts       [][]part
	fills       []*fill
	activeFills sync.WaitGroup
	file        fileHandle
	buffer      *[maxRecordSize]byte
	pinned      *block // the block in memory that readPart returned last, or nil
	keepalives  *time.Ticker
	// prefetchedEnd follows the last block of the current item that has been read from the disk into the page cache.
	prefetchedEnd int
	hasOutput     bool // a block or a keepalive has been written
}

// part is a block or a hash list in a response.
type part struct {
	key     blockKey
	claimed *block // nil unless the request itself loads it
}

// Serve answers a valid load in the format of [wire.CachedLoadPath]. It
// writes each block as soon as it has arrived. When it returns, its fills end, and the requests that
// shared them load the remaining blocks themselves. After an error the response is incomplete.
func (c *Cache) Serve(ctx context.Context, load wire.CachedLoad, response Response) error {
	ctx, cancel := context.WithCancel(ctx)
	r := &request{
		CachedLoad: load, cache: c, ctx: ctx, response: response, file: fileHandle{cache: c},
		buffer: recordBuffers.Get().(*[maxRecordSize]byte), keepalives: time.NewTicker(wire.ProgressInterval),
	}
	defer recordBuffers.Put(r.buffer)
	defer r.file.close()
	defer r.pinBlock(nil)
	defer r.activeFills.Wait()
	defer cancel()
	for index, item := range load.Items {
		if r.parts = append(r.parts, listParts(item)); len(item.Replicas) > 0 && c.shouldDecline(ctx, item, load.Cache) {
			r.Items[index].Replicas = nil
		}
	}
	r.startFill()
	for itemIndex := range load.Items {
		if err := r.writeItem(itemIndex); err != nil {
			return err
		}
	}
	return r.writeSuspects()
}

func listParts(item wire.CachedLoadItem) (parts []part) {
	extent := extentKey{item.Key, item.Digest, item.AllocationLength}
	if item.WithHashes {
		parts = append(parts, part{key: blockKey{extent, hashesIndex}})
	}
	for offset := item.Offset; offset < item.Offset+item.Length; offset += exnode.BlockSize {
		parts = append(parts, part{key: blockKey{extent, int(offset / exnode.BlockSize)}})
	}
	return parts
}

// startFill loads the unwritten parts that are neither cached nor pending. It returns false if too many bytes are pending.
func (r *request) startFill() bool {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	if r.cache.pendingBytes >= maxPendingBytes {
		return false
	}
	started := &fill{cache: r.cache, depot: r.Cache}
	for index, item := range r.Items {
		if len(item.Replicas) > 0 {
			started.claimItemLocked(item, r.parts[index])
		}
	}
	if len(started.ranges) > 0 {
		r.fills = append(r.fills, started)
		r.activeFills.Go(func() { started.run(r.ctx) })
	}
	return true
}

// writeItem ends an item at the first part that cannot be loaded, with the outcome IO_ERROR, or NO_SPACE if the cache has declined it.
func (r *request) writeItem(itemIndex int) error {
	parts := r.parts[itemIndex]
	defer func() { r.parts[itemIndex] = nil }()
	r.prefetchedEnd = hashesIndex
	for index := range parts {
		r.parts[itemIndex] = parts[index:]
		data, readErr := r.readPart(&parts[index], r.Items[itemIndex])
		if readErr != nil && !errors.Is(readErr, errNotLoaded) {
			return readErr
		}
		if _, err := r.response.Write([]byte{byte(wire.EncodeOutcome(readErr))}); err != nil || readErr != nil {
			return err
		}
		if _, err := r.response.Write(data); err != nil {
			return err
		}
		if parts[index].key.index != hashesIndex {
			r.hasOutput = true
			if parts[index].claimed == nil {
				r.cache.hitBytes.Add(int64(len(data)))
				if r.Items[itemIndex].UsesPeers { // the request of another site's cache never does
					r.cache.sharing.recordHit()
				}
			}
		}
	}
	return nil
}

// readPart returns bytes that are valid until its next call.
func (r *request) readPart(next *part, item wire.CachedLoadItem) ([]byte, error) {
	length, hasSources := next.key.getLength(), len(item.Replicas) > 0
	for record := r.buffer[:length+crc32.Size]; ; {
		r.cache.mutex.Lock()
		found, file := r.cache.findLocked(next.key)
		var pending <-chan struct{}
		var awaited *fill
		if found != nil {
			if pending, awaited = found.done, found.fill; pending == nil {
				r.pinBlock(found)
			}
		}
		hasFailed := next.claimed != nil && next.claimed.loadedAt.IsZero()
		r.cache.mutex.Unlock()
		if file != nil && next.key.index >= r.prefetchedEnd {
			if err := r.prefetchRecords(file, next.key, item); err != nil {
				return nil, err
			}
		}
		switch {
		case pending != nil:
		case found != nil:
			return found.record[:length], nil
		case file != nil && r.file.readRecord(file, next.key, record):
			return record[:length], nil
		case !hasSources && item.UsesPeers:
			return nil, errDeclined
		case !hasSources, hasFailed, len(r.fills) == maxFillsPerRequest:
			return nil, errNotLoaded
		case r.startFill(): // another request's fill has failed, or the block was evicted or damaged
			continue
		}
		// A request without sources comes from a cache that has others to turn to, and needs no keepalive.
		if err := r.waitForBlock(pending, awaited, hasSources); err != nil {
			return nil, err
		}
	}
}

// prefetchRecords waits for the disk to read first and the records of item that follow it in file.
// A bulk read takes the rest of its section too.
func (r *request) prefetchRecords(file *extentFile, first blockKey, item wire.CachedLoadItem) error {
	if item.UsesPeers {
		item.LoadItem = item.ExtendToSectionEnd()
	}
	last, endIndex := first, exnode.CountBlocks(item.Offset+item.Length)
	r.cache.mutex.Lock()
	for last.index+1 < endIndex && int64(last.index+1)*exnode.BlockSize >= item.Offset && file.hasBlock(last.index+1) {
		last.index++
	}
	r.cache.mutex.Unlock()
	r.prefetchedEnd = last.index + 1
	requester := diskqueue.Requester{Context: r.ctx, User: diskUser}
	requester.OnWait = func(time.Duration) { _, _ = r.writeKeepalive(false), r.response.Flush() } // a later write fails too
	offset, end := first.getFileOffset(), last.getFileOffset()+last.getLength()+crc32.Size
	return r.cache.config.DiskQueue.Prefetch(requester, diskqueue.Range{Path: r.cache.getPath(file), Offset: offset, Length: end - offset})
}

// pinBlock replaces the request's reference to a block. Unless pinned is nil, it requires the cache's mutex.
func (r *request) pinBlock(pinned *block) {
	if pinned != nil {
		pinned.referenceCount.Add(1)
	}
	r.pinned.release()
	r.pinned = pinned
}

// waitForBlock returns when pending is closed, or when a keepalive is due. pending and its fill, awaited, may be nil.
func (r *request) waitForBlock(pending <-chan struct{}, awaited *fill, sendsKeepalive bool) error {
	if r.hasOutput { // the first bytes that are flushed decide whether the response is compressed
		if err := r.response.Flush(); err != nil {
			return err
		}
	}
	select {
	case <-pending:
	case <-r.ctx.Done():
	case <-r.keepalives.C:
		if sendsKeepalive {
			return r.writeKeepalive(awaited.isQueued())
		}
	}
	return r.ctx.Err()
}

func (r *request) writeKeepalive(isQueued bool) error {
	keepalive := byte(wire.Keepalive)
	if isQueued {
		keepalive = wire.QueuedKeepalive
	}
	_, err := r.response.Write([]byte{keepalive})
	r.hasOutput = true
	return err
}

// writeSuspects lets the reader report the bad replicas that the fills met, since a depot does not know their file.
func (r *request) writeSuspects() error {
	if len(r.fills) == 0 {
		return nil
	}
	flushErr := r.response.Flush()
	r.activeFills.Wait()
	var ids []byte
	for _, finished := range r.fills {
		ids = finished.appendSuspects(ids)
	}
	_, err := r.response.Write(ids)
	return cmp.Or(flushErr, err)
}
