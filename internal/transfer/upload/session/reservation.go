package session

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// A reservation that grows asks for extra bytes, so that a stream does not ask for each extent.
	minExtraBytes = 1 << 20
	maxExtraBytes = 1 << 30

	baseRetryInterval = 100 * time.Millisecond
	maxRetryInterval  = time.Second
)

// reservation counts bytes since the session was opened, before replication.
type reservation struct {
	updateLock   *semaphore.Weighted // orders the requests that set the catalog's figure
	claimedBytes atomic.Int64        // by calls of Reserve
	grantedBytes atomic.Int64        // by the catalog
	placedBytes  atomic.Int64        // registered in the catalog, or abandoned
}

func (r *reservation) getRemainingBytes() int64 {
	return max(0, r.grantedBytes.Load()-r.placedBytes.Load())
}

// Reserve obtains admission for byteCount more bytes, waiting up to the timeout for space.
// The caller reserves all bytes before it adds them to a File.
func (s *Session) Reserve(ctx context.Context, byteCount int64) error {
	err := s.claimBytes(ctx, byteCount)
	if err == nil {
		s.isAdmitted.Store(true)
	} else {
		s.ReleaseReservation(byteCount)
	}
	return err
}

// ReleaseReservation takes back reserved bytes that will not be added to a File. Later calls of Reserve use them first.
func (s *Session) ReleaseReservation(byteCount int64) { s.reservation.claimedBytes.Add(-byteCount) }

func (s *Session) claimBytes(ctx context.Context, byteCount int64) error {
	r := &s.reservation
	claimedBytes := r.claimedBytes.Add(byteCount)
	if claimedBytes <= r.grantedBytes.Load() {
		return nil
	}
	if err := r.updateLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.updateLock.Release(1)
	if claimedBytes <= r.grantedBytes.Load() {
		return nil
	}
	extraBytes := min(max((claimedBytes-byteCount)/2, minExtraBytes), maxExtraBytes)
	return s.requestSpace(ctx, extraBytes, func(remainingBytes int64) error {
		err := s.updateUpload(ctx, remainingBytes)
		if isRefusal(err) {
			_ = s.updateUpload(ctx, r.getRemainingBytes()) // a refused update is no heartbeat
		}
		return err
	})
}

// requestSpace has sendRequest ask for all claimed bytes, with extraBytes more if those fit at once.
func (s *Session) requestSpace(ctx context.Context, extraBytes int64, sendRequest func(remainingBytes int64) error) error {
	if err := s.requestSpaceOnce(extraBytes, sendRequest); !isRefusal(err) {
		return err
	}
	return s.cluster.RetryWhileRefused(ctx, s.options.OnWait, func() error { return s.requestSpaceOnce(0, sendRequest) })
}

func (s *Session) requestSpaceOnce(extraBytes int64, sendRequest func(remainingBytes int64) error) error {
	r := &s.reservation
	totalBytes := r.claimedBytes.Load() + extraBytes
	err := sendRequest(max(0, totalBytes-r.placedBytes.Load()))
	if err == nil {
		r.grantedBytes.Store(totalBytes)
	}
	return err
}

// RetryWhileRefused repeats attempt until it is not refused or the timeout has passed.
// onWait, if set, receives the first refusal.
func (c Cluster) RetryWhileRefused(ctx context.Context, onWait func(error), attempt func() error) error {
	var stall stallClock
	for retryCount := 0; ; retryCount++ {
		err := attempt()
		stall.recordAttempt(2 * maxRetryInterval)
		switch {
		case !isRefusal(err):
			return err
		case stall.elapsed >= c.Timeout:
			return fmt.Errorf("upload refused after waiting %v: %w", c.Timeout, err)
		case retryCount == 0 && onWait != nil:
			onWait(err)
		}
		interval := wait.ComputeBackoff(baseRetryInterval, retryCount, maxRetryInterval)
		if err := wait.Sleep(ctx, min(interval, c.Timeout-stall.elapsed)); err != nil {
			return err
		}
	}
}

func isRefusal(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }

// stallClock measures how long a retry loop has gone without progress. It leaves out the time for which the
// process was suspended, or one attempt waited for the managers: that outage has a timeout of its own.
type stallClock struct {
	elapsed     time.Duration
	attemptedAt time.Time
}

// recordAttempt adds the time since the previous attempt, up to the limit that such a round normally takes.
func (c *stallClock) recordAttempt(limit time.Duration) {
	if !c.attemptedAt.IsZero() {
		c.elapsed += min(time.Since(c.attemptedAt), limit)
	}
	c.attemptedAt = time.Now()
}
