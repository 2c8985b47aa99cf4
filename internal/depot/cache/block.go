package cache

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// hashesIndex is the block index under which an extent's hash list is cached.
	hashesIndex = -1
	// maxRecordSize is that of a whole block. A record is a block or a hash list, followed by its CRC-32C.
	maxRecordSize = exnode.BlockSize + crc32.Size
	// Beyond maxBacklogBytes, the oldest blocks that wait for the disk are dropped, so a slow disk delays no reader.
	maxBacklogBytes = 64 << 20
	// While the disk is not written, readers share a fill only if they are within maxBlockedBacklogBytes of each other.
	maxBlockedBacklogBytes = 256 << 20
	// blockOverhead is about the memory that a block takes apart from its data.
	blockOverhead = 256
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	recordBuffers = sync.Pool{New: func() any { return new([maxRecordSize]byte) }}
)

// extentKey includes a read key, so that a digest alone finds nothing.
type extentKey struct {
	key    exnode.ReadKey
	digest exnode.Digest
	length int64
}

type blockKey struct {
	extentKey
	index int
}

// getLength returns the size of the block or hash list.
func (k blockKey) getLength() int64 {
	if k.index == hashesIndex {
		return int64(exnode.CountBlocks(k.length) * exnode.HashSize)
	}
	return min(exnode.BlockSize, k.length-int64(k.index)*exnode.BlockSize)
}

// block is a block or a hash list that is pending or in memory.
type block struct {
	key blockKey
	// done is closed when the block stops being pending. record is nil until then, and after a failure.
	done     chan struct{}
	record   []byte
	fill     *fill // that loads it, while it is pending
	loadedAt time.Time
	replicas []exnode.Replica
	// referenceCount counts the users of record: the backlog, the writer and requests. It rises only under the cache's mutex.
	referenceCount atomic.Int32
}

// release drops a reference to a block, which may be nil. The last one returns its record to the pool.
func (b *block) release() {
	if b != nil && b.referenceCount.Add(-1) == 0 && len(b.record) == maxRecordSize {
		recordBuffers.Put((*[maxRecordSize]byte)(b.record))
	}
}

func newRecord(data []byte) []byte {
	var record []byte
	if len(data) == exnode.BlockSize {
		record = recordBuffers.Get().(*[maxRecordSize]byte)[:0]
	}
	return binary.BigEndian.AppendUint32(append(record, data...), crc32.Checksum(data, checksumTable))
}

func isRecordIntact(record []byte) bool {
	length := len(record) - crc32.Size
	return crc32.Checksum(record[:length], checksumTable) == binary.BigEndian.Uint32(record[length:])
}

// claimLocked returns a new pending block, or nil if the cache has the block or is loading it.
func (c *Cache) claimLocked(key blockKey) *block {
	if found, file := c.findLocked(key); found != nil || file != nil {
		return nil
	}
	claimed := &block{key: key, done: make(chan struct{})}
	c.blocks[key], c.pendingBytes = claimed, c.pendingBytes+key.getLength()
	return claimed
}

func (c *Cache) endPendingLocked(pending *block) {
	close(pending.done)
	pending.done, pending.fill, c.pendingBytes = nil, nil, c.pendingBytes-pending.key.getLength()
}

// addBlock copies verified data, unless the cache has it.
func (c *Cache) addBlock(key blockKey, data []byte, replicas []exnode.Replica) {
	record := newRecord(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimLocked(key)
	added := c.blocks[key]
	if added == nil || added.done == nil {
		return
	}
	added.record, added.loadedAt, added.replicas = record, time.Now(), replicas
	added.referenceCount.Add(1)
	c.endPendingLocked(added)
	c.backlog, c.backlogBytes = append(c.backlog, added), c.backlogBytes+key.getLength()+blockOverhead
	for c.backlogBytes > maxBlockedBacklogBytes || c.backlogBytes > maxBacklogBytes && !c.isBlocked {
		c.popBacklogLocked()
	}
	wait.Notify(c.wakeWriter)
}

// popBacklogLocked removes the oldest block from memory.
func (c *Cache) popBacklogLocked() {
	oldest := c.backlog[0]
	c.backlog[0] = nil
	c.backlog, c.backlogBytes = c.backlog[1:], c.backlogBytes-oldest.key.getLength()-blockOverhead
	delete(c.blocks, oldest.key)
	oldest.release()
}
