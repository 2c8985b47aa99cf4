package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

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
func (c *Catalog) proposeTicks(ctx context.Context, current core.Time, previous time.Time, interval time.Duration) bool {
	for {
		if wait.Sleep(ctx, interval) != nil {
			return false
		}
		now := time.Now()
		step := min(now.Sub(previous), core.MaxTickIntervals*interval)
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
	previous := t.Time()
	t.SetTime(core.Time(command.GetTime()))
	t.ExpireResults(previous)
	if err := cmp.Or(t.BackfillGuards(), t.BackfillGroups(), t.DeleteExpiredRows(), t.ExpireTokens(previous), t.ExpireUploads()); !errors.Is(err, core.ErrBatchFull) {
		return err
	}
	return nil
}
