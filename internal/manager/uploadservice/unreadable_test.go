package uploadservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func TestCommitDoesNotCountAReplicaWhoseLastReadFailed(t *testing.T) {
	f := newFixture(t)
	update := f.storeExtent("/file", 0, 1, 2, 3)
	f.depots[3].FailReads(1 << 20)
	key := f.deriveKey("/file", update.Extents[0].Replicas[2]).ReadKey()
	allocations, err := f.service.depots.Verify(f.ctx, f.depots[3].Depot, []exnode.ReadKey{key}, depotclient.CallOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, allocations[0].Err, depotclient.ErrIO)

	require.Len(t, f.commitFile(update).GetDeficientExtents(), 1)
}

func TestCommitDoesNotCountADepotWhoseReadsHang(t *testing.T) {
	f := newFixture(t)
	update, secret := f.storeExtent("/file", 0, 1, 2, 3), f.depots[3].GetSecret()
	service := directory.Service{Directory: f.service.resolver.Directory, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
	_, err := service.Heartbeat(transport.WithPeer(f.ctx, identity.Identity{Role: identity.RoleDepot, Site: "site-3"}), &pb.HeartbeatRequest{
		DepotSecret: secret[:], Address: f.depots[3].Address, MaxLeaseNanos: int64(time.Hour), HasStalledRead: true,
	})
	require.NoError(t, err)

	require.Len(t, f.commitFile(update).GetDeficientExtents(), 1)
}
