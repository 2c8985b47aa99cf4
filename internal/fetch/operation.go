package fetch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/suvela/depotfs/exnode"
)

// operation is the state that the jobs of one download share, so that together
// they wait for the timeout once instead of once per range.
type operation struct {
	startedAt time.Time
	// hasTimedOut means that a job waited for the whole timeout, and no byte has arrived since.
	hasTimedOut atomic.Bool
	// isWaiting means that a job has run out of replicas, and no byte has arrived since.
	isWaiting atomic.Bool
	// Until cutOffUntil, if it is set, every job fails at once.
	cutOffUntil atomic.Pointer[time.Time]

	mutex sync.Mutex
	// lastBlockTimes has the time of the last new block from each depot.
	lastBlockTimes map[exnode.Depot]time.Time
	probeStates    map[exnode.Depot]probeState
}

func (o *operation) checkCutOff(now time.Time) error {
	if until := o.cutOffUntil.Load(); until != nil && now.Before(*until) {
		return ErrCutOff
	}
	return nil
}

// recordBytes ends a wait.
func (o *operation) recordBytes(depot exnode.Depot, now time.Time) {
	o.hasTimedOut.Store(false)
	o.isWaiting.Store(false)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.lastBlockTimes == nil {
		o.lastBlockTimes = map[exnode.Depot]time.Time{}
	}
	o.lastBlockTimes[depot] = now
}

func (o *operation) hasReceivedBlockSince(depot exnode.Depot, since time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastBlockTimes[depot].After(since)
}

type waitHandlerKey struct{}

// WithWaitHandler returns a context under which Fetch calls onWait with the reason each time that
// an operation starts to wait for depots. onWait must not block.
func WithWaitHandler(ctx context.Context, onWait func(reason error)) context.Context {
	return context.WithValue(ctx, waitHandlerKey{}, onWait)
}

func (o *operation) reportWait(ctx context.Context, describe func() error) {
	if onWait, ok := ctx.Value(waitHandlerKey{}).(func(error)); ok && !o.isWaiting.Swap(true) {
		onWait(describe())
	}
}

type operationKey struct{}

// StartOperation returns a context for the calls to Fetch that make up one
// download. A depot that times out during it is skipped by the calls that soon
// follow. Any other call is an operation by itself.
func StartOperation(ctx context.Context) context.Context {
	return context.WithValue(ctx, operationKey{}, &operation{startedAt: time.Now()})
}

func getOperation(ctx context.Context) *operation {
	if shared, ok := ctx.Value(operationKey{}).(*operation); ok {
		return shared
	}
	return &operation{startedAt: time.Now()}
}
