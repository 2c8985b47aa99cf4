package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func planOneRepair(t *testing.T) (*fixture, *dispatcher, *copyBatch) {
	f := newFixture(t, 6)
	f.SetRepairWindow(4 * time.Hour)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.markReplicas(3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	d := newDispatcher(f.reconciler)
	return f, d, f.planRound(d).copies[0]
}

func TestFirstRepairAtASlowTargetIsRepeated(t *testing.T) {
	f, d, slow := planOneRepair(t)
	d.checkCopyRate(slow, slow.byteCount/2, 2*slow.progressTimeout)
	require.Empty(t, f.planRound(d).copies, "the copy ends within the repair window")

	d.checkCopyRate(slow, slow.byteCount/10, 2*slow.progressTimeout)
	probes := f.planRound(d).copies
	require.Len(t, probes, 1)
	require.NotEqual(t, slow.target.Site, probes[0].target.Site)

	d.checkCopyRate(probes[0], slow.byteCount/10, 2*slow.progressTimeout)
	require.Empty(t, f.planRound(d).copies, "the same sources get one probe at a time")
}

func TestRepairAtASlowTargetIsRepeatedOnceItsSourcesAreKnownToBeFast(t *testing.T) {
	f, d, slow := planOneRepair(t)
	planCopiesAfter := func(batch *copyBatch, receivedBytes int64, duration time.Duration) []*copyBatch {
		d.checkCopyRate(batch, receivedBytes, duration)
		return f.planRound(d).copies
	}
	completed, timeout := copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, slow.progressTimeout

	require.Empty(t, planCopiesAfter(slow, slow.byteCount/10, timeout), "no other copy has completed")
	d.recordCopyRate("other", completed, 5*timeout)
	require.Empty(t, planCopiesAfter(slow, slow.byteCount/10, timeout), "the sources are slow")
	d.recordCopyRate("other", completed, time.Second)
	require.Empty(t, planCopiesAfter(slow, slow.byteCount/10, timeout/2), "the rate has been measured too briefly")
	require.Empty(t, planCopiesAfter(slow, slow.byteCount*9/10, timeout), "the copy is nearly complete")

	repeated := planCopiesAfter(slow, slow.byteCount/10, timeout)
	require.Len(t, repeated, 1)
	require.NotEqual(t, slow.target.Site, repeated[0].target.Site)
	require.Empty(t, planCopiesAfter(repeated[0], slow.byteCount/10, timeout), "the sources have become slow")
}
