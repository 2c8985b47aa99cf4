package reconcile

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/depot/disk"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const slowSyncRepairWindow = 20 * time.Second

// planSlowRepair returns the running repair of an extent that has lost its replica at site 3.
func planSlowRepair(t *testing.T, siteCount int) (*fixture, *dispatcher, *copyBatch) {
	f := newFixture(t, siteCount)
	f.SetRepairWindow(slowSyncRepairWindow)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.markReplicas(3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	d := newDispatcher(f.reconciler)
	return f, d, f.planRound(d).copies[0]
}

func TestRepairThatWaitsForItsTargetsSyncsIsRepeatedElsewhere(t *testing.T) {
	f, d, slow := planSlowRepair(t, 4)
	d.recordCopyRate("other", copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, time.Millisecond)

	d.checkCopyRate(slow, slow.byteCount, slowSyncRepairWindow/2)

	copies := f.planRound(d).copies
	require.Len(t, copies, 1)
	require.NotEqual(t, slow.target.Site, copies[0].target.Site)
	d.checkCopyRate(slow, slow.byteCount, slowSyncRepairWindow)
	require.Empty(t, f.planRound(d).copies, "the second copy is still running")
	d.syncs.finishBatch(slow)
	require.Empty(t, d.syncs.slowSites)
}

func TestRepairThatWaitsForSyncsIsNotRepeatedAtTheOnlyPossibleSite(t *testing.T) {
	f, d, slow := planSlowRepair(t, 3)
	d.recordCopyRate("other", copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, time.Millisecond)

	d.checkCopyRate(slow, slow.byteCount, slowSyncRepairWindow/2)

	require.Empty(t, f.planRound(d).copies)
	require.Empty(t, d.targetPenalties.listPenalized(time.Now()))
}

func TestRepairIsNotRepeatedUnlessOnlyItsTargetsSyncsAreSlow(t *testing.T) {
	const duration = slowSyncRepairWindow / 2
	for name, change := range map[string]func(*copyBatch, *completedTransfer){
		"the other site is slow too":      func(_ *copyBatch, other *completedTransfer) { other.duration = duration / 2 },
		"the other site was fast earlier": func(_ *copyBatch, other *completedTransfer) { other.startedAt = time.Now().Add(-2 * duration) },
		"the other transfer was small":    func(_ *copyBatch, other *completedTransfer) { other.byteCount /= 8 },
		"the same site was fast":          func(slow *copyBatch, other *completedTransfer) { other.target = slow.target.Site },
		"the last byte has just arrived": func(slow *copyBatch, _ *completedTransfer) {
			slow.receiveDuration.Store(int64(duration - 2*time.Second))
		},
		"the commit is slow": func(slow *copyBatch, _ *completedTransfer) { slow.isConfirmed.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f, d, slow := planSlowRepair(t, 4)
			d.recordCopyRate("other", copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, 400*time.Millisecond)
			change(slow, &d.syncs.recentTransfers[0])

			d.checkCopyRate(slow, slow.byteCount, duration)

			require.Empty(t, f.planRound(d).copies)
		})
	}
}

// syncGate is a file system whose file syncs block while isClosed is set, until reopened is closed.
type syncGate struct {
	disk.FileSystem
	isClosed, isBlocking atomic.Bool
	reopened             chan struct{}
}

type gatedFile struct {
	disk.File
	gate *syncGate
}

func (g *syncGate) OpenFile(path string, flags int) (disk.File, error) {
	file, err := g.FileSystem.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return gatedFile{file, g}, nil
}

func (f gatedFile) SyncData() error {
	if f.gate.isClosed.Load() {
		f.gate.isBlocking.Store(true)
		<-f.gate.reopened
	}
	return f.File.SyncData()
}

func TestRepairThatWaitsForItsConfirmationIsRepeatedElsewhere(t *testing.T) {
	f, d, slow := planSlowRepair(t, 4)
	gate := &syncGate{FileSystem: disk.OS, reopened: make(chan struct{})}
	target := depottest.Start(t, f.Authority, depottest.Options{Site: slow.target.Site, FileSystem: gate})
	defer close(gate.reopened)
	slow.target.Depot, slow.progressTimeout = target.Depot, time.Minute
	transfer := d.transferBatch(t.Context(), slow, depotclient.CallOptions{StallTimeout: time.Minute, OnProgress: func(int64) {}})
	require.Len(t, transfer.copied, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer d.jobs.Wait()
	defer cancel()
	gate.isClosed.Store(true)
	d.jobs.Go(func() { _ = f.DepotClient.Free(ctx, target.Depot, listTargetKeys(slow.items)) }) // a probe waits for its record
	f.WaitUntil("a sync blocks", gate.isBlocking.Load)
	slow.progressTimeout = 0

	d.jobs.Go(func() { d.completeWithChecks(ctx, slow, transfer, time.Now()) })

	f.WaitUntil("the repair is repeated", func() bool {
		select {
		case event := <-d.events:
			d.recordCopyRate("other", transfer, time.Millisecond)
			event()
		default:
		}
		return len(f.planRound(d).copies) > 0
	})
}
