package transport

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// budget divides a resource among callers, none of whom may hold more than callerLimit.
type budget struct {
	total       *semaphore.Weighted
	callerLimit int64

	mutex  sync.Mutex
	shares map[string]*budgetShare
}

type budgetShare struct {
	*semaphore.Weighted
	userCount int64 // calls that hold or await a part of it
}

func newBudget(limit, callerLimit int64) *budget {
	return &budget{total: semaphore.NewWeighted(limit), callerLimit: callerLimit, shares: map[string]*budgetShare{}}
}

// acquireAmount waits for amount, or for the caller's whole share if that is less. It returns
// nil if ctx ends first, or if as many of the caller's requests are waiting as its share has units.
func (b *budget) acquireAmount(ctx context.Context, caller string, amount int64) (release func()) {
	amount = min(amount, b.callerLimit)
	share, userCount := b.changeUserCount(caller, 1)
	if userCount <= 2*b.callerLimit && share.Acquire(ctx, amount) == nil {
		if b.total.Acquire(ctx, amount) == nil {
			return func() {
				b.total.Release(amount)
				share.Release(amount)
				b.changeUserCount(caller, -1)
			}
		}
		share.Release(amount)
	}
	b.changeUserCount(caller, -1)
	return nil
}

func (b *budget) changeUserCount(caller string, change int64) (*budgetShare, int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.shares[caller]
	if share == nil {
		share = &budgetShare{Weighted: semaphore.NewWeighted(b.callerLimit)}
		b.shares[caller] = share
	}
	share.userCount += change
	if share.userCount == 0 {
		delete(b.shares, caller)
	}
	return share, share.userCount
}
