package reachability

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/audit/audittest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type blockedProber struct{}

func (blockedProber) ProbeDepots(context.Context, *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	return nil, errors.New("blocked")
}

// newWatcher returns the Watcher of a manager with ownDirectory. Its one peer has the cluster's directory.
func newWatcher(c *audittest.Cluster, ownDirectory *directory.Directory) *Watcher {
	peer := Service{
		Catalog: c.Catalog.Catalog, Depots: c.DepotClient, Directory: c.Resolver.Directory, GetGroupStatus: func() consensus.Status { return consensus.Status{} },
	}
	own := peer
	own.Directory = ownDirectory
	return &Watcher{
		GetGroupStatus: getIdleStatus, Directory: ownDirectory, ListDepots: own.ListDepots, LocalProber: own, ListPeers: func() []Peer { return []Peer{peer} }, Logger: c.Logger}
}

func TestManagerThatGetsNoHeartbeatsUsesThoseOfItsPeer(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	c.Depots[2].Stop()
	watcher := newWatcher(c, directory.New(c.Logger, &c.Revocations))
	c.RunInBackground(watcher.Directory.Run)
	c.RunInBackground(watcher.Run)
	c.WaitUntil("the heartbeat is relayed", func() bool { return watcher.Directory.Get(c.Depots[1].ID).Online })
	require.EqualValues(t, 1<<20, watcher.Directory.Get(c.Depots[1].ID).CapacityBytes)
	require.False(t, watcher.Directory.Get(c.Depots[2].ID).Online, "a depot that does not answer")
	_, inbound := watcher.ListBlockedSites()
	require.Contains(t, inbound, "site-01")
}

func TestDepotIsUnusableOnlyIfNoManagerConnectsToIt(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	c.Depots[2].Stop()
	watcher := newWatcher(c, c.Resolver.Directory)
	watcher.LocalProber = blockedProber{}
	c.RunInBackground(watcher.Run)
	c.WaitUntil("the closed port is found", func() bool { return watcher.Directory.Get(c.Depots[2].ID).IsOffline() })
	c.SendHeartbeat(2)
	require.Contains(t, watcher.Directory.Get(c.Depots[2].ID).DescribeProblem(time.Second), "no manager can connect to "+c.Depots[2].Address)
	require.True(t, watcher.Directory.Get(c.Depots[1].ID).Online)
	outbound, _ := watcher.ListBlockedSites()
	require.Equal(t, []string{"site-01"}, outbound)
}

// checkPortsNow runs roundCount checks of every depot, each after a heartbeat.
func checkPortsNow(t *testing.T, c *audittest.Cluster, watcher *Watcher, roundCount int) {
	for range roundCount {
		for number, depot := range c.Depots {
			c.SendHeartbeat(number)
			watcher.scheduleSite(watcher.ListDepots(), depot.Site)
		}
		watcher.checkPorts(t.Context())
	}
}

// openPortPeer is a manager that opens a connection to every depot.
type openPortPeer struct{ Peer }

func (openPortPeer) ProbeDepots(_ context.Context, request *pb.ProbeDepotsRequest) (*pb.ProbeDepotsResponse, error) {
	return &pb.ProbeDepotsResponse{AnsweredDepotNumbers: request.GetDepotNumbers()}, nil
}

func TestDepotThatAnswersOnlyOnEstablishedConnectionsIsUnusable(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	watcher, filtered := newWatcher(c, c.Resolver.Directory), c.Depots[2]
	_, err := c.DepotClient.GetStatus(t.Context(), filtered.Depot)
	require.NoError(t, err)
	filtered.ClosePort()
	checkPortsNow(t, c, watcher, closedPortFailureCount-1)
	require.True(t, watcher.Directory.Get(filtered.ID).Online)

	checkPortsNow(t, c, watcher, 1)
	c.SendHeartbeat(2)
	watcher.Directory.ReportGrant(filtered.ID, time.Now())
	require.True(t, watcher.Directory.Get(filtered.ID).IsOffline())
	require.Contains(t, watcher.Directory.Get(filtered.ID).DescribeProblem(time.Second), "no manager can open a new connection to "+filtered.Address)
	require.True(t, watcher.Directory.Get(c.Depots[1].ID).Online)

	watcher.ListPeers = func() []Peer { return []Peer{openPortPeer{}} }
	checkPortsNow(t, c, watcher, closedPortFailureCount+1)
	require.True(t, watcher.Directory.Get(filtered.ID).Online, "one manager connects to it")
}

func TestFollowerLearnsThatTheLeaderCannotReadADepot(t *testing.T) {
	t.Parallel()
	c := audittest.Start(t, 2, 1<<20)
	watcher, id := newWatcher(c, directory.New(c.Logger, &c.Revocations)), c.Depots[1].ID
	isOnlineAfterHeartbeat := func() bool {
		c.SendHeartbeat(1)
		require.NoError(t, watcher.Directory.RecordRelay(c.Resolver.Directory.EncodeRelay(id)))
		watcher.Directory.ReportGrant(id, time.Now())
		return watcher.Directory.Get(id).Online
	}
	require.True(t, isOnlineAfterHeartbeat())

	c.Resolver.Directory.SetBlocker(id, directory.BlockerUnreadable, true)
	unreadable := watcher.fetchUnreadable(t.Context(), nil)
	require.False(t, isOnlineAfterHeartbeat())
	require.Empty(t, watcher.Directory.ListUnreadable(), "two managers must not keep each other's report alive")

	c.Resolver.Directory.SetBlocker(id, directory.BlockerUnreadable, false)
	require.Empty(t, watcher.fetchUnreadable(t.Context(), unreadable))
	require.True(t, isOnlineAfterHeartbeat())
}
