package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/suvela/depotfs/internal/depot/journal"
)

// recoverState loads or initialises the directory. It runs before the store is shared.
func (s *Store) recoverState() (err error) {
	if err := s.directory.acquire(); err != nil {
		return err
	}
	info, err := s.directory.Stat(s.config.Directory)
	if err := cmp.Or(err, s.directory.loadManifest()); err != nil {
		return err
	}
	s.directoryID = info.ID
	if s.journal, err = journal.Open(s.directory, s.config.Directory); err != nil {
		return err
	}
	if err := s.replayJournal(); err != nil {
		return err
	}
	if err := s.journal.Resize(max(s.journal.GetSize(), computeJournalSize(minEntryLimit))); err != nil {
		return err
	}
	s.entryLimit = computeEntryLimit(s.journal.GetSize())
	// The replayed frames may only have been in the page cache, and the last may be torn.
	if err := s.writeJournal(true); err != nil {
		return err
	}
	if s.directory.isInitialised() {
		err = s.scanDataFiles()
	} else {
		err = s.directory.initialise()
	}
	return cmp.Or(err, s.recordMetadataIDs())
}

func (s *Store) replayJournal() error {
	replay := replayer{index: newIndex(), slotLimit: maxAllocations, stamp: clockStamp{machine: s.readMachineTime()}}
	// Even a journal that is discarded is replayed, so that the next generation replaces it.
	frameCount := 0
	damagedCount, err := s.journal.Replay(func(frame []byte) error {
		frameCount++
		return replay.applyFrame(frame)
	})
	s.clock = startLeaseClock(replay.stamp.extrapolateTime(s.readMachineTime()))
	switch hasSnapshot := !errors.Is(err, journal.ErrNoSnapshot); {
	case err != nil && hasSnapshot:
		return fmt.Errorf("replay journal: %w", err)
	case !s.directory.isInitialised():
		return nil
	case !hasSnapshot:
		return fmt.Errorf("replay journal: %w; empty the directory to start a new depot", err)
	case frameCount == 0: // every snapshot has a frame, and an empty index would delete all data files
		return errors.New("replay journal: neither journal file has an intact frame of the latest generation; restore the files, or empty the directory to start a new depot")
	}
	if err := s.journal.CheckEnd(); err != nil {
		return fmt.Errorf("replay journal: %w; restore the newest %s and %s, or delete %s to give up the allocations and renewals of those frames",
			err, journal.FileNames[0], journal.FileNames[1], journal.EndFileName)
	}
	if damagedCount > 0 {
		s.config.Logger.Warn("skipped damaged journal frames", "count", damagedCount)
	}
	s.index = replay.index
	for _, value := range s.index.all() {
		s.addUsageLocked(value, 1)
	}
	return nil
}

// scanDataFiles measures the listed segments and deletes unlisted files.
func (s *Store) scanDataFiles() error {
	isListed := make(map[string]bool)
	for number, segment := range s.segments.byNumber {
		path := s.directory.getSegmentPath(number)
		isListed[path] = true
		if info, err := s.directory.Stat(path); err == nil { // the file scan reports a missing segment
			segment.size = info.Size
		}
	}
	for _, value := range s.index.all() {
		if value.kind == inOwnFile {
			isListed[s.directory.getDataPath(value)] = true
			s.lastFileNumber = max(s.lastFileNumber, value.number)
		}
	}
	paths, err := s.directory.listDataFiles()
	// These are deleted before any write, because their numbers will be used again.
	s.deleteFiles(slices.DeleteFunc(paths, func(path string) bool { return isListed[path] }))
	return err
}
