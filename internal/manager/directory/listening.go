package directory

import (
	"context"
	"math"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
)

// Silence is evidence against a depot only while this manager is listening. Heartbeats measure that
// in two ways. Their delay lengthens every timeout. And when those of many sites are overdue at
// once, the likely cause is this manager's own cores or link, so the clock of the timeouts slows down.
const (
	// Timeouts allow delayFactor times the recent peak delay, up to maxDelayAllowance.
	delayFactor       = 4
	maxDelayAllowance = 20 * time.Second
	delayHalfLife     = 5 * time.Second
	// overdueDelay is the delay after which a heartbeat counts as overdue.
	overdueDelay = 500 * time.Millisecond
	// minListeningShare lets a manager that hears nobody mark the depots offline in the end.
	minListeningShare = 1.0 / 16
)

// recordDelay takes the time from the reply to one heartbeat until the arrival of the next.
func (d *Directory) recordDelay(delay time.Duration) {
	d.delayAllowance = min(max(d.delayAllowance, delayFactor*delay), maxDelayAllowance)
}

// advanceClock accounts for one silenceTick.
func (d *Directory) advanceClock() {
	now := time.Now()
	listened := time.Duration(float64(silenceTick) * d.measureListeningShare(now))
	d.listeningTime += listened
	d.excusedTime, d.tickedAt = d.excusedTime+now.Sub(d.tickedAt)-listened, now
	d.delayAllowance = time.Duration(float64(d.delayAllowance) * math.Exp2(-listened.Seconds()/delayHalfLife.Seconds()))
}

// measureListeningShare returns the rate of the clock: the square of the sites' share of heartbeats
// that are on time. One site's worth of overdue ones is free, so the loss of a site is noticed at full speed.
func (d *Directory) measureListeningShare(now time.Time) float64 {
	depotCounts, overdueCounts := map[exnode.Site]float64{}, map[exnode.Site]float64{}
	for _, record := range d.records {
		if record.Online && !record.isRelayed {
			depotCounts[record.Site]++
			if now.Sub(record.repliedAt) > overdueDelay {
				overdueCounts[record.Site]++
			}
		}
	}
	overdueSites := 0.0
	for site, count := range overdueCounts {
		overdueSites += count / depotCounts[site]
	}
	share := 1 - max(0, overdueSites-1)/float64(max(1, len(depotCounts)))
	return max(minListeningShare, share*share)
}

// WithTimeout returns a context for a request to a depot. It ends once this manager has listened for
// timeout, or for the measured allowance if that is longer. Its cause is then context.DeadlineExceeded.
func (d *Directory) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	startedAt := time.Now()
	_, excusedAtStart := d.getAllowances()
	timer := wait.AfterRunning(timeout, func() {
		for ctx.Err() == nil {
			delayAllowance, excusedTime := d.getAllowances()
			remaining := max(timeout, delayAllowance) + excusedTime - excusedAtStart - time.Since(startedAt)
			if remaining <= 0 {
				cancel(context.DeadlineExceeded)
			}
			_ = wait.Sleep(ctx, min(remaining, silenceTick)) // the loop checks ctx
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (d *Directory) getAllowances() (delayAllowance, excusedTime time.Duration) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.delayAllowance, d.excusedTime
}
