package reconcile

import (
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// chargeTable holds the copies that a depot's last heartbeat may not include. Without
// it, every round until the next heartbeat would give away the same free space again.
type chargeTable map[exnode.DepotID][]*spaceCharge

type spaceCharge struct {
	byteCount  int64
	finishedAt time.Time // zero while the copy runs
}

func (t chargeTable) addCharge(depot exnode.DepotID, byteCount int64) *spaceCharge {
	charge := &spaceCharge{byteCount: byteCount}
	t[depot] = append(t[depot], charge)
	return charge
}

// sumUnreportedBytes drops the charges that ended before a depot's heartbeat at reportedAt, and sums the others.
func (t chargeTable) sumUnreportedBytes(depot exnode.DepotID, reportedAt time.Time) (byteCount int64) {
	charges := slices.DeleteFunc(t[depot], func(charge *spaceCharge) bool {
		return !charge.finishedAt.IsZero() && charge.finishedAt.Before(reportedAt)
	})
	t[depot] = charges
	if len(charges) == 0 {
		delete(t, depot)
	}
	for _, charge := range charges {
		byteCount += charge.byteCount
	}
	return byteCount
}
