package cache

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/diskqueue"
	"github.com/suvela/depotfs/internal/depot/wire"
)

const (
	// The cache takes at most 1/freeSpaceDivisor of the free space, so it has usually shrunk before a store needs the space.
	freeSpaceDivisor = 2
	// maxFileCount bounds the index, which takes about 600 bytes for each. That many extents of 16 MiB are 8 TiB.
	maxFileCount = 1 << 19
	// fileOverhead is the space for which a usual file system has one inode, so small extents cannot use up the inodes.
	fileOverhead = 16 << 10
	// maxBacklogAge is how long a block that cannot be written stays in memory.
	maxBacklogAge = 10 * time.Second
	// The kernel writes an extent below minWriteBackBytes together with others.
	minWriteBackBytes = 1 << 20
	blocksPerSection  = wire.SectionBytes / exnode.BlockSize
	// trimInterval is how often a cache that holds anything looks at the free space and the time.
	trimInterval = 200 * time.Millisecond
)

// Run writes loaded blocks to the disk and evicts old ones, until ctx ends. It first deletes the files of an earlier run.
func (c *Cache) Run(ctx context.Context) {
	names, _ := c.config.FileSystem.ListNames(c.config.Directory) // it may not exist
	for _, name := range names {
		if strings.HasSuffix(name, fileSuffix) {
			c.removeFile(filepath.Join(c.config.Directory, name))
		}
	}
	defer c.Evict(math.MaxInt64)
	var revalidation sync.WaitGroup
	revalidation.Go(func() { c.revalidateFiles(ctx) })
	defer revalidation.Wait()
	for ctx.Err() == nil {
		limitBytes := c.config.GetFreeBytes() / freeSpaceDivisor
		isBlocked := c.writeBacklog(ctx, limitBytes)
		var nextTrim <-chan time.Time
		if isEmpty := c.trimToLimit(limitBytes, isBlocked); !isEmpty {
			nextTrim = time.After(trimInterval)
		}
		if isBlocked {
			_ = wait.Sleep(ctx, trimInterval)
		}
		select {
		case <-ctx.Done():
		case <-c.wakeWriter:
		case <-nextTrim:
		}
	}
}

// writeBacklog writes blocks for at most trimInterval. isBlocked means that the oldest one could not be written.
func (c *Cache) writeBacklog(ctx context.Context, limitBytes int64) (isBlocked bool) {
	handle := fileHandle{cache: c}
	defer handle.close()
	for startedAt := time.Now(); time.Since(startedAt) < trimInterval; {
		if c.isDiskBusy() {
			return true
		}
		oldest, target := c.planWrite(limitBytes)
		if target == nil {
			return oldest != nil
		}
		err := handle.writeRecord(target, oldest)
		if err == nil {
			err = handle.writeBackSection(ctx, oldest.key)
		}
		if err != nil {
			c.config.Logger.Debug("cannot write to the cache", "error", err)
			c.evictFile(target)
		}
		if !c.recordWrite(target, oldest) {
			c.removeFile(c.getPath(target)) // the write may have created it again
			return true
		}
		c.evictOldestWhile(func(*extentFile) bool { return c.sizeBytes > limitBytes })
	}
	wait.Notify(c.wakeWriter)
	return false
}

// writeBackSection counts a record that was written to the open file, and takes a turn of a slow disk once its section
// is complete. The kernel would otherwise write gigabytes at once, at a time when replicas wait for the disk.
// A fast disk runs all classes concurrently, so there a turn would only compete with the read that fills the cache.
func (h *fileHandle) writeBackSection(ctx context.Context, written blockKey) error {
	if written.index == hashesIndex || written.length < minWriteBackBytes {
		return nil
	}
	section := written.index / blocksPerSection
	first, end := written, written
	first.index, end.index = section*blocksPerSection, min((section+1)*blocksPerSection, exnode.CountBlocks(written.length))
	h.current.writeCounts[section]++
	if h.current.writeCounts[section] != end.index-first.index || !h.cache.config.DiskQueue.GetLoad().IsSlow {
		return nil
	}
	requester := diskqueue.Requester{Context: ctx, Class: diskqueue.ClassIdle}
	return h.cache.config.DiskQueue.WriteBack(requester, h.File, first.getFileOffset(), end.getFileOffset()-first.getFileOffset())
}

// planWrite returns the oldest block of the backlog, and its file unless the extent exceeds limitBytes.
func (c *Cache) planWrite(limitBytes int64) (oldest *block, target *extentFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.backlog) == 0 {
		return nil, nil
	} else if oldest = c.backlog[0]; oldest.key.length+fileOverhead > limitBytes {
		return oldest, nil
	}
	target, exists := c.files.Peek(oldest.key.extentKey)
	if !exists {
		c.lastFileNumber++
		c.sizeBytes += fileOverhead
		target = &extentFile{
			key: oldest.key.extentKey, number: c.lastFileNumber, sizeBytes: fileOverhead,
			expiresAt: oldest.loadedAt.Add(c.config.Lease), origins: listOrigins(oldest.replicas),
		}
		c.files.Add(target.key, target)
	}
	oldest.referenceCount.Add(1)
	return oldest, target
}

func (h *fileHandle) writeRecord(target *extentFile, written *block) error {
	err := h.open(target, os.O_WRONLY|os.O_CREATE)
	if config := h.cache.config; errors.Is(err, fs.ErrNotExist) {
		// A depot's directory that has been removed must not be created again.
		if _, err := config.FileSystem.Stat(filepath.Dir(config.Directory)); err != nil {
			return err
		}
		err = errors.Join(config.FileSystem.MkdirAll(config.Directory), h.open(target, os.O_WRONLY|os.O_CREATE))
	}
	if err == nil {
		_, err = h.WriteAt(written.record, written.key.getFileOffset())
	}
	return err
}

// recordWrite moves a block from the backlog to target, unless that was evicted during the write.
func (c *Cache) recordWrite(target *extentFile, written *block) (isRecorded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer written.release()
	if listed, _ := c.files.Peek(target.key); listed != target {
		return false
	}
	if !target.hasBlock(written.key.index) {
		target.markWritten(written.key.index)
		target.sizeBytes += int64(len(written.record))
		c.sizeBytes += int64(len(written.record))
	}
	if len(c.backlog) > 0 && c.backlog[0] == written { // it may have been dropped meanwhile
		c.popBacklogLocked()
	}
	return true
}

// trimToLimit evicts what has expired or exceeds a limit, and reports whether nothing is left.
// Unless isBlocked, the backlog is kept: a writer that waits for a core catches up when the fills end.
func (c *Cache) trimToLimit(limitBytes int64, isBlocked bool) (isEmpty bool) {
	now, maxAge := time.Now(), c.config.Lease
	if isBlocked {
		maxAge = min(maxAge, maxBacklogAge)
	}
	c.evictOldestWhile(func(oldest *extentFile) bool {
		return c.sizeBytes > limitBytes || c.files.Len() > maxFileCount || !now.Before(oldest.expiresAt)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBlocked = isBlocked
	for len(c.backlog) > 0 && now.Sub(c.backlog[0].loadedAt) >= maxAge {
		c.popBacklogLocked()
	}
	return len(c.backlog) == 0 && c.files.Len() == 0
}

// Evict deletes the oldest files until it has freed byteCount bytes, or none is left.
func (c *Cache) Evict(byteCount int64) {
	limitBytes := c.GetSize() - byteCount
	c.evictOldestWhile(func(*extentFile) bool { return c.sizeBytes > limitBytes })
}

// evictOldestWhile calls shouldEvict with the mutex held.
func (c *Cache) evictOldestWhile(shouldEvict func(oldest *extentFile) bool) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	for {
		c.mutex.Lock()
		_, oldest, exists := c.files.GetOldest()
		isEvicted := exists && shouldEvict(oldest)
		c.mutex.Unlock()
		if !isEvicted {
			return
		}
		c.evictFile(oldest)
	}
}

func (c *Cache) evictFile(file *extentFile) {
	c.mutex.Lock()
	if listed, _ := c.files.Peek(file.key); listed == file {
		c.files.Remove(file.key)
		c.sizeBytes -= file.sizeBytes
	}
	c.mutex.Unlock()
	c.removeFile(c.getPath(file))
}

func (c *Cache) removeFile(path string) {
	if err := c.config.FileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.config.Logger.Warn("cannot delete a file of the cache", "error", err)
	}
}
