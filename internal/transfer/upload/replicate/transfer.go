package replicate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
)

// transfer is one store or copy request. Its methods do the I/O and leave the extents unchanged.
type transfer struct {
	route         route
	chain         *chain
	extents       []*Extent
	byteCount     int64
	fansOut       bool
	stallTimeout  time.Duration
	spreadTime    time.Duration // of a store that exceeds a unit of the rate limit
	failureCount  int           // the highest among its extents
	flow          *link.Flow
	stream        *link.Stream
	cancel        context.CancelCauseFunc
	isReplaceable bool // guarded by the scheduler's mutex

	progressMutex sync.Mutex
	progress      []depotclient.HopProgress
	progressedAt  time.Time
}

// outcome is what a transfer did for one extent.
type outcome struct {
	replicas  []Replica // one per hop, of which only those without an error in hops exist
	hops      []depotclient.HopResult
	digest    exnode.Digest
	readBytes int64
	dataErr   error // from the extent's Data
	sourceErr error // from the source depot of a copy
}

// countUplinkBytes returns what the client itself sends.
func (t *transfer) countUplinkBytes() int64 {
	switch {
	case t.route.method == methodCopy:
		return 0
	case t.fansOut:
		return t.byteCount * int64(len(t.chain.depots))
	default:
		return t.byteCount
	}
}

func (t *transfer) recordProgress(progress depotclient.HopProgress) {
	t.progressMutex.Lock()
	defer t.progressMutex.Unlock()
	if progress.ReceivedBytes > t.progress[progress.Hop].ReceivedBytes {
		t.progressedAt = time.Now()
	}
	t.progress[progress.Hop] = progress
	t.stream.Advance(progress.Hop, progress.ReceivedBytes)
	t.stream.RecordDepotWait(progress.Hop, progress.Activity == depotclient.ActivityThrottled, progress.Activity == depotclient.ActivityDisk)
}

func (t *transfer) getProgress() []depotclient.HopProgress {
	t.progressMutex.Lock()
	defer t.progressMutex.Unlock()
	return slices.Clone(t.progress)
}

// run returns one outcome per extent. Every attempt has new keys, so that a delayed request of an
// earlier attempt cannot affect its allocations.
func (t *transfer) run(ctx context.Context, client DepotClient, leases *leaseRefresher, epoch uint64) []outcome {
	outcomes := make([]outcome, len(t.extents))
	for index, extent := range t.extents {
		replicas := make([]Replica, len(t.chain.depots))
		for hop := range replicas {
			seed := exnode.NewKeySeed()
			replicas[hop] = Replica{Depot: &t.chain.depots[hop], Seed: seed, Key: seed.DeriveManageKey(epoch, extent.job.Path, extent.Offset)}
		}
		leases.startRefreshing(replicas)
		outcomes[index].replicas = replicas
	}
	if t.route.method == methodStore {
		t.storeExtents(ctx, client, epoch, outcomes)
	} else {
		t.copyExtents(ctx, client, epoch, outcomes)
	}
	return outcomes
}

func (t *transfer) storeExtents(ctx context.Context, client DepotClient, tag uint64, outcomes []outcome) {
	request := depotclient.StoreRequest{
		Chain: t.chain.listDepots(), Items: make([]depotclient.StoreItem, len(t.extents)),
		Lease: depotclient.LongestLease, Tag: tag, StallTimeout: t.stallTimeout, OnProgress: t.recordProgress,
	}
	bodies := newBodyReaders(t.extents, outcomes, t.flow)
	spread := spreader{ctx: ctx, startedAt: time.Now(), duration: t.spreadTime, totalBytes: t.byteCount}
	for index, extent := range t.extents {
		request.Items[index] = depotclient.StoreItem{Keys: outcomes[index].listWriteKeys(), Length: extent.Length, Body: spread.wrapBody(&bodies[index]), ExpectedDigest: extent.Digest}
	}
	var results []depotclient.StoreResult
	if t.fansOut {
		results = storeInParallel(ctx, client, request)
	} else {
		// The call's error is that of ctx or of a body, and the results are complete even then.
		results, _ = client.Store(ctx, request)
	}
	for index, result := range results {
		outcome, expected := &outcomes[index], t.extents[index].Digest
		outcome.hops, outcome.digest = result.Hops, result.Digest
		if expected != (exnode.Digest{}) && cmp.Or(result.Digest, expected) != expected {
			outcome.dataErr = cmp.Or(outcome.dataErr, ErrDataChanged)
		}
	}
}

func (t *transfer) copyExtents(ctx context.Context, client DepotClient, tag uint64, outcomes []outcome) {
	request := depotclient.CopyRequest{Source: t.route.source, Target: t.chain.depots[0].Depot, Lease: depotclient.LongestLease, Tag: tag}
	request.StallTimeout = t.stallTimeout
	request.OnProgress = func(processedBytes int64) {
		for hop := range t.chain.depots {
			t.recordProgress(depotclient.HopProgress{Hop: hop, ReceivedBytes: processedBytes})
		}
	}
	request.Next = t.chain.listDepots()[1:]
	for index, extent := range t.extents {
		keys := outcomes[index].listWriteKeys()
		request.Items = append(request.Items, depotclient.CopyItem{
			SourceKey: extent.Sources[t.findSource(extent)].ReadKey, TargetKey: keys[0], NextKeys: keys[1:], Digest: extent.Digest,
		})
	}
	results, err := client.Copy(ctx, request)
	if err != nil {
		results = slices.Repeat([]depotclient.CopyResult{{SourceErr: err}}, len(outcomes))
	}
	for index, result := range results {
		outcome := &outcomes[index]
		outcome.digest, outcome.sourceErr = t.extents[index].Digest, result.SourceErr
		outcome.hops = append([]depotclient.HopResult{{Err: result.TargetErr, Deadline: result.Deadline}}, result.Next...)
		if result.SourceErr != nil {
			outcome.hops = slices.Repeat([]depotclient.HopResult{{Err: depotclient.ErrUnknown}}, len(t.chain.depots))
		}
	}
}

func (o *outcome) listWriteKeys() []exnode.WriteKey {
	keys := make([]exnode.WriteKey, len(o.replicas))
	for hop, replica := range o.replicas {
		keys[hop] = replica.Key.WriteKey()
	}
	return keys
}

// getSender returns the depot from which a hop of a copy receives.
func (t *transfer) getSender(hop int) exnode.Depot {
	if hop == 0 {
		return t.route.source
	}
	return t.chain.depots[hop-1].Depot
}

// findSource returns the index in extent.Sources of the replica that a copy reads.
func (t *transfer) findSource(extent *Extent) int {
	return slices.IndexFunc(extent.Sources, func(source exnode.Replica) bool { return source.Depot == t.route.source })
}
