package upload

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/suvela/depotfs/internal/base/budget"
)

const cachePageSize = int64(len(hashBuffer{}))

// maxCachedSourceBytes is over a second of 25 Gbit/s. Only what the scheduler has hashed and not yet sent is used.
const maxCachedSourceBytes = 5 << 30

// getSourceMemory is apart from the buffers of the process, which a full cache must not take from readers and streams.
var getSourceMemory = sync.OnceValue(func() *budget.Memory {
	return budget.NewMemory(min(budget.Get().Buffers.GetMaxCapacity()/2, maxCachedSourceBytes))
})

// cachedSourceBytes is what all source caches of the process hold. They are one consumer of their memory.
var cachedSourceBytes atomic.Int64

// sourceCache lets the block hashes, the MD5 and the transfer of a file share one read of it. A page is kept until each of
// them has read it. If memory is short it is not kept, so the cache never delays a transfer. It is safe for concurrent use.
type sourceCache struct {
	source io.ReaderAt
	size   int64
	memory *budget.Memory
	// getReaderCount returns how often a new page will be read, apart from previews.
	getReaderCount func() int64
	// sourceBytes counts what has been read from source. If it ends at size, all readers have got the same bytes.
	sourceBytes atomic.Int64

	mutex sync.Mutex
	pages map[int64]*cachePage // by index
	// releasedEnd is the highest end of a released range. No new page lies before it, since nothing would release that.
	releasedEnd int64
}

type cachePage struct {
	mutex       sync.Mutex
	buffer      *hashBuffer // nil if the page is not kept
	isLoaded    bool
	unreadBytes int64
}

func newSourceCache(source io.ReaderAt, size int64, memory *budget.Memory, getReaderCount func() int64) *sourceCache {
	return &sourceCache{source: source, size: size, memory: memory, getReaderCount: getReaderCount, pages: map[int64]*cachePage{}}
}

func (c *sourceCache) ReadAt(destination []byte, offset int64) (int, error) {
	return c.readRange(destination, offset, false)
}

// readRange is ReadAt. A preview leaves the bytes unread.
func (c *sourceCache) readRange(destination []byte, offset int64, isPreview bool) (byteCount int, err error) {
	for byteCount < len(destination) {
		position := offset + int64(byteCount)
		if position >= c.size {
			return byteCount, io.EOF
		}
		length := min(int64(len(destination)-byteCount), cachePageSize-position%cachePageSize, c.size-position)
		if err := c.readPage(destination[byteCount:][:length], position, isPreview); err != nil {
			return byteCount, err
		}
		byteCount += int(length)
	}
	return byteCount, nil
}

// readPage fills destination, which lies within one page.
func (c *sourceCache) readPage(destination []byte, offset int64, isPreview bool) error {
	start := offset - offset%cachePageSize
	length := min(cachePageSize, c.size-start)
	page := c.getPage(start, length)
	page.mutex.Lock()
	defer page.mutex.Unlock()
	if !isPreview {
		page.unreadBytes -= int64(len(destination))
	}
	if !page.isLoaded && page.unreadBytes > 0 && c.memory.GetAllowance(cachedSourceBytes.Load()) >= cachePageSize {
		c.memory.Charge(cachePageSize)
		cachedSourceBytes.Add(cachePageSize)
		page.buffer, _ = hashBuffers.Get().(*hashBuffer)
		if err := c.readSource(page.buffer[:length], start); err != nil {
			c.dropPage(page)
			return err
		}
	}
	if page.isLoaded = true; page.buffer == nil {
		return c.readSource(destination, offset)
	}
	if copy(destination, page.buffer[offset-start:]); page.unreadBytes <= 0 {
		c.dropPage(page)
	}
	return nil
}

func (c *sourceCache) readSource(destination []byte, offset int64) error {
	byteCount, err := c.source.ReadAt(destination, offset)
	if c.sourceBytes.Add(int64(byteCount)); byteCount == len(destination) {
		return nil
	}
	return err
}

func (c *sourceCache) getPage(start, length int64) *cachePage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := c.pages[start/cachePageSize]
	if page == nil && start < c.releasedEnd {
		return &cachePage{isLoaded: true}
	} else if page == nil {
		page = &cachePage{unreadBytes: length * c.getReaderCount()}
		c.pages[start/cachePageSize] = page
	}
	return page
}

// dropPage requires page.mutex.
func (c *sourceCache) dropPage(page *cachePage) {
	if page.isLoaded = true; page.buffer != nil {
		hashBuffers.Put(page.buffer)
		page.buffer = nil
		cachedSourceBytes.Add(-cachePageSize)
		c.memory.Release(cachePageSize)
	}
}

// release drops the pages that overlap released, which will no longer be sent.
func (c *sourceCache) release(released byteRange) {
	var dropped []*cachePage
	c.mutex.Lock()
	c.releasedEnd = max(c.releasedEnd, released.end)
	for index := released.start / cachePageSize; index*cachePageSize < released.end && len(c.pages) > 0; index++ {
		if page := c.pages[index]; page != nil {
			dropped = append(dropped, page)
			delete(c.pages, index)
		}
	}
	c.mutex.Unlock()
	for _, page := range dropped {
		page.mutex.Lock() // waits for a read of the source
		c.dropPage(page)
		page.mutex.Unlock()
	}
}
