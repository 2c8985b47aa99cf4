package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog/pacing"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/rpc/validity"
)

// proposeInTurn appends an encoded command to the log once its flow's turn has come.
func (c *Catalog) proposeInTurn(ctx context.Context, command *pb.Command, encoded []byte) (consensus.Result, error) {
	flow := pacing.CommandFlow{User: pacing.GetQueueUser(command), IsBulk: pacing.IsBulkCommand(command, len(encoded))}
	cost := pacing.ComputeMinCost(len(encoded))
	if isBackground := command.GetBatchDivisor() > 0; flow.IsBulk || isBackground {
		var delay time.Duration
		delay, cost = c.store.pacer.ScheduleCommand(command, len(encoded), isBackground, time.Now())
		if err := wait.Sleep(ctx, delay); err != nil {
			return consensus.Result{}, err
		}
	}
	if command.GetAddReplicas() != nil { // a later leader may have reclaimed these copies
		ctx = consensus.WithoutForwarding(ctx)
	}
	return proposeWhileValid(ctx, func() (consensus.Result, error) {
		release, err := c.commands.Acquire(ctx, flow, int64(cost))
		if err != nil {
			return consensus.Result{}, err
		}
		defer release()
		return c.log.Propose(ctx, encoded)
	})
}

// proposeWhileValid repeats propose whenever the request's validity period has ended and its caller renews it.
// A caller that has been paused or cut off thus delays nobody else.
func proposeWhileValid(ctx context.Context, propose func() (consensus.Result, error)) (consensus.Result, error) {
	for {
		if err := validity.WaitUntilValid(ctx); err != nil {
			return consensus.Result{}, err
		}
		if result, err := propose(); !errors.Is(err, consensus.ErrExpired) {
			return result, err
		}
	}
}

// waitForReadBarrier waits for the turn of the authenticated peer of ctx, and then for a read barrier.
func (c *Catalog) waitForReadBarrier(ctx context.Context) error {
	peer := transport.GetPeer(ctx)
	if !peer.Role.IsNode() && isPaced(ctx) {
		c.store.pacer.RecordRead(peer.Name, time.Now())
	}
	release, err := c.reads.Acquire(ctx, peer.Name, 1)
	if err != nil {
		return err
	}
	defer release()
	return c.log.ReadBarrier(ctx)
}

type unpacedKey struct{}

// WithoutPacing returns a context whose commands are not background work, and whose reads slow none down.
// It is for repair, and for a user who only waits for background work.
func WithoutPacing(ctx context.Context) context.Context {
	return context.WithValue(ctx, unpacedKey{}, true)
}

func isPaced(ctx context.Context) bool { return ctx.Value(unpacedKey{}) == nil }

// ShrinkBatch returns how many items the next background command should list, instead of fullSize.
func (c *Catalog) ShrinkBatch(ctx context.Context, fullSize int) int {
	if !isPaced(ctx) {
		return fullSize
	}
	return max(1, fullSize/c.store.pacer.GetBatchDivisor("", time.Now()))
}

// ProposeInBatches commits items in order, in background commands of at most fullSize. After an error it returns those of the
// failed command and the later ones.
func ProposeInBatches[T any](ctx context.Context, c *Catalog, items []T, fullSize int, newCommand func([]T) *pb.Command) ([]T, error) {
	for len(items) > 0 {
		count := min(len(items), c.ShrinkBatch(ctx, fullSize))
		if _, err := c.Propose(ctx, newCommand(items[:count])); err != nil {
			return items, err
		}
		items = items[count:]
	}
	return nil, nil
}

// RunPacer measures the time of a read, until ctx ends. While there is background work, it also tells
// the leader of the users who read at this manager, since their requests reach no other.
func (c *Catalog) RunPacer(ctx context.Context) {
	for wait.Sleep(ctx, pacing.ReportInterval) == nil {
		start := time.Now()
		readers, smallBatchCount, hasWork := c.store.pacer.EndInterval(start)
		budget.AllowFullGarbage(smallBatchCount >= pacing.MinSteadyCommands)
		if (hasWork || c.IsLeader()) && c.log.ReadBarrier(ctx) == nil { // a follower may lead next
			c.store.pacer.RecordReadTime(time.Since(start))
		}
		if hasWork && len(readers) > 0 && !c.IsLeader() {
			command := &pb.Command{ActiveUsers: readers, Operation: &pb.Command_RecordReads{RecordReads: &pb.RecordReadsCommand{}}}
			_, _ = c.Propose(ctx, command) // a user who is still active is in the next one
		}
	}
}
