package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/depot/depotclient"
)

// classifyResult converts the result of one item of a depot call to a replica state.
func classifyResult(err error) exnode.ReplicaState {
	switch {
	case err == nil:
		return exnode.StateVerified
	case errors.Is(err, depotclient.ErrAbsent), errors.Is(err, depotclient.ErrIncomplete):
		return exnode.StateAbsent
	case errors.Is(err, depotclient.ErrCorrupt):
		return exnode.StateCorrupt
	case errors.Is(err, depotclient.ErrIO):
		return exnode.StateUnknown
	default:
		return exnode.StateUnreachable
	}
}

// newVerifyQuery returns the query in which a depot re-reads its own disk.
func (a *Auditor) newVerifyQuery(options depotclient.CallOptions) query {
	return func(ctx context.Context, depot exnode.Depot, checks []*check, timeout time.Duration) error {
		options := options // queries run concurrently
		options.StallTimeout = timeout
		for batch := range slices.Chunk(checks, depotclient.MaxBatchItems) {
			allocations, err := a.config.Depots.Verify(ctx, depot, listReadKeys(batch), options)
			if err != nil {
				return err
			}
			for index, allocation := range allocations {
				answered := batch[index]
				answered.state, answered.deadline = classifyResult(allocation.Check(answered.extent.Length, answered.extent.Digest)), allocation.Deadline
			}
		}
		return nil
	}
}

// newIdleVerifyQuery returns a verify query that yields to users, and to other programs on the depot's machine.
func (a *Auditor) newIdleVerifyQuery() query {
	return a.newVerifyQuery(depotclient.CallOptions{Background: true, Idle: true})
}

// probeReplicas is the query in which a depot checks that each allocation's file is complete, and reads nothing.
func (a *Auditor) probeReplicas(ctx context.Context, depot exnode.Depot, checks []*check, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	allocations, err := a.config.Depots.Probe(ctx, depot, listReadKeys(checks))
	for index, allocation := range allocations {
		answered := checks[index]
		answered.state, answered.deadline = answered.stored.State, allocation.Deadline
		if allocation.Err != nil {
			answered.state = classifyResult(allocation.Err)
		}
	}
	return err
}

func listReadKeys(checks []*check) []exnode.ReadKey {
	keys := make([]exnode.ReadKey, len(checks))
	for index, pending := range checks {
		keys[index] = pending.stored.Key.ReadKey()
	}
	return keys
}

var errNoReadProgress = errors.New("the depot's re-read made no progress")

// newBoundedVerifyQuery returns a background verify query that fails, and is not
// repeated, once the depot has read nothing for stallTimeout, unless it reports that its disk is busy with other requests.
func (a *Auditor) newBoundedVerifyQuery(stallTimeout time.Duration, isIdle bool) query {
	return func(ctx context.Context, depot exnode.Depot, checks []*check, _ time.Duration) error {
		ctx, reportProgress, stop := wait.WithStallTimeout(ctx, stallTimeout, errNoReadProgress)
		defer stop()
		var readBytes int64
		options := depotclient.CallOptions{Background: true, Idle: isIdle, OnProgress: func(processedBytes int64) {
			if processedBytes != readBytes {
				readBytes = processedBytes
				reportProgress()
			}
		}}
		return a.newVerifyQuery(options)(depotclient.WithQueueHandler(ctx, reportProgress), depot, checks, 2*stallTimeout)
	}
}

// refreshReplicas is the query that renews leases. It learns only whether each allocation and its file exist.
func (a *Auditor) refreshReplicas(ctx context.Context, depot exnode.Depot, checks []*check, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	keys := make([]exnode.ManageKey, len(checks))
	for index, pending := range checks {
		keys[index] = pending.stored.Key
	}
	result, err := a.config.Depots.Refresh(ctx, depot, keys, depotclient.LongestLease)
	if err != nil {
		return err
	}
	for _, pending := range checks {
		pending.state, pending.deadline = pending.stored.State, result.Deadline
	}
	for _, exception := range result.Exceptions {
		checks[exception.Index].state = classifyResult(exception.Err)
	}
	return nil
}

// blockSelector chooses a range of the blockCount blocks of an extent.
type blockSelector func(blockCount int) (firstBlock, selectedCount int)

func selectAllBlocks(blockCount int) (int, int)   { return 0, blockCount }
func selectRandomBlock(blockCount int) (int, int) { return rand.IntN(blockCount), 1 }

// newLoadQuery returns the query in which this manager reads blocks itself,
// which exposes a depot that reports bad data as good.
func (a *Auditor) newLoadQuery(selectBlocks blockSelector) query {
	return func(ctx context.Context, depot exnode.Depot, checks []*check, timeout time.Duration) error {
		items := make([]depotclient.LoadItem, len(checks))
		for index, pending := range checks {
			items[index] = depotclient.LoadItem{Key: pending.stored.Key.ReadKey(), Length: pending.extent.Length, Digest: pending.extent.Digest}
			items[index].FirstBlock, items[index].BlockCount = selectBlocks(exnode.CountBlocks(pending.extent.Length))
		}
		ctx, reportProgress, stop := wait.WithStallTimeout(ctx, timeout, depotclient.ErrStalled)
		defer stop()
		ctx = depotclient.WithQueueHandler(ctx, reportProgress)
		results, err := a.config.Depots.LoadInBackground(ctx, depot, items, func(int, int64, []byte) error {
			reportProgress()
			return nil
		})
		for index, result := range results {
			// Good blocks do not clear a replica whose other blocks were found bad.
			checks[index].state = checks[index].stored.State
			if result.Err != nil {
				checks[index].state = classifyResult(result.Err)
			}
		}
		return err
	}
}
