package download

import (
	"math"
	"time"

	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// The size of an output is only an upper bound of the space that it needs: it counts excluded files, holes and
// files that the copy has already. So one that exceeds the free space gets a trial, which is a delivery by itself.
const (
	// trialPauseFactor times the duration of a failed trial passes before the next, so that trials take little of the others' time.
	trialPauseFactor = 9
	// maxTrialInterval ends the wait for more free space, because the output or the incomplete copies of others may have changed.
	maxTrialInterval = time.Hour
)

type diskSpaceFunc func(directory string) (freeBytes, totalBytes int64, err error)

// shortage is an amount of free space that did not suffice for an output.
type shortage struct {
	freeBytes int64
	foundAt   time.Time
}

// getFreeBytes takes unknown space to be unlimited.
func (f *outputFollower) getFreeBytes() int64 {
	if freeBytes, _, err := f.getDiskSpace(f.directory); err == nil {
		return freeBytes
	}
	return math.MaxInt64
}

// mayTry allows a further trial of an output once the free space has grown by an eighth.
func (s *spaceState) mayTry(output string, freeBytes int64) bool {
	last := s.shortages[output]
	return !time.Now().Before(s.nextTrialAt) && (freeBytes-last.freeBytes > last.freeBytes/8 || time.Since(last.foundAt) > maxTrialInterval)
}

// recordTrial takes the result of a delivery that ran by itself, and began with freeBytes.
func (f *outputFollower) recordTrial(delivery changefeed.Delivery, err error, startedAt time.Time, freeBytes int64) {
	if !affectsEveryFile(err) {
		delete(f.shortages, delivery.Path)
		return
	}
	f.shortages[delivery.Path] = shortage{freeBytes: min(freeBytes, f.getFreeBytes()), foundAt: time.Now()}
	f.nextTrialAt = time.Now().Add(trialPauseFactor * time.Since(startedAt))
}
