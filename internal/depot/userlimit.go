package depot

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// rateInterval is the time over which the rates are measured. The first interval of a measurement
	// is discarded, because it includes what the sockets buffered under the previous limit.
	rateInterval = 2 * time.Second
	// linkRateLifetime is how long users stay limited before the link's rate is measured again. Each measurement
	// empties their socket buffers, which may hold ten seconds of a slow link, and which they refill despite the limit.
	linkRateLifetime = 5 * time.Minute
	// Users get maxUserFraction of the link less what urgent copies take, and at least minUserFraction and minUserRate.
	// So a copy that is slow for another reason leaves them a quarter of their rate, and one that the link limits takes most of it.
	maxUserFraction, minUserFraction = 0.25, 0.125
	minUserRate                      = 256 << 10
)

// userLimit paces the users' transfers in one direction of a depot's link while an urgent copy runs in that direction.
// TCP alone would give the copy one share among all their streams. The zero value is ready to use.
type userLimit struct {
	mutex                  sync.Mutex
	urgentCount            int
	intervalStart          time.Time
	userBytes, urgentBytes int // since intervalStart
	isWarm                 bool
	linkRate               float64 // of both together without a limit; zero while it is being measured
	measuredAt             time.Time
	limit                  bandwidthLimit
}

// beginUrgentCopy returns the function that ends the copy.
func (u *userLimit) beginUrgentCopy() (end func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.urgentCount++; u.urgentCount == 1 {
		u.intervalStart, u.userBytes, u.urgentBytes, u.isWarm = time.Now(), 0, 0, false
	}
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.urgentCount--
	}
}

// recordBytes returns the limit that the byteCount bytes must pass.
func (u *userLimit) recordBytes(byteCount int, isUrgent bool) bandwidthLimit {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.urgentCount == 0 {
		return bandwidthLimit{}
	}
	u.updateLimitLocked(time.Now())
	if isUrgent {
		u.urgentBytes += byteCount
		return bandwidthLimit{}
	}
	u.userBytes += byteCount
	return u.limit
}

func (u *userLimit) updateLimitLocked(now time.Time) {
	if u.linkRate > 0 && now.Sub(u.measuredAt) >= linkRateLifetime {
		u.limit.limiter.SetLimit(rate.Inf) // for the transfers that are waiting
		u.linkRate, u.limit, u.isWarm = 0, bandwidthLimit{}, false
		u.intervalStart, u.userBytes, u.urgentBytes = now, 0, 0
	}
	elapsed := now.Sub(u.intervalStart)
	if elapsed < rateInterval {
		return
	}
	userRate, urgentRate := float64(u.userBytes)/elapsed.Seconds(), float64(u.urgentBytes)/elapsed.Seconds()
	if u.linkRate == 0 && u.isWarm && userRate > max(minUserRate, minUserFraction*(userRate+urgentRate)) {
		u.linkRate, u.measuredAt = userRate+urgentRate, now
		u.limit = newBandwidthLimit(int64(minUserFraction * u.linkRate))
	}
	if u.linkRate > 0 {
		u.limit.limiter.SetLimit(rate.Limit(max(maxUserFraction*u.linkRate-urgentRate, minUserFraction*u.linkRate, minUserRate)))
	}
	// An interval in which users were idle does not precede a measurement, which would then miss their start.
	u.intervalStart, u.userBytes, u.urgentBytes, u.isWarm = now, 0, 0, userRate > minUserRate
}

// waitForBytes records byteCount bytes, and blocks while a user's transfer must yield. It calls onWait first if so.
func (u *userLimit) waitForBytes(ctx context.Context, byteCount int, isUrgent bool, onWait func()) error {
	return u.recordBytes(byteCount, isUrgent).waitForBytes(ctx, byteCount, onWait)
}
