package cache

import (
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// segment is a file of blocks without any framing. Only the index in memory describes it.
type segment struct {
	path      string
	sizeBytes int64
	blocks    []*block
	// expiresAt is that of its first block.
	expiresAt time.Time
	isEvicted bool
}

// location is a block's position in its segment.
type location struct {
	offset   int64
	length   int32
	checksum uint32
}

// segmentReader reads blocks, and keeps the last segment open. It is not safe for concurrent use.
type segmentReader struct {
	cache   *Cache
	segment *segment
	file    disk.File
	buffer  []byte
}

// readBlock returns the bytes of a block that is not pending, which are valid until the next read.
// They are nil if it was never fetched, or is lost. The segment of a lost block is evicted.
func (r *segmentReader) readBlock(requested *block) (data []byte, wasFetched bool) {
	c := r.cache
	c.mutex.Lock()
	data, holder, position := requested.data, requested.segment, requested.location
	c.mutex.Unlock()
	if holder == nil {
		return data, data != nil
	}
	r.buffer = slices.Grow(r.buffer[:0], int(position.length))[:position.length]
	if r.readAt(holder, position.offset) == nil && crc32.Checksum(r.buffer, checksumTable) == position.checksum {
		return r.buffer, true
	}
	c.evictSegments(func(candidate *segment) bool { return candidate == holder })
	return nil, true
}

func (r *segmentReader) readAt(holder *segment, offset int64) error {
	if r.segment != holder {
		r.close()
		file, err := r.cache.config.FileSystem.OpenFile(holder.path, os.O_RDONLY)
		if err != nil {
			return err
		}
		r.segment, r.file = holder, file
	}
	_, err := r.file.ReadAt(r.buffer, offset)
	return err
}

// readCachedHashes returns nil unless the cache has the extent's hash list now.
func (r *segmentReader) readCachedHashes(extent extentKey) exnode.BlockHashes {
	r.cache.mutex.Lock()
	found := r.cache.findLocked(blockKey{extent, hashesIndex}, time.Now())
	r.cache.mutex.Unlock()
	if found == nil {
		return nil
	}
	data, _ := r.readBlock(found)
	return slices.Clone(data)
}

func (r *segmentReader) close() {
	if r.file != nil {
		_ = r.file.Close()
	}
	r.segment, r.file = nil, nil
}
