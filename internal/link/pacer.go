package link

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/exnode"
)

// pacerCredit is how far a flow may catch up on unused time, and the longest that a unit takes at the
// rate limit. It exceeds the period at which callers ask again.
const pacerCredit = 150 * time.Millisecond

// pacer enforces a rate limit by spacing out the starts of streams. Each then runs at full speed,
// so a limited stream never looks late or stalled.
type pacer struct{ limiter *rate.Limiter }

// newPacer takes bytes per second, or zero for no limit.
func newPacer(maxRate int64) pacer {
	if maxRate <= 0 {
		return pacer{}
	}
	limiter := rate.NewLimiter(rate.Limit(maxRate), max(int(float64(maxRate)*pacerCredit.Seconds()), exnode.BlockSize))
	limiter.ReserveN(time.Now(), limiter.Burst()) // a new flow has no unused time
	return pacer{limiter}
}

func (p pacer) limitUnit(unitBytes int64) int64 {
	if p.limiter == nil {
		return unitBytes
	}
	return min(unitBytes, int64(p.limiter.Burst()))
}

// IsPaced reports whether the rate limit forbids another stream now. The caller should ask again within 100 ms.
func (p pacer) IsPaced() bool { return p.limiter != nil && p.limiter.Tokens() < 0 }

// Charge counts bytes that this process is about to move against the rate limit.
func (p pacer) Charge(byteCount int64) {
	for ; p.limiter != nil && byteCount > 0; byteCount -= p.limitUnit(byteCount) {
		p.limiter.ReserveN(time.Now(), int(p.limitUnit(byteCount)))
	}
}
