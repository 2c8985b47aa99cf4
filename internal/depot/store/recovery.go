package store

import (
	"fmt"
	"os"
	"slices"

	"github.com/suvela/depotfs/internal/depot/journal"
)

// recoverState loads or initialises the directory. It runs before the store is shared.
func (s *Store) recoverState() (err error) {
	if s.directory, err = lockDirectory(s.config.Directory); err != nil {
		return err
	}
	if s.journal, err = journal.Open(s.config.Directory); err != nil {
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
	if !s.directory.isInitialised() {
		return s.directory.initialise()
	}
	return s.scanDataFiles()
}

func (s *Store) replayJournal() error {
	replay := replayer{index: newIndex(), slotLimit: maxAllocations, stamp: clockStamp{machine: s.readMachineTime()}}
	// Even a journal that is discarded is replayed, so that the next generation supersedes it.
	damagedCount, err := s.journal.Replay(replay.applyFrame)
	s.clock = startLeaseClock(replay.stamp.extrapolateTime(s.readMachineTime()))
	if !s.directory.isInitialised() {
		return nil
	} else if err != nil {
		return fmt.Errorf("replay journal: %w; empty the directory to start a new depot", err)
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
		if info, err := os.Stat(path); err == nil { // a missing segment shows as corruption when it is read
			segment.size = info.Size()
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
