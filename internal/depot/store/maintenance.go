package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// minPassInterval limits how often the index is scanned. It delays only the
	// return of space: an allocation is unreadable from the instant it expires.
	minPassInterval = 100 * time.Millisecond
	// retryInterval follows a background pass that failed.
	retryInterval = 10 * time.Second
	idsPerLogLine = 1000
)

// waitForWake waits until ctx ends, the timeout passes or wake, which may be nil, is notified.
func waitForWake(ctx context.Context, wake chan struct{}, timeout time.Duration) {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(timeout):
	}
}

// runMaintenance expires leases and deletes files. It does not poll while idle.
func (s *Store) runMaintenance(ctx context.Context) {
	for ctx.Err() == nil {
		nextExpiry := s.expireLeases()
		timeout := time.Duration(math.MaxInt64)
		if err := s.deleteGarbage(); err != nil {
			s.config.Logger.Error("cannot reclaim space", "error", err)
			timeout = retryInterval
		}
		wait.Notify(s.wakeCompaction)
		waitForWake(ctx, nil, minPassInterval)
		waitForWake(ctx, s.wakeMaintenance, min(timeout, time.Duration(nextExpiry-s.clock.getTime())))
	}
}

// expireLeases removes the allocations whose lease has ended, and returns when the next may end.
func (s *Store) expireLeases() leaseTime {
	s.expiries.mutex.Lock()
	defer s.expiries.mutex.Unlock()
	s.mutex.Lock()
	if now := s.clock.getTime(); s.nextExpiry <= now {
		var expired []slot
		s.nextExpiry = math.MaxInt64
		for position, value := range s.index.all() {
			if value.deadline <= now {
				expired = append(expired, position)
			} else {
				s.nextExpiry = min(s.nextExpiry, value.deadline)
			}
		}
		s.expireLocked(expired)
	}
	expiredIDs, nextExpiry := s.unloggedIDs, s.nextExpiry
	s.unloggedIDs = nil
	s.mutex.Unlock()

	for ids := range slices.Chunk(expiredIDs, idsPerLogLine) {
		s.config.Logger.Info("allocations expired", "allocations", ids)
	}
	if err := s.expiries.addLocked(expiredIDs); err != nil && len(expiredIDs) > 0 {
		s.config.Logger.Warn("cannot write the expiry log", "error", err)
	}
	return nextExpiry
}

// deleteGarbage deletes the files that the index has stopped referring to.
func (s *Store) deleteGarbage() error {
	s.mutex.Lock()
	numbers, segmentBytes := s.segments.removeEmpty()
	for _, number := range numbers {
		s.garbage = append(s.garbage, s.directory.getSegmentPath(number))
	}
	s.garbageBytes += segmentBytes
	paths, deletedBytes := s.garbage, s.garbageBytes
	s.garbage = nil
	s.mutex.Unlock()

	err := s.syncJournal()
	if err == nil {
		if paths = s.deleteFiles(paths); len(paths) > 0 {
			err = fmt.Errorf("%d unused files remain", len(paths))
		}
		err = cmp.Or(s.shrinkJournal(), err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.garbage = append(s.garbage, paths...); len(paths) == 0 {
		s.garbageBytes -= deletedBytes
	}
	return err
}

// deleteFiles returns the paths that it could not delete.
func (s *Store) deleteFiles(paths []string) (remaining []string) {
	var lastErr error
	for _, path := range paths {
		if err := s.directory.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			remaining, lastErr = append(remaining, path), err
		}
	}
	if lastErr != nil {
		s.config.Logger.Warn("cannot delete unused file", "file_count", len(remaining), "error", lastErr)
	}
	return remaining
}
