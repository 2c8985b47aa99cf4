package replicate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
)

const (
	testLease       = 20 * time.Second
	testTimeout     = time.Minute
	testStreamCount = 8
	testEpoch       = 7
	transferTime    = 50 * time.Millisecond
)

// fault is how a simulated depot treats transfers. The zero value is a healthy depot.
type fault struct {
	isDown   bool
	silence  time.Duration // before it answers anything
	slowness time.Duration // added to each transfer, during which it reports progress
	itemErr  error
	// blocksOutbound makes every connection that the depot opens time out, as a firewall does.
	blocksOutbound bool
}

var paused = fault{silence: 1000 * time.Hour}

type fakeAllocation struct {
	depot    exnode.DepotID
	digest   exnode.Digest
	deadline time.Time
}

// fakeDepots simulates a cluster's depots on the clock of a synctest bubble.
type fakeDepots struct {
	candidates    []placement.Candidate
	sentBytes     atomic.Int64
	repeatedBytes atomic.Int64
	storeCount    atomic.Int64
	// storeFaults apply to every hop of the store requests with these numbers, counted from 1.
	storeFaults map[int64]fault
	maxRate     int64 // of the scheduler

	mutex       sync.Mutex
	faults      map[exnode.DepotID]fault
	allocations map[exnode.ReadKey]*fakeAllocation
}

func newFakeDepots(siteCount, depotsPerSite int) *fakeDepots {
	f := &fakeDepots{faults: map[exnode.DepotID]fault{}, allocations: map[exnode.ReadKey]*fakeAllocation{}}
	for index := range siteCount * depotsPerSite {
		f.candidates = append(f.candidates, placement.Candidate{
			Depot:  exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprint("site-", index/depotsPerSite))},
			Number: uint32(index), CapacityBytes: 1 << 40, FreeBytes: 1 << 40, MaxLease: testLease,
		})
	}
	return f
}

// startScheduler returns a scheduler with k = 3 for a writer at site-0.
func (f *fakeDepots) startScheduler(t *testing.T) *Scheduler {
	scheduler := Start(t.Context(), Config{
		Depots: f, Candidates: f.candidates,
		Policy: exnode.Policy{MinReplicas: 3, TargetReplicas: 3}, WriterSite: "site-0", Epoch: testEpoch, Timeout: testTimeout,
		Network:           link.NewNetwork(t.Context(), link.Config{Site: "site-0", MaxRate: f.maxRate, MaxStreams: testStreamCount, ProbeDepot: f.probeDepot, MaxProbeBackoff: testTimeout / 4}),
		GetRemainingBytes: func() int64 { return 0 },
		OnSent: func(sentBytes, repeatedBytes int64) {
			f.sentBytes.Add(sentBytes)
			f.repeatedBytes.Add(repeatedBytes)
		},
	})
	t.Cleanup(scheduler.Close)
	return scheduler
}

func (f *fakeDepots) setFault(value fault, depotIndexes ...int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, index := range depotIndexes {
		f.faults[f.candidates[index].ID] = value
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	// Concurrent selects on expired timers in one bubble crash the race detector of Go 1.26.
	if duration == 0 {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

func (f *fakeDepots) getFault(depot exnode.Depot) fault {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.faults[depot.ID]
}

// getLinkFault returns the fault that sender meets when it connects to receiver.
func (f *fakeDepots) getLinkFault(sender, receiver exnode.Depot) fault {
	if f.getFault(sender).blocksOutbound {
		return paused
	}
	return f.getFault(receiver)
}

func (f *fakeDepots) connect(ctx context.Context, depot exnode.Depot, stallTimeout time.Duration) (fault, error) {
	return applyFault(ctx, f.getFault(depot), stallTimeout)
}

func applyFault(ctx context.Context, current fault, stallTimeout time.Duration) (fault, error) {
	switch {
	case current.isDown:
		return current, depotclient.ErrUnreachable
	case sleep(ctx, min(current.silence, stallTimeout)) != nil:
		return current, depotclient.ErrUnknown
	case current.silence > stallTimeout:
		return current, fmt.Errorf("%w: %w", depotclient.ErrUnreachable, depotclient.ErrStalled)
	}
	return current, nil
}

func (f *fakeDepots) writeAllocation(depot exnode.Depot, key exnode.WriteKey, digest exnode.Digest) time.Time {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	deadline := time.Now().Add(testLease)
	f.allocations[key.ReadKey()] = &fakeAllocation{depot: depot.ID, digest: digest, deadline: deadline}
	return deadline
}

func (f *fakeDepots) hasAllocation(depot exnode.Depot, key exnode.ReadKey, digest exnode.Digest) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	allocation := f.allocations[key]
	return allocation != nil && allocation.depot == depot.ID && allocation.digest == digest && time.Now().Before(allocation.deadline)
}

func (f *fakeDepots) countAllocations() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.allocations)
}

func (f *fakeDepots) Store(ctx context.Context, request depotclient.StoreRequest) ([]depotclient.StoreResult, error) {
	storeFault := f.storeFaults[f.storeCount.Add(1)]
	results := make([]depotclient.StoreResult, len(request.Items))
	for index := range results {
		results[index].Hops = slices.Repeat([]depotclient.HopResult{{Err: depotclient.ErrUnknown}}, len(request.Chain))
	}
	var totalBytes int64
	for index, item := range request.Items {
		data, err := io.ReadAll(item.Body)
		if err != nil {
			return results, err
		}
		results[index].Digest, totalBytes = exnode.ComputeDigest(data), totalBytes+item.Length
	}
	for hop, depot := range request.Chain {
		current, err := applyFault(ctx, cmp.Or(storeFault, f.getFault(depot)), request.StallTimeout)
		if err == nil {
			if err := receiveBytes(ctx, request, hop, totalBytes, transferTime+current.slowness); err != nil {
				return results, err
			}
		}
		for index, item := range request.Items {
			result := &results[index].Hops[hop]
			if result.Err = cmp.Or(err, current.itemErr); result.Err == nil {
				result.Deadline = f.writeAllocation(depot, item.Keys[hop], results[index].Digest)
			}
		}
		if err != nil {
			break
		}
	}
	return results, nil
}

// receiveBytes reports one more byte at hop every progressInterval, and the rest after duration.
func receiveBytes(ctx context.Context, request depotclient.StoreRequest, hop int, totalBytes int64, duration time.Duration) error {
	const progressInterval = 10 * time.Second
	for byteCount := int64(1); duration > 0; byteCount, duration = byteCount+1, duration-progressInterval {
		request.OnProgress(depotclient.HopProgress{Hop: hop, ReceivedBytes: min(byteCount, totalBytes-1)})
		if err := sleep(ctx, min(duration, progressInterval)); err != nil {
			return err
		}
	}
	request.OnProgress(depotclient.HopProgress{Hop: hop, ReceivedBytes: totalBytes})
	return nil
}

func (f *fakeDepots) Copy(ctx context.Context, request depotclient.CopyRequest) ([]depotclient.CopyResult, error) {
	if _, err := f.connect(ctx, request.Source, request.StallTimeout); err != nil {
		return nil, err
	}
	chain := append([]exnode.Depot{request.Target}, request.Next...)
	hopErrors := slices.Repeat([]error{depotclient.ErrUnknown}, len(chain))
	for hop, depot := range chain {
		target, targetErr := applyFault(ctx, f.getLinkFault(append([]exnode.Depot{request.Source}, chain...)[hop], depot), request.StallTimeout)
		if err := sleep(ctx, transferTime+target.slowness); err != nil {
			return nil, err
		}
		hopErrors[hop] = cmp.Or(targetErr, target.itemErr)
		if targetErr != nil {
			break
		}
	}
	results := make([]depotclient.CopyResult, len(request.Items))
	for index, item := range request.Items {
		if !f.hasAllocation(request.Source, item.SourceKey, item.Digest) {
			results[index].SourceErr = depotclient.ErrAbsent
			continue
		}
		hops := make([]depotclient.HopResult, len(chain))
		for hop, key := range append([]exnode.WriteKey{item.TargetKey}, item.NextKeys...) {
			if hops[hop].Err = hopErrors[hop]; hops[hop].Err == nil {
				hops[hop].Deadline = f.writeAllocation(chain[hop], key, item.Digest)
			}
		}
		results[index] = depotclient.CopyResult{TargetErr: hops[0].Err, Deadline: hops[0].Deadline, Next: hops[1:]}
	}
	return results, nil
}

func (f *fakeDepots) Refresh(_ context.Context, _ exnode.Depot, keys []exnode.ManageKey, _ time.Duration) (depotclient.RefreshResult, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range keys {
		if allocation := f.allocations[key.ReadKey()]; allocation != nil && time.Now().Before(allocation.deadline) {
			allocation.deadline = time.Now().Add(testLease)
		}
	}
	return depotclient.RefreshResult{}, nil
}

func (f *fakeDepots) Free(_ context.Context, _ exnode.Depot, keys []exnode.ManageKey) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range keys {
		delete(f.allocations, key.ReadKey())
	}
	return nil
}

func (f *fakeDepots) probeDepot(ctx context.Context, depot exnode.Depot) error {
	_, err := f.connect(ctx, depot, time.Hour)
	return err
}

func newRandomJob(extentCount int, extentSize int64) *Job {
	data := make([]byte, int64(extentCount)*extentSize)
	_, _ = rand.NewChaCha8([32]byte{byte(extentCount)}).Read(data)
	job := &Job{Path: "/file"}
	for offset := int64(0); offset < int64(len(data)); offset += extentSize {
		job.Extents = append(job.Extents, &Extent{Offset: offset, Length: extentSize, Data: bytes.NewReader(data)})
	}
	return job
}

// requireReplicated checks that the depots hold each extent's bytes at three sites, under the keys that the catalog will derive.
func (f *fakeDepots) requireReplicated(t *testing.T, job *Job) {
	t.Helper()
	for _, extent := range job.Extents {
		if extent.Data != nil {
			data, err := io.ReadAll(io.NewSectionReader(extent.Data, extent.Offset, extent.Length))
			require.NoError(t, err)
			require.Equal(t, exnode.ComputeDigest(data), extent.Digest)
		}
		sites := map[exnode.Site]bool{}
		for _, replica := range extent.Replicas {
			key := replica.Seed.DeriveManageKey(testEpoch, job.Path, extent.Offset)
			require.True(t, f.hasAllocation(replica.Depot.Depot, key.ReadKey(), extent.Digest), "offset %d", extent.Offset)
			sites[replica.Depot.Site] = true
		}
		require.Len(t, sites, 3)
	}
}

// runJob returns the simulated time that the job took.
func runJob(t *testing.T, scheduler *Scheduler, job *Job) (time.Duration, error) {
	startedAt := time.Now()
	scheduler.Submit(job)
	err := scheduler.Wait(t.Context(), job)
	return time.Since(startedAt), err
}

func (f *fakeDepots) mustRunJob(t *testing.T, scheduler *Scheduler, job *Job) time.Duration {
	t.Helper()
	elapsed, err := runJob(t, scheduler, job)
	require.NoError(t, err)
	f.requireReplicated(t, job)
	return elapsed
}
