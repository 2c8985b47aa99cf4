package store

import (
	"fmt"

	"github.com/suvela/depotfs/internal/depot/depoterr"
	"github.com/suvela/depotfs/internal/depot/journal"
)

// Each journal file holds a snapshot of entryLimit entries plus a quarter more
// for appends. It grows when allocations are added, never for a refresh or a free.
const (
	journalBaseSize      = 40 << 10
	journalBytesPerEntry = putRecordSize * 5 / 4
	minEntryLimit        = 256
)

func computeJournalSize(entryLimit int) int64 {
	return journalBaseSize + int64(entryLimit)*journalBytesPerEntry
}

func computeEntryLimit(journalSize int64) int {
	return int(min((journalSize-journalBaseSize)/journalBytesPerEntry, maxAllocations))
}

// chooseEntryLimit leaves headroom, so that the journal is resized rarely.
func chooseEntryLimit(entryCount int) int {
	return min(entryCount+entryCount/8+minEntryLimit, maxAllocations)
}

// ioMutex is a mutex that is held during I/O. Unlike sync.Mutex, it lets simulated time pass while a goroutine waits for it.
type ioMutex chan struct{}

func (m ioMutex) Lock()   { m <- struct{}{} }
func (m ioMutex) Unlock() { <-m }

// syncJournal makes every change so far durable. Concurrent callers share one write.
func (s *Store) syncJournal() error {
	s.mutex.Lock()
	requiredCount := s.recordCount
	s.mutex.Unlock()
	return s.syncRecords(requiredCount)
}

// syncRecords makes the first requiredCount records durable.
func (s *Store) syncRecords(requiredCount uint64) (err error) {
	if s.syncedCount.Load() < requiredCount {
		s.journalMutex.Lock()
		if s.syncedCount.Load() < requiredCount {
			err = s.writeJournal(false)
		}
		s.journalMutex.Unlock()
	}
	if err != nil {
		return err
	}
	return s.ensureMetadata()
}

// writeJournal appends the unwritten records, or writes a snapshot if it must.
// After a failure the journal accepts only a snapshot, which covers the records
// that were dropped. The caller holds journalMutex.
func (s *Store) writeJournal(forceSnapshot bool) (err error) {
	defer s.directory.watchWrite()()
	defer s.directory.queue.BeginExpress()()
	if s.journal.HasLostFrames() {
		s.config.Logger.Warn("another program has truncated or overwritten the journal; writing it again", "directory", s.directory.path)
		forceSnapshot = true
	}
	s.mutex.Lock()
	stamp := clockStamp{lease: s.clock.getTime(), machine: s.readMachineTime()}
	frame, recordCount := appendClockRecord(s.unwritten, stamp), s.recordCount
	s.unwritten = nil
	var snapshot [][]byte
	if forceSnapshot || !s.journal.CanAppend(len(frame)) {
		snapshot = encodeSnapshot(s.index, stamp)
	}
	s.mutex.Unlock()

	if snapshot != nil {
		err = s.journal.Rewrite(snapshot)
	} else {
		err = s.journal.Append(frame)
	}
	if err != nil {
		s.recordWriteResult(int64(len(frame)), err)
		return fmt.Errorf("write journal: %w", err)
	}
	s.syncedCount.Store(recordCount)
	return nil
}

// addEntries calls add, with mutex held, once the journal has room for entryCount
// more entries, and then makes the changes durable.
func (s *Store) addEntries(entryCount int, add func()) error {
	s.mutex.Lock()
	for len(s.index.slots)+entryCount > s.entryLimit {
		requiredCount := len(s.index.slots) + entryCount
		s.mutex.Unlock()
		if err := s.growJournal(requiredCount); err != nil {
			return err
		}
		s.mutex.Lock()
	}
	add()
	s.mutex.Unlock()
	return s.syncJournal()
}

func (s *Store) growJournal(entryCount int) error {
	if entryCount > maxAllocations {
		return fmt.Errorf("%w: the limit is %d allocations", depoterr.ErrNoSpace, maxAllocations)
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	size := max(s.journal.GetSize(), computeJournalSize(chooseEntryLimit(entryCount)))
	addedBytes := journal.FileCount * (size - s.journal.GetSize())
	if err := s.reserve.runWrite(addedBytes, func() error { return s.journal.Resize(size) }); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entryLimit = computeEntryLimit(s.journal.GetSize())
	return nil
}

// shrinkJournal returns the journal's disk space once most allocations are gone.
func (s *Store) shrinkJournal() error {
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	s.mutex.Lock()
	entryLimit := chooseEntryLimit(len(s.index.slots))
	isOversized := s.entryLimit > 4*entryLimit
	if isOversized {
		s.entryLimit = entryLimit
	}
	s.mutex.Unlock()
	if !isOversized {
		return nil
	}
	if err := s.writeJournal(true); err != nil {
		return err
	}
	return s.journal.Resize(computeJournalSize(entryLimit))
}
