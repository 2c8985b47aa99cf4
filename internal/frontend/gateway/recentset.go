package gateway

import (
	"sync"
	"time"
)

// maxRecentKeys bounds each of the two generations of a recentSet.
const maxRecentKeys = 1 << 14

// recentSet holds each key for lifetime, or until at least maxRecentKeys later ones have been added. It is safe for concurrent use.
type recentSet[Key comparable] struct {
	lifetime time.Duration

	mutex             sync.Mutex
	current, previous map[Key]time.Time // the times of addition
}

func (s *recentSet[Key]) addKey(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) == maxRecentKeys {
		s.current, s.previous = map[Key]time.Time{}, s.current
	}
	s.current[key] = time.Now()
}

func (s *recentSet[Key]) hasKey(key Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.current[key]) < s.lifetime || time.Since(s.previous[key]) < s.lifetime
}

func (s *recentSet[Key]) removeKey(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.current, key)
	delete(s.previous, key)
}
