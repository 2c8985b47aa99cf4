// Package audittest joins an in-memory catalog, real depots and an auditor, for
// tests of replica maintenance. Nothing runs by itself: a test decides when
// heartbeats arrive and when delisted allocations are freed.
package audittest

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
	"github.com/suvela/depotfs/internal/manager/audit"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/identity/identitytest"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ExtentLength is the length of the extents that SaveFile stores.
const ExtentLength = 4096

// Cluster has one depot at each of the sites "site-01" and up.
type Cluster struct {
	Authority   *identity.Authority
	Catalog     *catalogtest.Fixture
	Resolver    *renewal.Resolver
	Revocations identity.Revocations
	Auditor     *audit.Auditor
	DepotClient *depotclient.Client
	Logger      *slog.Logger
	Depots      map[catalog.DepotNumber]*depottest.Depot // depot n is at site n
	// EditHeartbeat, if set, changes each heartbeat before it is sent.
	EditHeartbeat func(catalog.DepotNumber, *pb.HeartbeatRequest)

	t testing.TB
}

// Start starts siteCount depots of the given capacity, and marks them online.
func Start(t testing.TB, siteCount int, capacity int64) *Cluster {
	authority := identitytest.NewAuthority(t)
	c := &Cluster{Authority: authority, Catalog: catalogtest.New(t), Logger: slog.New(slog.DiscardHandler), Depots: map[catalog.DepotNumber]*depottest.Depot{}, t: t}
	c.DepotClient = depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-01")})
	t.Cleanup(c.DepotClient.Close)
	c.Resolver = &renewal.Resolver{Directory: directory.New(c.Logger, &c.Revocations), Leases: lease.NewTable(), Depots: c.DepotClient}
	c.Auditor = audit.New(audit.Config{Catalog: c.Catalog.Catalog, Resolver: c.Resolver, Depots: c.DepotClient, Logger: c.Logger})
	for index := range siteCount {
		number := catalog.DepotNumber(index + 1)
		c.Depots[number] = depottest.Start(t, authority, depottest.Options{Site: exnode.Site(fmt.Sprintf("site-%02d", number)), Capacity: capacity})
		c.Catalog.RegisterDepots(c.Depots[number].Depot)
		c.SendHeartbeat(number)
	}
	return c
}

// SetRepairWindow changes W.
func (c *Cluster) SetRepairWindow(window time.Duration) {
	settings := catalog.DefaultSettings
	settings.RepairWindow = window
	c.Catalog.MustPropose(c.t.Context(), &pb.Command{Operation: &pb.Command_Configure{Configure: settings.Encode()}})
}

// SendHeartbeat marks a depot online, with its current free space and no user transfers.
func (c *Cluster) SendHeartbeat(number catalog.DepotNumber) { c.PrepareHeartbeat(number)() }

// PrepareHeartbeat reads a depot's status now, and returns the function that delivers it.
func (c *Cluster) PrepareHeartbeat(number catalog.DepotNumber) (deliver func()) {
	depot := c.Depots[number]
	status, secret := depot.GetStatus(), depot.GetSecret()
	service := directory.Service{Directory: c.Resolver.Directory, ListManagers: func() []string { return nil }, GetMinLease: func() time.Duration { return 0 }}
	request := &pb.HeartbeatRequest{
		DepotSecret: secret[:], Address: depot.Address, MaxLeaseNanos: int64(status.MaxLease), DamagedAllocations: status.Damage.Count,
		CapacityBytes: status.CapacityBytes, UsedBytes: status.UsedBytes, FreeBytes: status.FreeBytes,
	}
	if c.EditHeartbeat != nil {
		c.EditHeartbeat(number, request)
	}
	return func() {
		_, err := service.Heartbeat(transport.WithPeer(c.t.Context(), identity.Identity{Role: identity.RoleDepot, Site: depot.Site}), request)
		require.NoError(c.t, err)
	}
}

// StopDepot stops a depot and marks it offline.
func (c *Cluster) StopDepot(number catalog.DepotNumber) {
	c.Depots[number].Stop()
	c.Resolver.Directory.ReportUnreachable(c.Depots[number].ID)
}

// LoseDepot is StopDepot for a depot that is not awaited, because its leases end at once.
func (c *Cluster) LoseDepot(number catalog.DepotNumber) {
	c.StopDepot(number)
	id := c.Depots[number].ID
	deadline := c.Resolver.Directory.Get(id).OfflineSince.Add(time.Nanosecond)
	c.Resolver.Leases.RecordSweep(id, lease.Sweep{Revision: c.Catalog.GetView().Revision(), Deadline: deadline})
}

// ReportListedSpace makes heartbeats report capacities, in extents and at the depot's number minus one, of which the listed bytes are used.
func (c *Cluster) ReportListedSpace(capacities []int64) {
	c.EditHeartbeat = func(number catalog.DepotNumber, request *pb.HeartbeatRequest) {
		request.CapacityBytes, request.UsedBytes = capacities[number-1]*ExtentLength, c.Catalog.GetView().GetDepotUsage(number).Bytes
		request.FreeBytes, request.DeficitBytes = max(0, request.CapacityBytes-request.UsedBytes), max(0, request.UsedBytes-request.CapacityBytes)
	}
	c.SendHeartbeats()
}

// SendHeartbeats sends one for each depot that is online.
func (c *Cluster) SendHeartbeats() {
	for number, depot := range c.Depots {
		if c.Resolver.Directory.Get(depot.ID).Online {
			c.SendHeartbeat(number)
		}
	}
}

// DelistGarbage delists the replicas of the purged files, as the collector does.
func (c *Cluster) DelistGarbage() {
	command := &pb.CollectGarbageCommand{}
	for content, err := range c.Catalog.GetView().ScanGarbage() {
		require.NoError(c.t, err)
		command.Contents = append(command.Contents, uint64(content))
	}
	c.Catalog.MustPropose(c.t.Context(), &pb.Command{Operation: &pb.Command_CollectGarbage{CollectGarbage: command}})
}

// SaveFile saves a file of random extents on the given depots, whose count is its k.
func (c *Cluster) SaveFile(path string, extentCount int, depots ...catalog.DepotNumber) {
	ctx := catalogtest.WithUser(c.t.Context(), "alice")
	token := c.Catalog.MustOpenUpload(ctx, &pb.Policy{MinReplicas: uint32(len(depots))})
	update := &pb.FileUpdate{Path: []byte(path), Commit: catalogtest.NewCommit(int64(extentCount) * ExtentLength)}
	for index := range extentCount {
		extent, data := &pb.StoredExtent{Offset: int64(index) * ExtentLength, Length: ExtentLength}, make([]byte, ExtentLength)
		rand.Read(data)
		for _, number := range depots {
			seed := exnode.NewKeySeed()
			digest := c.Depots[number].Store(seed.DeriveManageKey(token.GetGeneration(), path, extent.Offset), data)
			extent.Digest, extent.Replicas = digest[:], append(extent.Replicas, &pb.StoredReplica{DepotNumber: uint32(number), KeySeed: seed[:]})
		}
		update.Extents = append(update.Extents, extent)
	}
	require.NotZero(c.t, c.Catalog.SaveFiles(ctx, token, update)[0].GetVersion())
}

// ListExtents returns the stored extents of a file.
func (c *Cluster) ListExtents(path string) []catalog.Extent {
	view := c.Catalog.OpenLocalView()
	defer view.Close()
	entry, err := view.RequireEntry(path)
	require.NoError(c.t, err)
	extents, _, err := catalog.Collect(view.ScanExtents(entry.Content, 0), -1)
	require.NoError(c.t, err)
	return extents
}

// AddTrash saves a file of one extent on the given depots, and removes it.
func (c *Cluster) AddTrash(path string, depots ...catalog.DepotNumber) {
	c.SaveFile(path, 1, depots...)
	c.Catalog.MustPropose(c.t.Context(), &pb.Command{Operation: &pb.Command_Remove{Remove: &pb.RemoveRequest{Path: []byte(path)}}})
}

// ListTrash returns the paths of the items in the trash.
func (c *Cluster) ListTrash() (paths []string) {
	for item, err := range c.Catalog.GetView().ScanTrash("/", "") {
		require.NoError(c.t, err)
		paths = append(paths, item.Entry.Path)
	}
	return paths
}

// MarkReplicas records a state for the replicas of a file on depot.
func (c *Cluster) MarkReplicas(path string, depot catalog.DepotNumber, state pb.ReplicaState) {
	command := &pb.MarkReplicasCommand{}
	for _, extent := range c.ListExtents(path) {
		key := extent.Replicas[slices.IndexFunc(extent.Replicas, func(replica catalog.Replica) bool { return replica.Depot == depot })].Key
		command.Marks = append(command.Marks, &pb.MarkReplicasCommand_Mark{Replica: extent.EncodeReplicaReference(depot, key), State: state})
	}
	c.Catalog.MustPropose(c.t.Context(), &pb.Command{Operation: &pb.Command_MarkReplicas{MarkReplicas: command}})
}

// FillDepot takes all but freeBytes of a depot's space, without a heartbeat. The returned function gives it back.
func (c *Cluster) FillDepot(number catalog.DepotNumber, freeBytes int64) (release func()) {
	depot, key := c.Depots[number], exnode.NewManageKey()
	depot.Store(key, make([]byte, depot.GetStatus().FreeBytes-freeBytes))
	return func() { require.NoError(c.t, c.DepotClient.Free(c.t.Context(), depot.Depot, []exnode.ManageKey{key})) }
}

// DeliverFrees sends a depot every free in its queue, and leaves them there.
func (c *Cluster) DeliverFrees(number catalog.DepotNumber) {
	view := c.Catalog.OpenLocalView()
	defer view.Close()
	for batch, err := range view.ScanFreeQueue(number) {
		require.NoError(c.t, err)
		require.NoError(c.t, c.DepotClient.Free(c.t.Context(), c.Depots[number].Depot, batch.Keys))
	}
}

// RunInBackground runs a loop until the returned function is called or the test ends.
func (c *Cluster) RunInBackground(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var loop sync.WaitGroup
	loop.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		loop.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// WaitUntil polls condition on the test's goroutine, and fails the test if it stays false for a minute.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
