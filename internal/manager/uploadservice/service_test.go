package uploadservice

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/depot/depotclient"
	"github.com/suvela/depotfs/internal/depot/depottest"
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

var extentData = []byte("the bytes of one extent")

// fixture is a service with an open upload and four real depots, numbered from 1.
type fixture struct {
	*catalogtest.Fixture
	t       *testing.T
	ctx     context.Context
	token   *pb.UploadToken
	depots  map[uint32]*depottest.Depot
	service *Service
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	leases := lease.NewTable()
	store := catalogtest.Open(t, renewal.AttachLeaseTable(leases, catalog.StoreConfig{Directory: "catalog", FileSystem: vfs.NewMem()}))
	f := fixture{Fixture: store, t: t, ctx: catalogtest.WithUser(t.Context(), "alice"), depots: map[uint32]*depottest.Depot{}}
	authority := identitytest.NewAuthority(t)
	for number := uint32(1); number <= 4; number++ {
		f.depots[number] = depottest.Start(t, authority, depottest.Options{Site: exnode.Site(fmt.Sprint("site-", number))})
		f.RegisterDepots(f.depots[number].Depot)
	}
	depots := depotclient.New(transport.Dialer{Credentials: identitytest.Issue(t, authority, identity.RoleManager, "manager", "site-1")})
	t.Cleanup(depots.Close)
	upload, err := f.OpenUpload(f.ctx, &pb.OpenUploadRequest{Root: []byte("/"), RemainingBytes: 1 << 20}, 1<<30)
	require.NoError(t, err)
	f.token = upload.GetToken()
	f.service = New(Config{Catalog: f.Catalog, Depots: depots, Resolver: &renewal.Resolver{Directory: directory.New(slog.Default(), &identity.Revocations{}), Leases: leases}})
	return f
}

// storeExtent stores extentData as the only extent of path.
func (f fixture) storeExtent(path string, leaseDuration time.Duration, depotNumbers ...uint32) *pb.FileUpdate {
	digest := exnode.ComputeDigest(extentData)
	extent := catalogtest.NewExtent(0, depotNumbers...)
	extent.Length, extent.Digest = int64(len(extentData)), digest[:]
	for _, replica := range extent.GetReplicas() {
		item := depotclient.StoreItem{Key: f.deriveKey(path, replica).WriteKey(), Length: extent.GetLength(), Body: bytes.NewReader(extentData)}
		_, err := f.service.depots.Store(f.ctx, depotclient.StoreRequest{
			Target: f.depots[replica.GetDepotNumber()].Depot, Lease: leaseDuration, StallTimeout: time.Minute, Items: []depotclient.StoreItem{item},
		})
		require.NoError(f.t, err)
	}
	return &pb.FileUpdate{Path: []byte(path), Extents: []*pb.StoredExtent{extent}}
}

func (f fixture) deriveKey(path string, replica *pb.StoredReplica) exnode.ManageKey {
	return exnode.KeySeed(replica.GetKeySeed()).DeriveManageKey(f.token.GetGeneration(), path, 0)
}

func (f fixture) newRequest(update *pb.FileUpdate) *pb.SaveFilesRequest {
	return &pb.SaveFilesRequest{Token: f.token, Files: []*pb.FileUpdate{update}, ConfirmTimeoutNanos: int64(time.Minute)}
}

func (f fixture) sendRequest(request *pb.SaveFilesRequest) *pb.SaveFilesResponse {
	response, err := f.service.SaveFiles(f.ctx, request)
	require.NoError(f.t, err)
	return response
}

func addCommit(update *pb.FileUpdate) *pb.FileUpdate {
	update.Commit = catalogtest.NewCommit(int64(len(extentData)))
	return update
}

func (f fixture) commitFile(update *pb.FileUpdate) *pb.FileResult {
	return f.sendRequest(f.newRequest(addCommit(update))).GetResults()[0]
}

func TestCommitExtendsShortLeasesAndRecordsThem(t *testing.T) {
	f := newFixture(t)
	update := addCommit(f.storeExtent("/file", catalog.DefaultSettings.MinLease/2, 1, 2, 3))
	request := f.newRequest(update)
	request.RequestId = []byte("commit")
	response := f.sendRequest(request)
	version := response.GetResults()[0].GetVersion()
	require.NotZero(t, version)
	require.Greater(t, time.Duration(response.GetMinLeaseRemainingNanos()), catalog.DefaultSettings.MinLease)
	require.Less(t, time.Duration(response.GetMinLeaseRemainingNanos()), time.Hour)
	status := f.service.resolver.Leases.GetStatus(f.depots[1].ID, lease.Replica{Key: f.deriveKey("/file", update.Extents[0].Replicas[0]), Added: exnode.Version(version), ListedAt: exnode.Version(version)})
	require.Greater(t, time.Until(status.Deadline), catalog.DefaultSettings.MinLease)

	f.Log.SiteCount = 2
	_, err := f.service.CloseUpload(f.ctx, &pb.CloseUploadRequest{Token: f.token})
	require.NoError(t, err)
	retried := f.sendRequest(request)
	require.Equal(t, version, retried.GetResults()[0].GetVersion())
	require.Greater(t, time.Duration(retried.GetMinLeaseRemainingNanos()), catalog.DefaultSettings.MinLease)
	require.Less(t, retried.GetMinLeaseRemainingNanos(), response.GetMinLeaseRemainingNanos())

	f.service.resolver.Leases = lease.NewTable() // as in a process that has never polled the proposer
	require.Zero(t, f.sendRequest(request).GetMinLeaseRemainingNanos())
}

func TestClientsClaimIsNotTrusted(t *testing.T) {
	f := newFixture(t)
	neverStored := f.storeExtent("/never-stored", 0, 1, 2, 3)
	neverStored.Extents[0].Replicas[2].DepotNumber = 4
	require.Len(t, f.commitFile(neverStored).GetDeficientExtents()[0].GetReplicas(), 2)

	wrongDigest := f.storeExtent("/wrong-digest", 0, 1, 2, 3)
	wrongDigest.Extents[0].Digest[0]++
	require.Empty(t, f.commitFile(wrongDigest).GetDeficientExtents()[0].GetReplicas())

	neverStored.Extents[0].Replicas[2].DepotNumber = 5
	_, err := f.service.SaveFiles(f.ctx, f.newRequest(neverStored))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.Zero(t, f.GetView().Counters().Files)
}

func TestCommitNoticesReplicaLostSinceRegistration(t *testing.T) {
	f := newFixture(t)
	registration := f.storeExtent("/file", 0, 1, 2, 3)
	require.Empty(t, f.sendRequest(f.newRequest(registration)).GetResults()[0].GetDeficientExtents())
	lostKey := f.deriveKey("/file", registration.Extents[0].Replicas[0])
	require.NoError(t, f.service.depots.Free(f.ctx, f.depots[1].Depot, []exnode.ManageKey{lostKey}))

	deficient := f.commitFile(&pb.FileUpdate{Path: []byte("/file")}).GetDeficientExtents()
	require.Equal(t, pb.ReplicaState_REPLICA_STATE_ABSENT, deficient[0].GetReplicas()[0].GetState())
	require.NotZero(t, f.commitFile(f.storeExtent("/file", 0, 1)).GetVersion())
	require.EqualValues(t, 3, f.GetView().Counters().Allocations)
}

func TestPausedDepotIsReplacedWithoutWaitingForItAgain(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(addCommit(f.storeExtent("/file", 0, 1, 2, 3)))
	request.ConfirmTimeoutNanos = 0
	f.depots[3].Pause()
	response := f.sendRequest(request)
	require.Equal(t, pb.ReplicaState_REPLICA_STATE_UNREACHABLE, response.GetResults()[0].GetDeficientExtents()[0].GetReplicas()[2].GetState())
	require.Len(t, response.GetDepots(), 3)

	replacement := f.storeExtent("/file", 0, 4)
	ctx, cancel := context.WithTimeout(f.ctx, maxConfirmTimeout)
	defer cancel()
	require.NotZero(t, f.commitFile(replacement).GetVersion())
	require.NoError(t, ctx.Err(), "the commit waited for its whole confirmation timeout")
}

func TestConcatenateConfirmsItsSources(t *testing.T) {
	f := newFixture(t)
	request := &pb.ConcatenateRequest{Destination: []byte("/whole"), Commit: catalogtest.NewCommit(2 * int64(len(extentData)))}
	for _, path := range []string{"/part1", "/part2"} {
		result := f.commitFile(f.storeExtent(path, 0, 1, 2, 3))
		request.Sources = append(request.Sources, &pb.ConcatenateRequest_Source{Path: []byte(path), ContentId: result.GetContentId()})
	}
	f.depots[2].Stop()
	_, err := f.service.Concatenate(f.ctx, request)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))

	f.depots[2].Restart()
	response, err := f.service.Concatenate(f.ctx, request)
	require.NoError(t, err)
	require.NotZero(t, response.GetVersion())
}

func TestOpenUploadCountsOnlyOnlineDepots(t *testing.T) {
	f := newFixture(t)
	_, err := f.service.OpenUpload(f.ctx, &pb.OpenUploadRequest{Root: []byte("/run")})
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.ErrorContains(t, err, "only 0 have a usable depot")
}
