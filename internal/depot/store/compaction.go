package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

var compactionRequester = diskqueue.Requester{Class: diskqueue.ClassBackground, User: "compaction"}

// relocation is the move of one allocation out of a sparse segment.
type relocation struct {
	entry
	origin location
}

// runCompaction empties sparse segments, which maintenance then deletes.
func (s *Store) runCompaction(ctx context.Context) {
	for ctx.Err() == nil {
		if relocations := s.planCompaction(); len(relocations) == 0 {
			waitForWake(ctx, s.wakeCompaction, math.MaxInt64)
		} else if err := s.relocateEntries(relocations); err != nil {
			s.config.Logger.Warn("cannot compact segments", "error", err)
			waitForWake(ctx, nil, retryInterval)
		}
	}
}

// isDiskShortLocked reports whether the disk limits the free space, and the garbage in segments would add much to it.
func (s *Store) isDiskShortLocked(diskFreeBytes int64) bool {
	const garbageFactor = 4
	return s.segments.garbageBytes > 0 && diskFreeBytes < min(s.getFreeCapacityLocked(), garbageFactor*s.segments.garbageBytes)
}

// planCompaction returns the allocations in some sparse segments, in the order of their bytes.
// A corrupt one stays where it is until it is freed, because its file may yet be restored.
func (s *Store) planCompaction() (relocations []relocation) {
	cacheSize := s.reserve.getCacheSize()
	diskFreeBytes, usableBytes := s.reserve.readUsableBytes()+cacheSize, s.compactionReserve.readUsableBytes()+cacheSize
	s.mutex.Lock()
	s.segments.countGarbage()
	if isSelected := s.segments.sealSparse(s.isDiskShortLocked(diskFreeBytes), usableBytes); len(isSelected) > 0 {
		for _, value := range s.index.all() {
			if value.kind == inSegment && isSelected[value.number] && value.condition != corrupt {
				relocations = append(relocations, relocation{entry: *value, origin: value.location})
			}
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(relocations, func(a, b relocation) int {
		return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.offset, b.offset))
	})
	return relocations
}

// relocateEntries moves the allocations that it can read, and fails if there is one that it cannot.
func (s *Store) relocateEntries(relocations []relocation) (firstReadErr error) {
	for len(relocations) > 0 {
		writer := newSegmentWriter(s, &s.compactionReserve)
		count := countUntilFull(relocations, s.segments.fullSize-writer.size)
		copies, readErr := s.copyEntries(writer, relocations[:count])
		writer.writeBack(compactionRequester)
		err := writer.sync()
		if err == nil {
			s.indexCopies(copies)
		}
		if writer.close(); err != nil {
			return err
		}
		relocations, firstReadErr = relocations[count:], cmp.Or(firstReadErr, readErr)
	}
	return firstReadErr
}

// countUntilFull returns how many of relocations, at least one, go into a segment that has room for freeBytes.
// A much larger segment could not be compacted again on a small disk.
func countUntilFull(relocations []relocation, freeBytes int64) int {
	for index, moved := range relocations {
		if freeBytes -= moved.getStoredSize(); freeBytes <= 0 {
			return index + 1
		}
	}
	return len(relocations)
}

// indexCopies makes the index refer to synced copies.
func (s *Store) indexCopies(copies []relocation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, moved := range copies {
		// The allocation may have been refreshed, removed, found corrupt or stored again meanwhile.
		if position, current := s.index.find(moved.id); current != nil && current.location == moved.origin {
			moved.deadline, moved.condition = current.deadline, current.condition
			s.releaseSpaceLocked(current)
			s.putLocked(position, moved.entry)
		}
	}
}

// copyEntries writes a copy of each allocation that it can read. It returns those with their new locations, and the first read error.
func (s *Store) copyEntries(writer *segmentWriter, relocations []relocation) (copies []relocation, readErr error) {
	reader := s.NewReader()
	defer reader.Close()
	reader.Requester = compactionRequester
	ranges := make([]Range, len(relocations))
	for index, moved := range relocations {
		ranges[index] = Range{ID: moved.id, Length: int64(moved.length), WithHashes: true}
	}
	_ = reader.Prefetch(ranges...) // its context does not end
	var buffer []byte
	for _, moved := range relocations {
		buffer = slices.Grow(buffer[:0], int(moved.getStoredSize()))[:moved.getStoredSize()]
		content, err := reader.openEntry(&moved.entry)
		if err == nil {
			_, err = content.data.ReadAt(buffer, 0)
		}
		if err == nil {
			moved.location = writer.getNextLocation()
			_, _ = writer.Write(buffer) // its errors surface when it is synced
			copies = append(copies, moved)
		} else if !errors.Is(err, errMoved) {
			readErr = cmp.Or(readErr, err)
		}
	}
	return copies, readErr
}
