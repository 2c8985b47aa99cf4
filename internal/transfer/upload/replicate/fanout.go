package replicate

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// While few bytes are in flight, round trips are the whole cost of a transfer, and a chain pays them
// once per hop. Fan-out multiplies the bytes on the uplink instead. See journal/replication-topology.md.
const (
	// maxFanOutBytes, the limit for a lone transfer of any upload, is about one initial congestion window.
	maxFanOutBytes = 16 << 10
	// With Config.IsLatencyBound, the client's requests share a budget, which falls with the stream limit on a full link.
	maxFanOutBudget       = 256 << 10
	fanOutBudgetPerStream = 32 << 10
)

// shouldFanOut reports whether a new transfer of byteCount bytes should use storeInParallel. It requires s.mutex.
func (s *Scheduler) shouldFanOut(byteCount int64) bool {
	if !s.config.IsLatencyBound {
		return byteCount <= maxFanOutBytes && len(s.transfers) == 0
	}
	budget := min(maxFanOutBudget, fanOutBudgetPerStream*s.flow.GetLimit())
	return byteCount <= int64(budget/(1+s.flow.CountStreams()))
}

// storeInParallel has the effect of client.Store, but sends to each depot of the chain directly.
func storeInParallel(ctx context.Context, client DepotClient, request depotclient.StoreRequest) []depotclient.StoreResult {
	results, bodies := make([]depotclient.StoreResult, len(request.Items)), make([][]byte, len(request.Items))
	for index, item := range request.Items {
		bodies[index] = make([]byte, item.Length)
		_, _ = io.ReadFull(item.Body, bodies[index]) // a bodyReader records its own error
		results[index] = depotclient.StoreResult{Digest: exnode.ComputeDigest(bodies[index]), Hops: make([]depotclient.HopResult, len(request.Chain))}
	}
	var group sync.WaitGroup
	for hop := range request.Chain {
		direct := request
		direct.Chain, direct.Items = request.Chain[hop:hop+1], slices.Clone(request.Items)
		direct.OnProgress = func(progress depotclient.HopProgress) {
			progress.Hop = hop
			request.OnProgress(progress)
		}
		for index := range direct.Items {
			item := &direct.Items[index]
			item.Keys, item.Body = item.Keys[hop:hop+1], bytes.NewReader(bodies[index])
		}
		group.Go(func() {
			directResults, _ := client.Store(ctx, direct)
			for index, result := range directResults {
				results[index].Hops[hop] = result.Hops[0]
			}
		})
	}
	group.Wait()
	return results
}
