package depot

import (
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/depot/chunk"
)

const (
	// userShare is how many bytes user transfers move for each background byte when they compete.
	userShare = 4
	// maxYieldTime is the longest that background work waits per chunk, so it is
	// never starved. Users who moved no byte for this long count as idle.
	maxYieldTime      = 100 * time.Millisecond
	yieldPollInterval = 5 * time.Millisecond
	peakWindow        = 2 * time.Second
	maxUserCredit     = 16 * userShare * chunk.Size
)

// trafficShaper makes background work yield to user transfers, and limits the bandwidth of both. The zero value is ready to use.
type trafficShaper struct {
	inbound, outbound bandwidthLimit
	links             linkQueues
	startedAt         time.Time // aligns the progress reports of all transfers, which then share packets

	mutex         sync.Mutex
	userCount     int // user transfers in progress
	userCredit    int // user bytes that background work has not yet matched
	lastUserByte  time.Time
	peakUserCount int
	peakTime      time.Time
}

func (s *trafficShaper) addUserTransfers(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userCount >= s.getRecentUserCountLocked() {
		s.peakUserCount, s.peakTime = s.userCount, time.Now()
	}
	s.userCount += count
}

// getRecentUserCount returns a recent peak, since a sample would miss most short requests.
func (s *trafficShaper) getRecentUserCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getRecentUserCountLocked()
}

func (s *trafficShaper) getRecentUserCountLocked() int {
	if time.Since(s.peakTime) >= peakWindow {
		return s.userCount
	}
	return max(s.userCount, s.peakUserCount)
}

func (s *trafficShaper) recordUserBytes(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.userCredit, s.lastUserByte = min(s.userCredit+byteCount, maxUserCredit), time.Now()
}

// admitBackgroundChunk reports whether background work may move one more chunk now.
func (s *trafficShaper) admitBackgroundChunk() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userCredit >= userShare*chunk.Size {
		s.userCredit -= userShare * chunk.Size
		return true
	}
	return s.userCount == 0 || time.Since(s.lastUserByte) >= maxYieldTime
}
