package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// maxTickIntervals is the most tick intervals that one tick adds. It keeps the
// time during which the leader was paused or had no quorum from counting
// against uploads whose heartbeats could not be committed either.
const maxTickIntervals = 3

// GetTickInterval returns the resolution of catalog time.
func (s Settings) GetTickInterval() time.Duration { return min(time.Second, s.MinLease/10) }

// GetUnlistedLease returns the lease that managers ask for on an allocation that the catalog does not list yet.
func (s Settings) GetUnlistedLease() time.Duration { return 2 * s.MinLease }

// RunClock advances the catalog time while this manager leads, until ctx ends.
//
// Each tick proposes an absolute time: one that was committed, plus the time
// that has passed since. Duplicate ticks and racing leaders therefore cannot
// make the clock run fast.
func (c *Catalog) RunClock(ctx context.Context) {
	for {
		view := c.OpenLocalView()
		base, interval, start := view.Time(), view.Settings().GetTickInterval(), time.Now()
		view.Close()
		if !c.proposeTicks(ctx, base, start, interval) {
			return
		}
	}
}

// proposeTicks ticks until a tick cannot be committed, and returns false if ctx has ended.
func (c *Catalog) proposeTicks(ctx context.Context, current Time, previous time.Time, interval time.Duration) bool {
	for {
		if wait.Sleep(ctx, interval) != nil {
			return false
		}
		now := time.Now()
		step := min(now.Sub(previous), maxTickIntervals*interval)
		if c.store.CheckDigestConfirmed() != nil {
			step = time.Nanosecond // heartbeats are refused, but only a tick that advances records a digest to compare
		}
		view := c.OpenLocalView() // it is ahead if this manager has just caught up
		current, previous = max(current.Add(step), view.Time()), now
		view.Close()
		if !c.IsLeader() {
			return true
		}
		tick := &pb.AdvanceTimeCommand{Time: int64(current)}
		if _, err := c.Propose(ctx, &pb.Command{Operation: &pb.Command_AdvanceTime{AdvanceTime: tick}}); err != nil {
			return true
		}
	}
}

func (t *transaction) advanceTime(command *pb.AdvanceTimeCommand) error {
	previous := t.time
	t.time = max(t.time, Time(command.GetTime()))
	t.expireResults(previous)
	if err := cmp.Or(t.backfillGuards(), t.backfillGroups(), t.deleteExpiredRows(), t.expireTokens(previous), t.expireUploads()); !errors.Is(err, errBatchFull) {
		return err
	}
	return nil
}
