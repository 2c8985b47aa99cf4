package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depoterr"
)

const (
	// fileCheckPageSize is the number of entries that are copied while the mutex is locked once.
	fileCheckPageSize = 512
	// refreshCheckTimeout bounds the file checks of one refresh, so that a slow disk cannot
	// make renewal time out. The background scan checks the files that were left out.
	refreshCheckTimeout = 500 * time.Millisecond
	// Every file is checked scansPerLease times in the maximum lease, and at least once in maxScanInterval.
	scansPerLease   = 6
	maxScanInterval = 10 * time.Minute
	// scanPauseFactor is the least pause after a scan, as a multiple of its duration.
	scanPauseFactor = 10
)

var errFileMissing = fmt.Errorf("%w: its file is missing", depoterr.ErrCorrupt)

// fileChecker finds allocations whose file is missing or too short, without reading them.
type fileChecker struct {
	store        *Store
	deadline     time.Time // after which it reports only known damage; zero for none
	segmentSizes map[uint32]int64
}

func (s *Store) newFileChecker(deadline time.Time) *fileChecker {
	return &fileChecker{store: s, deadline: deadline, segmentSizes: make(map[uint32]int64)}
}

// checkIDs calls onCorrupt with the index of each stored allocation that is corrupt.
func (c *fileChecker) checkIDs(ids []exnode.AllocationID, onCorrupt func(index int)) {
	s := c.store
	page := make([]entry, min(len(ids), fileCheckPageSize))
	for start := 0; start < len(ids); start += len(page) {
		page = page[:min(len(page), len(ids)-start)]
		clear(page)
		s.mutex.Lock()
		now := s.clock.getTime()
		for offset := range page {
			if _, found := s.findLocked(ids[start+offset], now); found != nil {
				page[offset] = *found
			}
		}
		s.mutex.Unlock()
		for offset := range page {
			if c.isCorrupt(&page[offset]) {
				onCorrupt(start + offset)
			}
		}
	}
}

// isCorrupt checks the file of a copy of an entry, and records any damage in the index.
func (c *fileChecker) isCorrupt(seen *entry) bool {
	end := int64(seen.offset) + seen.getStoredSize()
	switch {
	case seen.kind == notStored || seen.condition == corrupt:
		return seen.condition == corrupt
	case seen.kind == inSegment && c.segmentSizes[seen.number] >= end: // a smaller size may be out of date
		return false
	case !c.deadline.IsZero() && time.Now().After(c.deadline):
		c.store.requestFileScan()
		return false
	}
	info, err := c.store.directory.Stat(c.store.directory.getDataPath(seen))
	if seen.kind == inSegment {
		c.segmentSizes[seen.number] = info.Size
	}
	if err == nil && info.Size < end {
		err = fmt.Errorf("%w: its file has %d bytes, expected %d", depoterr.ErrCorrupt, info.Size, end)
	} else if errors.Is(err, fs.ErrNotExist) {
		if c.store.checkAttached() != nil {
			return false // nothing is known about the files of an unmounted disk
		}
		err = errFileMissing
	}
	return err != nil && c.store.recordReadError(seen, err) && errors.Is(err, depoterr.ErrCorrupt)
}

func (s *Store) requestFileScan() { wait.Notify(s.wakeFileScan) }

// runFileScans checks every file at the start, periodically, and after any damage is found.
// The damage reaches the managers through heartbeats, long before their next sweep.
func (s *Store) runFileScans(ctx context.Context) {
	var loggedDamage Damage
	for ctx.Err() == nil {
		startedAt := time.Now()
		if err := s.ensureMetadata(); err != nil {
			s.config.Logger.Error("cannot use the data directory", "error", err)
		} else {
			s.scanFiles(ctx)
		}
		if damage := s.GetUsage().Damage; damage != loggedDamage && damage.Count > 0 {
			s.config.Logger.Warn("allocations are missing, truncated, corrupt or unreadable", "recent_count", damage.Count)
			loggedDamage = damage
		}
		waitForWake(ctx, nil, max(minPassInterval, scanPauseFactor*time.Since(startedAt)))
		waitForWake(ctx, s.wakeFileScan, min(s.config.MaxLease/scansPerLease, maxScanInterval))
	}
}

func (s *Store) scanFiles(ctx context.Context) {
	checker := s.newFileChecker(time.Time{})
	var page []entry
	for cursor := uint32(0); ctx.Err() == nil; {
		page = page[:0]
		s.mutex.Lock()
		cursor = s.visitPageLocked(cursor, fileCheckPageSize, func(listed *entry) { page = append(page, *listed) })
		s.mutex.Unlock()
		for index := range page {
			checker.isCorrupt(&page[index])
		}
		if cursor == 0 {
			return
		}
	}
}
