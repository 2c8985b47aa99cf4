package fileservice

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRestoreIsRetriedUntilDepotsHaveReported(t *testing.T) {
	f, ctx := catalogtest.New(t), catalogtest.WithUser(t.Context(), "alice")
	service := &Service{Catalog: f.Catalog, Resolver: &renewal.Resolver{Directory: directory.New(slog.Default(), &identity.Revocations{})}}
	var heartbeats []*pb.RelayedHeartbeat
	for _, site := range []string{"site-01", "site-02", "site-03"} {
		secret := exnode.NewDepotSecret()
		f.RegisterDepots(exnode.Depot{ID: secret.DepotID(), Site: exnode.Site(site)})
		heartbeats = append(heartbeats, &pb.RelayedHeartbeat{NodeName: site, Site: site, Request: &pb.HeartbeatRequest{
			DepotSecret: secret[:], Address: site + ":1", CapacityBytes: 1 << 30, FreeBytes: 1 << 30, MaxLeaseNanos: int64(time.Hour),
		}})
	}
	f.SaveFiles(ctx, f.MustOpenUpload(ctx, nil), catalogtest.NewFile("/file", 1))
	_, err := service.Remove(ctx, &pb.RemoveRequest{Path: []byte("/file")})
	require.NoError(t, err)

	request := &pb.RestoreTrashRequest{RequestId: []byte("0123456789abcdef"), Path: []byte("/file")}
	for _, heartbeat := range heartbeats {
		_, err = service.RestoreTrash(ctx, request)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
		require.NoError(t, service.Resolver.Directory.RecordRelay(heartbeat))
	}
	_, err = service.RestoreTrash(ctx, request)
	require.NoError(t, err)
}

func TestOnlyAMoveThatInheritsAPolicyWaitsForHeartbeats(t *testing.T) {
	f := newFixture(t)
	f.saveFile(catalogtest.NewFile("/replaced", 1))
	f.token = f.MustOpenUpload(f.ctx, &pb.Policy{MinReplicas: 2})
	f.saveFile(catalogtest.NewFile("/first", 1))
	_, err := f.service.Move(f.ctx, &pb.MoveRequest{Source: []byte("/first"), Destination: []byte("/second")})
	require.NoError(t, err)
	_, err = f.service.Move(f.ctx, &pb.MoveRequest{Source: []byte("/second"), Destination: []byte("/replaced")})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
}

func TestOwnRemovalInAnUnreachableDirectoryIsReported(t *testing.T) {
	f := newFixture(t)
	bob := f.switchToBob()
	changeGroup := func(shouldRemove bool) {
		request := &pb.ChangeUserGroupRequest{Group: "team", Users: []string{"bob"}, Remove: shouldRemove}
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeUserGroup{ChangeUserGroup: request}})
	}
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: "bob", Role: "user", Site: "site-01"}}})
	changeGroup(false)
	f.saveEmptyFiles("/run/team/first", "/run/team/second")
	f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ChangeAccess{ChangeAccess: &pb.ChangeAccessRequest{Path: []byte("/run/team"), Group: new("team")}}})
	f.setMode("/run/team", 0o770)
	bob.removeTree("/run/team/first")
	f.removeTree("/run/team/second")
	changeGroup(true)
	for range 2 { // in the trash, and purged
		response, err := f.service.ListTrash(bob.ctx, &pb.ListTrashRequest{Path: []byte("/run"), IncludePurged: true})
		require.NoError(t, err)
		require.Empty(t, response.GetItems())
		require.Equal(t, []string{"bob"}, slices.Collect(maps.Keys(response.GetLastOmittedRemovals())))
		_, err = f.service.EmptyTrash(f.ctx, &pb.EmptyTrashRequest{Path: []byte("/")})
		require.NoError(t, err)
	}
}
