package download

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/transfer/changefeed"
)

// maxRefusalDuration bounds how long one failed write postpones other outputs.
const maxRefusalDuration = 30 * time.Second

// spaceState is what a subscription knows about the room in its directory.
type spaceState struct {
	// isDiskFull makes the follower complete one output at a time until it has caught up. Incomplete outputs
	// could otherwise fill the disk for good, although each would fit once the user has deleted the previous one.
	isDiskFull atomic.Bool
	finishedAt atomic.Pointer[time.Time] // of the last delivery that lacked space or ran by itself
	// oversized has the outputs that did not fit at their last check.
	oversized map[string]bool
	// isCleanedUp means that no output has had the occasion to leave an incomplete copy since all were deleted.
	isCleanedUp bool
	// shortages has the outputs that ran out of space while no other was running. See mayTry.
	shortages   map[string]shortage
	nextTrialAt time.Time

	// The free space does not show a quota. So after an output of refusedBytes has failed
	// with refusalErr while no other was running, none that large starts before refusedUntil.
	refusedBytes int64
	refusedUntil time.Time
	refusalErr   error
	refusalCount int // since such an output last succeeded
}

// resumeConcurrency ends isDiskFull once every postponed output has had time to start.
func (s *spaceState) resumeConcurrency(pollStartedAt time.Time) {
	if s.isDiskFull.Load() && pollStartedAt.Sub(*s.finishedAt.Load()) > changefeed.MaxPollWait {
		s.isDiskFull.Store(false)
	}
}

// deliverAlone returns once the delivery has been finished.
func (f *outputFollower) deliverAlone(ctx context.Context, delivery changefeed.Delivery) {
	f.discardPrefetches(func(string, time.Time) bool { return true })
	f.jobs.Wait()
	if !f.isCleanedUp {
		f.removeIncomplete(slices.Collect(maps.Keys(f.dirty.cleanupTimes)), []string{delivery.Path})
		f.isCleanedUp = true
	}
	result := deliveryResult{err: changefeed.ErrPostponed}
	if f.checkSpace(ctx, delivery) {
		startedAt, freeBytes := time.Now(), f.getFreeBytes()
		f.startOutput(ctx, delivery, func(finished deliveryResult) { result = finished })
		f.jobs.Wait()
		f.recordResult(delivery, result.err)
		f.recordTrial(delivery, result.err, startedAt, freeBytes)
		f.isCleanedUp = result.err == nil
	}
	f.finishDelivery(ctx, delivery, result)
}

// recordResult takes the result of a delivery that ran by itself.
func (s *spaceState) recordResult(delivery changefeed.Delivery, err error) {
	s.finishedAt.Store(new(time.Now()))
	if affectsEveryFile(err) {
		s.oversized[delivery.Path] = true
		s.refusedBytes, s.refusalErr = getOutputSize(delivery), err
		s.refusedUntil = time.Now().Add(wait.ComputeBackoff(time.Second, s.refusalCount, maxRefusalDuration))
		s.refusalCount++
	} else if getOutputSize(delivery) >= s.refusedBytes {
		s.refusalCount = 0
	}
}

func getOutputSize(delivery changefeed.Delivery) int64 {
	return max(delivery.Size, delivery.Tree.Bytes)
}

// checkSpace reports whether an output may fit without its incomplete copy. One that does not would keep the disk full for the others.
func (f *outputFollower) checkSpace(ctx context.Context, delivery changefeed.Delivery) bool {
	err := f.findSpaceError(delivery)
	if err != nil && !f.oversized[delivery.Path] {
		f.DiscardUnit(delivery.Path)
		err = f.findSpaceError(delivery)
	}
	if err == nil || f.compareWithRecord(ctx, delivery).isRepeated {
		delete(f.oversized, delivery.Path)
		return true
	}
	if !f.oversized[delivery.Path] {
		f.reportDelay(delivery, err)
	}
	f.oversized[delivery.Path] = true
	return false
}

func (f *outputFollower) findSpaceError(delivery changefeed.Delivery) error {
	requiredBytes := getOutputSize(delivery)
	if freeBytes := f.getFreeBytes(); freeBytes < requiredBytes && !f.mayTry(delivery.Path, freeBytes) {
		return fmt.Errorf("%w: it has %d bytes, and %d are free", syscall.ENOSPC, requiredBytes, freeBytes)
	} else if requiredBytes >= f.refusedBytes && time.Now().Before(f.refusedUntil) {
		return fmt.Errorf("it has %d bytes, and an output of %d has failed: %w", requiredBytes, f.refusedBytes, f.refusalErr)
	}
	return nil
}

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
