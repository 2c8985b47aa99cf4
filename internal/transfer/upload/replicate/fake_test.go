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
	"github.com/suvela/depotfs/internal/depot/wire"
	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/placement"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const (
	testLease       = 20 * time.Second
	testTimeout     = time.Minute
	testStreamCount = 8
	testTag         = 7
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
	dropsWrites    bool   // the connection of each write is dead
	isCorrupt      bool   // every pull from it fails its hashes
	address        string // if set, it refuses connections at any other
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
	maxRate       int64 // of the scheduler
	network       fluidNetwork

	mutex       sync.Mutex // taken after that of the network
	faults      map[exnode.DepotID]fault
	allocations map[exnode.ReadKey]*fakeAllocation
	fills       map[exnode.ReadKey]*fakeFill
	meters      map[exnode.DepotID]*placement.LoadMeter
	exchanges   map[exnode.DepotID]*time.Timer
	isConnected map[[2]host]bool
	disks       map[exnode.DepotID]*fakeDisk // a depot without one syncs at once
}

// fakeDisk syncs one fill at a time.
type fakeDisk struct {
	rate        float64 // bytes per second
	idleAt      time.Time
	storedBytes int64
}

// fakeFill is a store or a fill in progress.
type fakeFill struct {
	size          int64
	receivedBytes atomic.Int64
	onBytes       func(byteCount int64)
	isComplete    chan struct{}
}

func (f *fakeFill) addBytes(byteCount int64) {
	byteCount = min(byteCount, f.size-f.receivedBytes.Load())
	if f.onBytes(byteCount); byteCount > 0 && f.receivedBytes.Add(byteCount) == f.size {
		close(f.isComplete)
	}
}

// fakeClient is the depots as one client reaches them.
type fakeClient struct {
	*fakeDepots
	host
}

func newFakeDepots(siteCount, depotsPerSite int) *fakeDepots {
	f := &fakeDepots{
		faults: map[exnode.DepotID]fault{}, allocations: map[exnode.ReadKey]*fakeAllocation{}, fills: map[exnode.ReadKey]*fakeFill{},
		meters: map[exnode.DepotID]*placement.LoadMeter{}, isConnected: map[[2]host]bool{}, disks: map[exnode.DepotID]*fakeDisk{},
		exchanges: map[exnode.DepotID]*time.Timer{},
		network:   fluidNetwork{rates: map[host]float64{}, budgets: map[linkDirection]*linkBudget{}},
	}
	for index := range siteCount * depotsPerSite {
		f.candidates = append(f.candidates, placement.Candidate{
			Depot:  exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprint("site-", index/depotsPerSite))},
			Number: uint32(index), CapacityBytes: 1 << 40, FreeBytes: 1 << 40, MaxLease: testLease,
		})
		f.meters[f.candidates[index].ID] = placement.NewLoadMeter(f.candidates[index].ID)
	}
	return f
}

// startScheduler returns a scheduler with k = 3 for a writer at site-0.
func (f *fakeDepots) startScheduler(t *testing.T) *Scheduler {
	scheduler := Start(t.Context(), Config{
		Depots: fakeClient{f, host{"site-0", "client"}}, Candidates: f.candidates,
		Policy: exnode.Policy{MinReplicas: 3, TargetReplicas: 3}, WriterSite: "site-0", Tag: testTag, Timeout: testTimeout,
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

func (f *fakeDepots) connect(ctx context.Context, depot exnode.Depot, stallTimeout time.Duration) (fault, error) {
	current := f.getFault(depot)
	switch {
	case current.isDown, current.address != "" && current.address != depot.Address:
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

// computeRequestTime returns the time until the first response, which includes the handshakes of the caller's first request.
func (f *fakeDepots) computeRequestTime(caller host, to exnode.Depot) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pair, roundTrip := [2]host{caller, getHost(to)}, f.network.getRoundTrip(caller.site, to.Site)
	if !f.isConnected[pair] {
		f.isConnected[pair] = true
		return 3 * roundTrip
	}
	return roundTrip
}

func (c fakeClient) sendRequest(ctx context.Context, depot exnode.Depot, stallTimeout time.Duration) (fault, error) {
	_ = sleep(ctx, c.computeRequestTime(c.host, depot))
	return c.connect(ctx, depot, stallTimeout)
}

// newFlow returns a flow of byteCount bytes into fill.
func (f *fakeDepots) newFlow(from host, to exnode.Depot, fill *fakeFill, byteCount int64) *fluidFlow {
	maxRate := float64(byteCount) / (transferTime + f.getFault(to).slowness).Seconds()
	return &fluidFlow{from: from, to: getHost(to), size: float64(byteCount), maxRate: maxRate, startsAt: time.Now(), onBytes: fill.addBytes}
}

// waitForBytes reports progress until fill is complete or idle, or ctx ends.
func (f *fakeFill) waitForBytes(ctx context.Context, idleTimeout time.Duration, onProgress func(int64)) {
	for reportedBytes, progressedAt := int64(0), time.Now(); time.Since(progressedAt) < cmp.Or(idleTimeout, 2*time.Minute); {
		select {
		case <-ctx.Done():
			return
		case <-f.isComplete:
			return
		case <-time.After(wire.ProgressInterval):
		}
		if receivedBytes := f.receivedBytes.Load(); receivedBytes > reportedBytes {
			reportedBytes, progressedAt = receivedBytes, time.Now()
		}
		onProgress(reportedBytes)
	}
}

func (c fakeClient) Store(ctx context.Context, request depotclient.StoreRequest) ([]depotclient.StoreResult, error) {
	c.storeCount.Add(1)
	depot, fill := request.Target, &fakeFill{onBytes: func(int64) {}, isComplete: make(chan struct{})}
	results := make([]depotclient.StoreResult, len(request.Items))
	for index := range results {
		results[index].Err = depotclient.ErrUnknown
	}
	for index, item := range request.Items {
		data, err := io.ReadAll(item.Body)
		if err != nil {
			return results, err
		}
		results[index].Digest, fill.size = exnode.ComputeDigest(data), fill.size+item.Length
	}
	current, err := c.sendRequest(ctx, depot, request.StallTimeout)
	if err == nil {
		defer c.network.startFlow(c.newFlow(c.host, depot, fill, fill.size))()
		fill.waitForBytes(ctx, 0, func(byteCount int64) { request.OnProgress(&pb.DepotProgress{ProcessedBytes: byteCount}) })
	}
	if ctx.Err() != nil {
		return results, ctx.Err()
	}
	for index, item := range request.Items {
		result := &results[index]
		if result.Err = cmp.Or(err, current.itemErr); result.Err == nil {
			result.Deadline = c.writeAllocation(depot, item.Key, results[index].Digest)
		}
	}
	return results, nil
}

func (c fakeClient) Write(ctx context.Context, request depotclient.WriteRequest) error {
	c.mutex.Lock()
	fill := c.fills[request.Key.ReadKey()]
	c.mutex.Unlock()
	if fill == nil {
		return depotclient.ErrAbsent
	} else if c.getFault(request.Target).dropsWrites {
		return sleep(ctx, paused.silence)
	}
	flow := c.newFlow(c.host, request.Target, fill, request.Length)
	flow.onBytes = func(byteCount int64) {
		fill.addBytes(byteCount)
		request.OnProgress(int64(flow.movedBytes))
	}
	defer c.network.startFlow(flow)()
	select {
	case <-flow.done:
	case <-ctx.Done():
	}
	return sleep(ctx, c.network.getRoundTrip(c.site, request.Target.Site))
}

func (f *fakeDepots) updateMeter(depot exnode.Depot, update func(*placement.LoadMeter)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(f.meters[depot.ID])
}

func (f *fakeDepots) getLoad(depot exnode.Depot) (load *pb.DepotLoad) {
	f.updateMeter(depot, func(meter *placement.LoadMeter) { load = meter.GetLoad(time.Now()) })
	load.FreeBytes = 1 << 40
	return load
}

func (f *fakeDepots) getSiteLoad(depot exnode.Depot) *pb.DepotLoad {
	load := f.getLoad(depot)
	f.updateMeter(depot, func(meter *placement.LoadMeter) { load.Peers = meter.ListPeers(time.Now()) })
	return load
}

// exchangeLoad has depot report to coordinator, and again periodically while it is busy.
func (f *fakeDepots) exchangeLoad(depot, coordinator exnode.Depot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if coordinator == depot || f.meters[coordinator.ID] == nil || f.faults[coordinator.ID] == paused {
		return
	}
	now, meter, coordinatorMeter := time.Now(), f.meters[depot.ID], f.meters[coordinator.ID]
	report, isBusy := meter.GetReport(now)
	report.FreeBytes = 1 << 40
	coordinatorMeter.RecordReport(now, report)
	answer, _ := coordinatorMeter.GetReport(now)
	answer.FreeBytes, answer.Peers = 1<<40, coordinatorMeter.ListPeers(now)
	meter.RecordAnswer(now, answer)
	if timer := f.exchanges[depot.ID]; timer != nil {
		timer.Stop()
	}
	if isBusy {
		f.exchanges[depot.ID] = time.AfterFunc(placement.ExchangeInterval, func() { f.exchangeLoad(depot, coordinator) })
	}
}

func (c fakeClient) GetStatus(ctx context.Context, depot exnode.Depot) (*pb.GetDepotStatusResponse, error) {
	_, err := c.sendRequest(ctx, depot, time.Hour)
	return &pb.GetDepotStatusResponse{Load: c.getSiteLoad(depot)}, err
}

// admitFill returns nil if the depot refuses request.
func (f *fakeDepots) admitFill(request depotclient.FillRequest) (fill *fakeFill, end func()) {
	fill = &fakeFill{isComplete: make(chan struct{})}
	for _, item := range request.Items {
		fill.size += item.Length
	}
	described := placement.Fill{Size: fill.size, IsLocal: request.IsLocal, IsRelay: request.IsRelay, WriterRate: request.WriterRate}
	described.MaxQueuedBytes, described.MaxUnsealedBytes = request.MaxQueuedBytes, request.MaxUnsealedBytes
	recordLoad := func(queuedBytes, receivedBytes int64, transferCount int) func(*placement.LoadMeter) {
		return func(meter *placement.LoadMeter) {
			meter.RecordFill(time.Now(), described, queuedBytes, receivedBytes, transferCount)
		}
	}
	fill.onBytes = func(byteCount int64) { f.updateMeter(request.Target, recordLoad(-byteCount, byteCount, 0)) }
	f.exchangeLoad(request.Target, request.Coordinator)
	isAdmitted, key := false, request.Items[0].Key.ReadKey()
	f.updateMeter(request.Target, func(meter *placement.LoadMeter) {
		if isAdmitted = meter.Admits(time.Now(), described); isAdmitted {
			f.fills[key] = fill
			recordLoad(fill.size, 0, 1)(meter)
		}
	})
	f.exchangeLoad(request.Target, request.Coordinator)
	request.OnLoad(f.getSiteLoad(request.Target))
	if !isAdmitted {
		return nil, nil
	}
	return fill, func() {
		f.updateMeter(request.Target, func(meter *placement.LoadMeter) {
			delete(f.fills, key)
			recordLoad(fill.receivedBytes.Load()-fill.size, 0, -1)(meter)
		})
		f.exchangeLoad(request.Target, request.Coordinator)
		request.OnLoad(f.getSiteLoad(request.Target))
	}
}

// inspectSources returns how many bytes of item its sources can give target at present, and their failures.
func (f *fakeDepots) inspectSources(target exnode.Depot, item depotclient.FillItem) (byteCount int64, errs []error) {
	for _, source := range item.Sources {
		f.mutex.Lock()
		fill := f.fills[source.ReadKey]
		f.mutex.Unlock()
		var err error
		switch current := f.getFault(source.Depot); {
		case current.isDown || current == paused || f.getFault(target).blocksOutbound:
			err = depotclient.ErrUnreachable
		case f.hasAllocation(source.Depot, source.ReadKey, item.Digest):
			byteCount = item.Length
		case fill != nil:
			byteCount = max(byteCount, min(item.Length, fill.receivedBytes.Load()))
		default:
			err = depotclient.ErrAbsent
		}
		errs = append(errs, err)
	}
	return byteCount, errs
}

func (f *fakeDepots) startPull(request depotclient.FillRequest, fill *fakeFill) (stop func()) {
	source := request.Items[0].Sources[0].Depot
	flow := f.newFlow(getHost(source), request.Target, fill, fill.size)
	flow.startsAt = time.Now().Add(f.computeRequestTime(getHost(request.Target), source))
	flow.onBytes = func(byteCount int64) {
		fill.addBytes(byteCount)
		f.updateMeter(source, func(meter *placement.LoadMeter) { meter.RecordSent(time.Now(), byteCount) })
	}
	flow.getLimit = func() (limit float64) {
		for _, item := range request.Items {
			byteCount, _ := f.inspectSources(request.Target, item)
			limit += float64(byteCount)
		}
		if limit == flow.size {
			flow.getLimit = nil
		}
		return limit
	}
	return f.network.startFlow(flow)
}

// waitForDisk syncs a complete fill. The disk does that even if ctx ends.
func (f *fakeDepots) waitForDisk(ctx context.Context, depot exnode.Depot, fill *fakeFill, onProgress func(int64)) {
	disk, syncedAt := f.disks[depot.ID], time.Now()
	if disk == nil || fill.receivedBytes.Load() < fill.size {
		return
	}
	f.updateMeter(depot, func(meter *placement.LoadMeter) {
		meter.AddWaits(time.Now(), 1)
		syncedAt = syncedAt.Add(max(0, time.Until(disk.idleAt)) + time.Duration(float64(fill.size)/disk.rate*float64(time.Second)))
		disk.idleAt, disk.storedBytes = syncedAt, disk.storedBytes+fill.size
	})
	for time.Now().Before(syncedAt) && sleep(ctx, min(time.Until(syncedAt), wire.ProgressInterval)) == nil {
		onProgress(fill.size)
	}
	f.updateMeter(depot, func(meter *placement.LoadMeter) {
		if meter.AddWaits(time.Now(), -1); ctx.Err() == nil {
			meter.RecordSealed(fill.size)
		}
	})
}

func (c fakeClient) Fill(ctx context.Context, request depotclient.FillRequest) (results []depotclient.FillResult, err error) {
	current, err := c.sendRequest(ctx, request.Target, request.StallTimeout)
	switch {
	case err != nil:
		return nil, err
	case current.itemErr != nil:
		return slices.Repeat([]depotclient.FillResult{{Err: current.itemErr}}, len(request.Items)), nil
	}
	fill, end := c.admitFill(request)
	if fill == nil {
		return nil, depotclient.ErrBusy
	}
	defer end()
	if sources := request.Items[0].Sources; len(sources) == 1 && c.getFault(sources[0].Depot).isCorrupt {
		return slices.Repeat([]depotclient.FillResult{{Err: depotclient.ErrIncomplete, SourceErrs: []error{depotclient.ErrCorrupt}}}, len(request.Items)), nil
	} else if len(sources) > 0 {
		defer c.startPull(request, fill)()
	}
	request.OnProgress(0)
	reportProgress := func(byteCount int64) {
		request.OnLoad(c.getLoad(request.Target))
		request.OnProgress(byteCount)
	}
	fill.waitForBytes(ctx, request.IdleTimeout, reportProgress)
	c.waitForDisk(ctx, request.Target, fill, reportProgress)
	for _, item := range request.Items {
		byteCount, sourceErrs := c.inspectSources(request.Target, item)
		result := depotclient.FillResult{Err: depotclient.ErrIncomplete, SourceErrs: sourceErrs}
		if ctx.Err() == nil && (byteCount == item.Length || fill.receivedBytes.Load() == fill.size) {
			result.Err, result.Deadline = nil, c.writeAllocation(request.Target, item.Key, item.Digest)
		}
		results = append(results, result)
	}
	return results, ctx.Err()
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
			key := replica.Seed.DeriveManageKey(testTag, job.Path, extent.Offset)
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
