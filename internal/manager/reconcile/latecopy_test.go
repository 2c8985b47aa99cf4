package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRepairDoesNotWaitForASlowCopyThatBeganAtK(t *testing.T) {
	f := newFixture(t, 5)
	f.SetRepairWindow(4 * time.Hour)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.changePolicy("/file", &pb.PolicyChange{Sites: []string{"site-05"}})
	d := newDispatcher(f.reconciler)
	slow := f.planRound(d).copies[0]
	d.checkCopyRate(slow, slow.byteCount/10, 2*slow.progressTimeout)
	require.Empty(t, f.planRound(d).copies, "the extent is at k")

	f.markReplicas(3, pb.ReplicaState_REPLICA_STATE_ABSENT)
	d.checkCopyRate(slow, slow.byteCount/10, 2*slow.progressTimeout)

	repairs := f.planRound(d).copies
	require.NotEmpty(t, repairs)
	for _, repair := range repairs {
		require.NotEqual(t, slow.target.Site, repair.target.Site)
	}
}
