package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/suvela/depotfs/internal/depot/depoterr"
)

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

// planCompaction returns the allocations in some sparse segments, in the order of their bytes.
func (s *Store) planCompaction() (relocations []relocation) {
	s.mutex.Lock()
	if isSelected := s.segments.sealSparse(); len(isSelected) > 0 {
		for _, value := range s.index.all() {
			if value.kind == inSegment && isSelected[value.number] {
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

func (s *Store) relocateEntries(relocations []relocation) error {
	writer := newSegmentWriter(s, &s.compactionReserve)
	defer writer.close()
	if err := s.copyEntries(writer, relocations); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, moved := range relocations {
		// The allocation may have been refreshed, removed or stored again meanwhile.
		if position, current := s.index.find(moved.id); current != nil && current.location == moved.origin {
			moved.deadline, moved.verifiedAt = current.deadline, 0 // the copy is not verified
			s.releaseSpaceLocked(current)
			s.putLocked(position, moved.entry)
		}
	}
	return nil
}

// copyEntries writes and syncs a copy of each allocation, and sets its new location.
func (s *Store) copyEntries(writer *segmentWriter, relocations []relocation) error {
	reader := s.NewReader()
	defer reader.Close()
	var buffer []byte
	for index := range relocations {
		moved := &relocations[index].entry
		buffer = append(buffer[:0], make([]byte, moved.getStoredSize())...)
		content, err := reader.openEntry(moved)
		if err == nil {
			_, err = dataFile{content.file}.ReadAt(buffer, content.offset)
		}
		// Unreadable bytes move as zeros. The allocation stays corrupt, and does not pin its segment.
		if err != nil && !errors.Is(err, depoterr.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		moved.location = writer.getNextLocation()
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
	}
	return writer.sync()
}
