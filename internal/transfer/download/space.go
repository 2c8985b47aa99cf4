package download

import (
	"context"
	"fmt"
	"maps"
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
