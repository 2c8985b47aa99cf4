package session

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// A reservation that grows asks for extra bytes, so that a stream does not ask for each extent.
	minExtraBytes = 1 << 20
	maxExtraBytes = 1 << 30
	// The extra bytes are given back after this many heartbeats without a new claim.
	idleHeartbeatCount = 2
)

// reservation counts bytes since the session was opened, before replication.
type reservation struct {
	updateLock   *semaphore.Weighted // orders the requests that set the catalog's figure
	claimedBytes atomic.Int64        // by calls of Reserve
	grantedBytes atomic.Int64        // by the catalog
	placedBytes  atomic.Int64        // registered in the catalog, or abandoned
	// hasReportedUnclaimed belongs to the holder of updateLock.
	hasReportedUnclaimed bool
}

func (r *reservation) getRemainingBytes() int64 {
	return max(0, r.grantedBytes.Load()-r.placedBytes.Load())
}

// getNeededBytes returns the claimed bytes, or the size that the session's only writer has announced if that is more.
func (s *Session) getNeededBytes() int64 {
	if s.options.IsShared {
		return s.reservation.claimedBytes.Load()
	}
	return max(s.reservation.claimedBytes.Load(), s.options.ExpectedBytes)
}

// dropExtraBytes lowers the reservation to the needed bytes from the next request on. The caller must hold updateLock.
func (s *Session) dropExtraBytes() {
	r := &s.reservation
	grantedBytes := r.grantedBytes.Load()
	r.grantedBytes.Store(min(grantedBytes, s.getNeededBytes()))
	if r.claimedBytes.Load() > r.grantedBytes.Load() { // a concurrent Reserve may have relied on the earlier figure
		r.grantedBytes.Store(grantedBytes)
	}
}

// Reserve obtains admission for byteCount more bytes, waiting up to the timeout for space.
// The caller reserves all bytes before it adds them to a File.
func (s *Session) Reserve(ctx context.Context, byteCount int64) error {
	return s.reserveBytes(ctx, byteCount, true)
}

// TryReserve is Reserve without the wait.
func (s *Session) TryReserve(ctx context.Context, byteCount int64) error {
	return s.reserveBytes(ctx, byteCount, false)
}

// ReleaseReservation takes back reserved bytes that will not be added to a File. Later calls of Reserve use them first.
func (s *Session) ReleaseReservation(byteCount int64) { s.reservation.claimedBytes.Add(-byteCount) }

func (s *Session) reserveBytes(ctx context.Context, byteCount int64, mayWait bool) (err error) {
	defer func() {
		if err == nil {
			s.isAdmitted.Store(true)
		} else {
			s.ReleaseReservation(byteCount)
		}
	}()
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
	if s.options.IsShared { // the bytes of earlier callers predict nothing
		extraBytes = min(extraBytes, s.options.ExpectedBytes)
	}
	return s.requestSpace(ctx, extraBytes, mayWait, func(totalBytes int64) error {
		err := s.updateUpload(ctx, totalBytes)
		if isRefusal(err) {
			_ = s.updateUpload(ctx, r.grantedBytes.Load()) // a refused update is no heartbeat
		}
		return err
	})
}

// requestSpace has sendRequest ask for all claimed bytes, with extraBytes more if those fit at once.
func (s *Session) requestSpace(ctx context.Context, extraBytes int64, mayWait bool, sendRequest func(totalBytes int64) error) error {
	if err := s.requestSpaceOnce(extraBytes, sendRequest); !isRefusal(err) {
		return err
	} else if !mayWait {
		return s.requestSpaceOnce(0, sendRequest)
	}
	return s.cluster.RetryWhileRefused(ctx, s.options.OnWait, func() error { return s.requestSpaceOnce(0, sendRequest) })
}

func (s *Session) requestSpaceOnce(extraBytes int64, sendRequest func(totalBytes int64) error) error {
	r := &s.reservation
	totalBytes := r.claimedBytes.Load() + extraBytes
	err := sendRequest(totalBytes)
	if err == nil {
		r.grantedBytes.Store(totalBytes)
	}
	return err
}
