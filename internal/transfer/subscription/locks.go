package subscription

import (
	"path"
	"slices"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
	"github.com/suvela/depotfs/internal/transfer/download/destination"
)

// This file keeps Process and the downloads from using one local name at the same time.

func (s *subscription) LockOutputs(localName string) (isInUse bool, unlock func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lockCounts[localName]++
	_, isWithin := destination.ReplaceDirectory(string(s.processedName), localName, localName)
	return s.processedName != "" && isWithin, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.lockCounts[localName]--; s.lockCounts[localName] == 0 {
			delete(s.lockCounts, localName)
		}
		wait.Notify(s.processingDue)
	}
}

// isUnlocked requires the mutex.
func (s *subscription) isUnlocked(name changefeed.Path) bool {
	for ancestor := string(name); s.lockCounts[ancestor] == 0; ancestor = path.Dir(ancestor) {
		if ancestor == destination.RootName {
			return true
		}
	}
	return false
}

// startProcessing returns the oldest unprocessed output that is not locked, or "".
func (s *subscription) startProcessing() changefeed.Path {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.unprocessed, s.isUnlocked); index >= 0 {
		s.processedName = s.unprocessed[index]
	}
	return s.processedName
}

func (s *subscription) finishProcessing(hasSucceeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch index := slices.Index(s.unprocessed, s.processedName); {
	case !hasSucceeded:
	case index == 0:
		s.unprocessed = s.unprocessed[1:]
	default: // saveProgress may be reading the array
		s.unprocessed = slices.Concat(s.unprocessed[:index], s.unprocessed[index+1:])
	}
	s.processedName = ""
	wait.Notify(s.saveDue)
}
