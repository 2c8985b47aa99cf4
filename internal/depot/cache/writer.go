package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// The cache takes at most 1/freeSpaceDivisor of the free space, so it has usually shrunk before a store needs the space.
	freeSpaceDivisor = 2
	// maxBlockCount bounds the index, at about 300 MiB of memory for 64 GiB of full blocks.
	maxBlockCount = 1 << 20
	// A segment is at most 1/minSegmentCount of the cache, so that an eviction loses little.
	minSegmentCount = 8
	maxSegmentBytes = 32 << 20
	maxWriteBytes   = 1 << 20
	segmentSuffix   = ".blocks"

	// Beyond these limits, the oldest blocks that wait for the disk are dropped.
	maxBacklogBytes = 64 << 20
	maxBacklogAge   = 10 * time.Second
	// blockOverhead is about the memory that a block takes apart from its data.
	blockOverhead = 256

	// trimInterval is how often a cache that holds anything looks at the free space and the time.
	trimInterval = 200 * time.Millisecond
)

// Run writes fetched blocks to the disk and evicts old ones, until ctx ends. It starts and ends with an empty directory.
func (c *Cache) Run(ctx context.Context) {
	names, _ := c.config.FileSystem.ListNames(c.config.Directory) // it may not exist
	for _, name := range names {
		if strings.HasSuffix(name, segmentSuffix) {
			c.removeFile(filepath.Join(c.config.Directory, name))
		}
	}
	defer c.Clear()
	var revalidation sync.WaitGroup
	revalidation.Go(func() { c.revalidateSegments(ctx) })
	defer revalidation.Wait()
	writer := segmentWriter{cache: c}
	for ctx.Err() == nil {
		limitBytes := c.config.GetFreeBytes() / freeSpaceDivisor
		isEmpty := c.trimToLimit(limitBytes)
		switch hasWritten, err := writer.writeBacklog(limitBytes); {
		case hasWritten:
		case err != nil:
			c.config.Logger.Debug("cannot write to the cache", "error", err)
			_ = wait.Sleep(ctx, trimInterval)
		case isEmpty:
			c.waitForBlocks(ctx, nil)
		default:
			c.waitForBlocks(ctx, time.After(trimInterval))
		}
	}
}

func (c *Cache) waitForBlocks(ctx context.Context, timeout <-chan time.Time) {
	select {
	case <-ctx.Done():
	case <-c.wakeWriter:
	case <-timeout:
	}
}

// Clear deletes all segments before it returns.
func (c *Cache) Clear() { c.evictSegments(func(*segment) bool { return true }) }

// trimToLimit evicts what has expired or exceeds a limit, and reports whether nothing is left.
func (c *Cache) trimToLimit(limitBytes int64) (isEmpty bool) {
	now := time.Now()
	c.evictSegments(func(candidate *segment) bool {
		return c.sizeBytes > limitBytes || len(c.blocks) > maxBlockCount || !now.Before(candidate.expiresAt)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.backlog) > 0 && !now.Before(c.backlog[0].expiresAt.Add(-max(0, c.config.Lease-maxBacklogAge))) {
		c.removeLocked(c.popBacklogLocked())
	}
	return len(c.backlog) == 0 && len(c.segments) == 0
}

// evictSegments calls shouldEvict with the mutex held, for the oldest segment first.
func (c *Cache) evictSegments(shouldEvict func(*segment) bool) {
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	var paths []string
	c.mutex.Lock()
	c.segments = slices.DeleteFunc(c.segments, func(candidate *segment) bool {
		if candidate.isEvicted = shouldEvict(candidate); candidate.isEvicted {
			for _, evicted := range candidate.blocks {
				c.removeLocked(evicted)
			}
			c.sizeBytes -= candidate.sizeBytes
			candidate.blocks, paths = nil, append(paths, candidate.path)
		}
		return candidate.isEvicted
	})
	c.mutex.Unlock()
	for _, path := range paths {
		c.removeFile(path)
	}
}

func (c *Cache) removeFile(path string) {
	if err := c.config.FileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.config.Logger.Warn("cannot delete a file of the cache", "error", err)
	}
}

func (c *Cache) addToBacklogLocked(added *block) {
	c.backlog, c.backlogBytes = append(c.backlog, added), c.backlogBytes+int64(len(added.data))+blockOverhead
	for c.backlogBytes > maxBacklogBytes {
		c.removeLocked(c.popBacklogLocked())
	}
}

func (c *Cache) popBacklogLocked() *block {
	oldest := c.backlog[0]
	c.backlog[0] = nil
	c.backlog, c.backlogBytes = c.backlog[1:], c.backlogBytes-int64(len(oldest.data))-blockOverhead
	return oldest
}

// segmentWriter moves blocks from the backlog to segments. Only Run uses it.
type segmentWriter struct {
	cache  *Cache
	buffer []byte
}

// writeBacklog makes one write. Its blocks stay in the backlog if it fails.
func (w *segmentWriter) writeBacklog(limitBytes int64) (hasWritten bool, err error) {
	c, segmentBytes := w.cache, min(limitBytes/minSegmentCount, maxSegmentBytes)
	blocks, target, offset := c.planWrite(segmentBytes)
	if len(blocks) == 0 {
		return false, nil
	}
	// Only this goroutine changes the data of a block that has been fetched.
	locations := make([]location, len(blocks))
	w.buffer = w.buffer[:0]
	for index, written := range blocks {
		locations[index] = location{offset + int64(len(w.buffer)), int32(len(written.data)), crc32.Checksum(written.data, checksumTable)}
		w.buffer = append(w.buffer, written.data...)
	}
	if err = w.writeFile(target.path, offset); err != nil {
		c.evictSegments(func(candidate *segment) bool { return candidate == target })
	}
	if !c.recordWrite(target, blocks, locations) {
		c.removeFile(target.path) // the write may have created it again
	}
	return err == nil, err
}

// planWrite returns the oldest blocks of the backlog, and where they go. A segment spans at most half of a lease.
func (c *Cache) planWrite(segmentBytes int64) (blocks []*block, target *segment, offset int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var byteCount int64
	for _, candidate := range c.backlog {
		byteCount += int64(len(candidate.data))
		if byteCount > min(segmentBytes, maxWriteBytes) {
			break
		}
		blocks = append(blocks, candidate)
	}
	if len(blocks) == 0 {
		return nil, nil, 0
	}
	if len(c.segments) > 0 {
		if last := c.segments[len(c.segments)-1]; last.sizeBytes < segmentBytes && blocks[0].expiresAt.Sub(last.expiresAt) < c.config.Lease/2 {
			return blocks, last, last.sizeBytes
		}
	}
	c.lastSegmentNumber++
	target = &segment{path: filepath.Join(c.config.Directory, fmt.Sprintf("%08x%s", c.lastSegmentNumber, segmentSuffix)), expiresAt: blocks[0].expiresAt}
	c.segments = append(c.segments, target)
	return blocks, target, 0
}

func (w *segmentWriter) writeFile(path string, offset int64) error {
	fileSystem, directory := w.cache.config.FileSystem, w.cache.config.Directory
	if offset == 0 {
		// A depot's directory that has been removed must not be created again.
		if _, err := fileSystem.Stat(filepath.Dir(directory)); err != nil {
			return err
		}
		if err := fileSystem.MkdirAll(directory); err != nil {
			return err
		}
	}
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(w.buffer, offset)
	return cmp.Or(err, file.Close())
}

// recordWrite moves blocks to target, unless that was evicted during the write.
func (c *Cache) recordWrite(target *segment, blocks []*block, locations []location) (isRecorded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.isEvicted {
		return false
	}
	for index, written := range blocks {
		if len(c.backlog) > 0 && c.backlog[0] == written { // it may have been dropped meanwhile
			c.popBacklogLocked()
			written.data, written.segment, written.location = nil, target, locations[index]
			target.blocks = append(target.blocks, written)
		}
		target.sizeBytes += int64(locations[index].length)
		c.sizeBytes += int64(locations[index].length)
	}
	return true
}
