package reconcile

import (
	"testing"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/testutil/knownbug"
)

func TestRepairThatWaitsForItsTargetsSyncsIsRepeatedElsewhere(t *testing.T) {
	const repairWindow = 20 * time.Second
	f := newFixture(t, 6)
	f.SetRepairWindow(repairWindow)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.markReplicas(3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]
	d.recordCopyRate("other", copyOutcome{copied: slow.items, copiedBytes: slow.byteCount}, time.Millisecond)

	d.checkCopyRate(slow, slow.byteCount, repairWindow/2)

	knownbug.ExpectFailure(t, len(f.planRound(d).copies) > 0, "a copy whose bytes have arrived holds its extent until the target has synced them")
}
