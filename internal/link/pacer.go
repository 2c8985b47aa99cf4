package link

import (
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/units"
)

const (
	// pacerCredit is how far a flow may catch up on unused time. It exceeds the period at which callers ask again.
	pacerCredit = 150 * time.Millisecond
	// A unit takes at most 1/unitsPerSecond of a second at the rate limit, which keeps bursts short.
	unitsPerSecond = 8
	// minSpreadRate, in bytes per second, keeps a depot from taking a spread stream for an idle one.
	minSpreadRate = 32 << 10
)

// pacer enforces a rate limit by spacing out the starts of streams. Each then runs at full speed,
// so a limited stream never looks late or stalled.
type pacer struct {
	maxRate      int64 // bytes per second, or zero for no limit
	freeAt       time.Time
	chargedBytes int64
}

// countDueBytes returns the charged bytes without those whose time has not come yet.
func (p *pacer) countDueBytes(now time.Time) float64 {
	return float64(p.chargedBytes) - max(0, p.freeAt.Sub(now).Seconds())*float64(p.maxRate)
}

func (p *pacer) limitUnit(unitBytes int64) int64 {
	if p.maxRate <= 0 {
		return unitBytes
	}
	return min(unitBytes, units.RoundDownToPowerOfTwo(max(p.maxRate/unitsPerSecond, exnode.BlockSize)))
}

// IsPaced reports whether the rate limit forbids another stream now. The caller should ask again within 100 ms.
func (f *Flow) IsPaced() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Now().Before(f.pacer.freeAt)
}

// Charge counts bytes that this process is about to move against the rate limit.
func (f *Flow) Charge(byteCount int64) {
	if f.pacer.maxRate <= 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	f.pacer.chargedBytes += byteCount
	if f.pacer.freeAt.IsZero() {
		f.pacer.freeAt = now
	} else if now.Sub(f.pacer.freeAt) > pacerCredit {
		f.pacer.freeAt = now.Add(-pacerCredit)
	}
	f.pacer.freeAt = f.pacer.freeAt.Add(time.Duration(float64(byteCount) / float64(f.pacer.maxRate) * float64(time.Second)))
}

// GetSpreadTime returns the time over which a stream should spread byteCount bytes that cannot be divided into
// units, so that it is no burst. It is zero for a unit, and without a rate limit. Such a stream may look late.
func (f *Flow) GetSpreadTime(byteCount int64) time.Duration {
	if f.pacer.limitUnit(byteCount) == byteCount {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(max(f.pacer.maxRate, minSpreadRate)) * float64(time.Second))
}
