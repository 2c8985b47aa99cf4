package consensus

import (
	"maps"

	"go.etcd.io/raft/v3"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// readExpiryTicks outlasts maxResendDelay, so an expired batch has no waiter that is not also in a later one.
const readExpiryTicks = int(2 * maxResendDelay / tickInterval)

// readBatcher shares one read index request among the waiters that arrived
// before it was sent. Batches overlap, so no read waits for an earlier round trip.
type readBatcher struct {
	waiters  []chan<- *pb.RaftPosition
	inFlight map[string]readBatch // by request context
}

type readBatch struct {
	waiters  []chan<- *pb.RaftPosition
	sentTick int
}

func (b *readBatcher) addWaiter(waiter chan<- *pb.RaftPosition) {
	b.waiters = append(b.waiters, waiter)
}

func (b *readBatcher) sendBatch(node *raft.RawNode, id requestID, tick int) {
	b.inFlight[string(id[:])] = readBatch{waiters: b.waiters, sentTick: tick}
	b.waiters = nil
	node.ReadIndex(id[:])
}

func (b *readBatcher) completeBatch(state raft.ReadState, term uint64) {
	position := &pb.RaftPosition{Term: term, Index: state.Index}
	for _, waiter := range b.inFlight[string(state.RequestCtx)].waiters {
		select {
		case waiter <- position:
		default: // already answered through another batch
		}
	}
	delete(b.inFlight, string(state.RequestCtx))
}

func (b *readBatcher) expireBatches(tick int) {
	maps.DeleteFunc(b.inFlight, func(_ string, batch readBatch) bool { return tick-batch.sentTick > readExpiryTicks })
}
