package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/wire"
)

// maxReplans bounds how often one request fetches blocks that were lost after it had found them.
const maxReplans = 8

var (
	// ErrBusy means that the requests in progress have reached the memory limit.
	ErrBusy = errors.New("the cache has too many requests in progress")

	errNotFetched = errors.New("the block could not be loaded from the source")
)

// Response receives the body of a load response.
type Response interface {
	io.Writer
	// Flush is called before each wait for a source.
	Flush() error
}

// Request is one reader's load. It is not safe for concurrent use.
type Request struct {
	// Result describes the blocks as they were when the request began.
	Result wire.CacheResult

	cache         *Cache
	ctx           context.Context
	cancel        context.CancelFunc
	options       wire.CachedLoadOptions
	parts         []part // those not yet written, in the order of the response
	overheadBytes int64
	replanCount   int
	fetches       sync.WaitGroup
	reader        segmentReader
}

// part is a block or a hash list in a response.
type part struct {
	key       blockKey
	itemIndex int
	sourceKey exnode.ReadKey
	block     *block
	isMiss    bool // the request itself fetches it
}

// BeginRequest starts to fetch the blocks of valid items that are neither cached nor pending. The caller must call Close.
func (c *Cache) BeginRequest(ctx context.Context, options wire.CachedLoadOptions, items []wire.CachedLoadItem) (*Request, error) {
	r := &Request{cache: c, options: options, reader: segmentReader{cache: c}}
	for itemIndex, item := range items {
		addPart := func(index int) {
			r.parts = append(r.parts, part{key: blockKey{extentKey{item.CacheKey, item.Digest, item.AllocationLength}, index}, itemIndex: itemIndex, sourceKey: item.Key})
		}
		if item.WithHashes {
			addPart(hashesIndex)
		}
		for offset := item.Offset; offset < item.Offset+item.Length; offset += exnode.BlockSize {
			addPart(int(offset / exnode.BlockSize))
		}
	}
	r.overheadBytes = int64(len(r.parts)) * partOverhead
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pinnedBytes+r.overheadBytes+r.sumPinCostsLocked() > maxPinnedBytes {
		return nil, ErrBusy
	}
	c.pinnedBytes += r.overheadBytes
	r.ctx, r.cancel = context.WithCancel(ctx)
	r.Result = r.planPartsLocked()
	return r, nil
}

func (r *Request) sumPinCostsLocked() (byteCount int64) {
	now := time.Now()
	for _, planned := range r.parts {
		if found := r.cache.findLocked(planned.key, now); found != nil {
			byteCount += found.getPinCost()
		} else {
			byteCount += planned.key.getLength()
		}
	}
	return byteCount
}

// removeParts drops the first count parts, and their references to blocks.
func (r *Request) removeParts(count int) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	for _, removed := range r.parts[:count] {
		r.cache.unpinLocked(removed.block)
	}
	clear(r.parts[:count])
	r.parts = r.parts[count:]
}

// Close cancels the request's fetches. The requests that shared them fetch the remaining blocks themselves.
func (r *Request) Close() {
	r.cancel()
	r.fetches.Wait()
	r.reader.close()
	r.removeParts(len(r.parts))
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.pinnedBytes -= r.overheadBytes
}

// planPartsLocked finds the block of each part that the request is not already fetching, and starts one fetch for those that need it.
func (r *Request) planPartsLocked() wire.CacheResult {
	c, started, now := r.cache, &fetch{cache: r.cache, options: r.options}, time.Now()
	hasPending, hasOthers := false, false
	for index := range r.parts {
		planned := &r.parts[index]
		if planned.isMiss {
			continue
		}
		c.unpinLocked(planned.block)
		if planned.block = c.findLocked(planned.key, now); planned.block == nil {
			planned.block = &block{key: planned.key, done: make(chan struct{})}
			c.blocks[planned.key], planned.isMiss = planned.block, true
		} else if running := planned.block.fetch; running != nil {
			planned.isMiss = running.options.Attempt < r.options.Attempt
		}
		c.pinLocked(planned.block)
		if planned.isMiss {
			planned.block.fetch = started
			started.addBlock(planned.block, planned.sourceKey)
		}
		hasPending = hasPending || planned.block.fetch != nil
		hasOthers = hasOthers || !planned.isMiss && planned.key.index != hashesIndex
	}
	if len(started.items) > 0 {
		r.fetches.Go(func() { started.run(r.ctx) })
	}
	switch {
	case !hasPending:
		return wire.CacheHit
	case hasOthers:
		return wire.CacheShared
	default:
		return wire.CacheMiss
	}
}

// WriteResponse writes each block as soon as it has arrived. An item whose first part cannot be had gets the
// outcome IO_ERROR. A later failure is returned, since the format cannot express it, and must end the response.
func (r *Request) WriteResponse(response Response) error {
	for len(r.parts) > 0 {
		if err := r.writeItem(response, r.parts[0].itemIndex); err != nil {
			return err
		}
	}
	return nil
}

func (r *Request) writeItem(response Response, itemIndex int) error {
	hasMoreParts := func() bool { return len(r.parts) > 0 && r.parts[0].itemIndex == itemIndex }
	data, err := r.readFirstPart(response)
	if err != nil && !errors.Is(err, errNotFetched) {
		return err
	}
	if _, err := response.Write([]byte{byte(wire.EncodeOutcome(err))}); err != nil {
		return err
	}
	if err != nil {
		for hasMoreParts() {
			r.removeParts(1)
		}
		return nil
	}
	for {
		if _, err := response.Write(data); err != nil {
			return err
		}
		if written := r.parts[0]; !written.isMiss && written.key.index != hashesIndex {
			r.cache.hitBytes.Add(int64(len(data)))
		}
		r.removeParts(1)
		if !hasMoreParts() {
			return nil
		}
		if data, err = r.readFirstPart(response); err != nil {
			return fmt.Errorf("item %d: %w", itemIndex, err)
		}
	}
}

// readFirstPart returns bytes that are valid until its next call.
func (r *Request) readFirstPart(response Response) ([]byte, error) {
	for first := &r.parts[0]; ; r.replanCount++ {
		if err := r.waitForBlock(first.block, response); err != nil {
			return nil, err
		}
		data, wasFetched := r.reader.readBlock(first.block)
		if data != nil {
			return data, nil
		}
		if first.isMiss && !wasFetched || r.replanCount == maxReplans {
			return nil, errNotFetched
		}
		// Another request's fetch failed, or the block was evicted or damaged.
		first.isMiss = false
		r.cache.mutex.Lock()
		r.planPartsLocked()
		r.cache.mutex.Unlock()
	}
}

func (r *Request) waitForBlock(awaited *block, response Response) error {
	r.cache.mutex.Lock()
	done := awaited.done
	r.cache.mutex.Unlock()
	if done == nil {
		return nil
	}
	if err := response.Flush(); err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}
