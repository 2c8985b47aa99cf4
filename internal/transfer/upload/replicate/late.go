package replicate

import (
	"errors"
	"time"

	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// An allocation is written whole, so a late transfer is repeated from its first byte on another chain.
const (
	// Repeats add at most initialRepeatBytes and 1/repeatDivisor to the bytes that an upload sends.
	initialRepeatBytes = 1 << 20
	repeatDivisor      = 128
	// A transfer with this lateness is repeated whatever it costs.
	maxLateness = 4
	// failedLinkAvoidance applies to a depot that answers this client, but fails with other nodes. It doubles
	// if that recurs. The first period is short, because the only alternative may be a slow site.
	failedLinkAvoidance = 4 * time.Second
)

var errTooSlow = errors.New("transfer was much slower than the others")

// cancelLateTransfers ends the transfers that are worth repeating elsewhere. It requires s.mutex.
func (s *Scheduler) cancelLateTransfers() {
	for t := range s.transfers {
		if !t.isReplaceable {
			continue
		}
		// Each retry must be twice as late, so slow depots are waited for in the end.
		delay := t.stream.AssessDelay(false)
		lateness := delay.Lateness / float64(uint64(1)<<min(t.failureCount, 32))
		// A copy reports no progress per hop, so only its stall timeout can name a silent depot.
		if t.route.method == methodCopy && delay.IsSilent || lateness < 1 || lateness < maxLateness && t.byteCount > s.repeatBudget {
			continue
		}
		hops := t.getProgress()
		hop := findBottleneck(hops, t.byteCount)
		depot := t.chain.depots[hop].Depot
		s.health.RecordLate(depot.ID)
		if t.route.method == methodCopy {
			s.health.RecordLate(t.route.source.ID) // either end may be the cause
		} else if hops[hop].ReceivedBytes == 0 {
			s.probeSite(depot.Site)
		}
		s.repeatBudget, t.isReplaceable = max(0, s.repeatBudget-t.byteCount), false
		t.cancel(errTooSlow)
	}
}

// findBottleneck returns the first hop that still lacks bytes and is not waiting for the next hop.
// If all have their bytes, it returns the first that waits for its disk.
func findBottleneck(hops []depotclient.HopProgress, totalBytes int64) int {
	for hop, progress := range hops {
		if progress.ReceivedBytes < totalBytes && progress.Activity != depotclient.ActivityForwarding {
			return hop
		}
	}
	for hop, progress := range hops {
		if progress.Activity == depotclient.ActivityDisk {
			return hop
		}
	}
	return len(hops) - 1
}
