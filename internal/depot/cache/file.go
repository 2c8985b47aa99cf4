package cache

import (
	"fmt"
	"hash/crc32"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const fileSuffix = ".blocks"

// extentFile is a sparse file with the records of one extent: its hash list, and then its blocks.
type extentFile struct {
	key    extentKey
	number uint64
	// written has a bit for each record.
	written   big.Int
	sizeBytes int64
	// writeCounts has the blocks that have been written in each section. Only the writer uses it.
	writeCounts [exnode.MaxExtentSize / wire.SectionBytes]int
	// expiresAt is that of its first block.
	expiresAt time.Time
	origins   []origin
}

func (f *extentFile) hasBlock(index int) bool { return f.written.Bit(index-hashesIndex) == 1 }

func (f *extentFile) markWritten(index int) { f.written.SetBit(&f.written, index-hashesIndex, 1) }

// getFileOffset returns the position of the block's record.
func (k blockKey) getFileOffset() int64 {
	if k.index == hashesIndex {
		return 0
	}
	return blockKey{k.extentKey, hashesIndex}.getLength() + crc32.Size + int64(k.index)*maxRecordSize
}

func (c *Cache) getPath(file *extentFile) string {
	return filepath.Join(c.config.Directory, fmt.Sprintf("%08x%s", file.number, fileSuffix))
}

// fileHandle keeps the last file that it was given open. It is not safe for concurrent use.
type fileHandle struct {
	disk.File
	cache   *Cache
	current *extentFile
}

func (h *fileHandle) open(file *extentFile, flags int) error {
	if h.current == file {
		return nil
	}
	h.close()
	opened, err := h.cache.config.FileSystem.OpenFile(h.cache.getPath(file), flags)
	if err == nil {
		h.File, h.current = opened, file
	}
	return err
}

func (h *fileHandle) close() {
	if h.current != nil {
		_ = h.Close() // a lost write fails its checksum
	}
	h.File, h.current = nil, nil
}

// readRecord fills record from file. If that is damaged, it evicts the file and returns false.
func (h *fileHandle) readRecord(file *extentFile, key blockKey, record []byte) bool {
	if h.open(file, os.O_RDONLY) == nil {
		if count, _ := h.ReadAt(record, key.getFileOffset()); count == len(record) && isRecordIntact(record) {
			return true
		}
	}
	h.cache.evictFile(file)
	return false
}
