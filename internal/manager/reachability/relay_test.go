package reachability

import (
	"context"
	"slices"
	"testing"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// stalledProber never returns from a request that includes depotNumber.
type stalledProber struct {
	Prober
	depotNumber uint32
}

func (p stalledProber) ProbeDepots(ctx context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	if slices.Contains(request.GetDepotNumbers(), p.depotNumber) {
		<-ctx.Done()
	}
	return p.Prober.ProbeDepots(ctx, request)
}

func TestSilentDepotDelaysNoRelayForAnotherSite(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	watcher := newWatcher(c, directory.New(c.Logger, &c.Revocations))
	watcher.LocalProber = stalledProber{Prober: watcher.LocalProber, depotNumber: 2}
	c.RunInBackground(watcher.Directory.Run)
	c.RunInBackground(watcher.Run)
	for range 2 {
		previous := watcher.Directory.Get(c.Depots[1].ID).LastHealthyAt
		c.WaitUntil("another heartbeat of depot 1 is relayed", func() bool { return watcher.Directory.Get(c.Depots[1].ID).LastHealthyAt.After(previous) })
	}
}
