package reconcile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
)

// newTwoTargetFixture returns a cluster with an extent below k, which only depots 4 and 5 at site-04 can take.
func newTwoTargetFixture(t *testing.T) *fixture {
	f := newFixture(t, 4)
	f.SaveFile("/file", 1, 1, 2, 3)
	f.StopDepot(3)
	f.Depots[5] = depottest.Start(t, identitytest.NewAuthority(t), depottest.Options{Site: f.Depots[4].Site, Capacity: 1 << 20})
	f.Catalog.RegisterDepots(f.Depots[5].Depot)
	f.FillDepot(4, 1<<19)
	f.SendHeartbeat(4)
	f.SendHeartbeat(5)
	return f
}

func TestTargetsOfASiteThatReachNoSourceTakeTurns(t *testing.T) {
	f := newTwoTargetFixture(t)
	incomplete := copyOutcome{sourceErrs: map[exnode.DepotID]error{f.Depots[1].ID: depotclient.ErrUnreachable}}
	var targets []exnode.DepotID
	depots := map[exnode.DepotID]*peer{}
	for index := range 3 {
		d := newDispatcher(f.reconciler)
		d.peers.depots = depots
		target := f.planRound(d).copies[0].target
		d.recordPenalties(target.Depot, incomplete, false, time.Now().Add(time.Duration(index)*time.Second))
		targets = append(targets, target.ID)
	}

	require.Equal(t, []exnode.DepotID{f.Depots[5].ID, f.Depots[4].ID, f.Depots[5].ID}, targets)
}
