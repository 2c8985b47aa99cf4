package catalog_test

import (
	"context"
	"math"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

func (f accessFixture) checkLogin(login identity.Identity) error {
	ctx := transport.WithPeer(f.t.Context(), login)
	view, readErr := f.OpenView(ctx)
	if readErr == nil {
		view.Close()
	}
	_, err := f.Propose(ctx, &pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{}}})
	require.Equal(f.t, readErr == nil, err == nil, "read: %v, command: %v", readErr, err)
	return err
}

func TestRestoredCatalogRefusesUnknownLogins(t *testing.T) {
	f := newAccessFixture(t)
	require.NoError(t, f.useToken(f.mustCreateToken("user", "alice", 1), "user", "desktop"))
	f.StartEpoch()
	require.NoError(t, f.checkLogin(identity.Identity{Role: identity.RoleUser, Name: "alice", Device: "desktop"}))
	require.NoError(t, f.checkLogin(identity.Identity{Role: identity.RoleDepot, Name: "new-depot"}))
	lostLaptop := identity.Identity{Role: identity.RoleUser, Name: "alice", Device: "laptop"}
	requireErrorCode(t, connect.CodePermissionDenied, f.checkLogin(lostLaptop))
	requireErrorCode(t, connect.CodePermissionDenied, f.checkLogin(identity.Identity{Role: identity.RoleAdmin, Name: "deputy", Device: "desktop"}))

	require.NoError(t, f.useToken(f.mustCreateToken("user", "alice", 1), "user", "laptop"))
	requireErrorCode(t, connect.CodePermissionDenied, f.checkLogin(lostLaptop))
	require.NoError(t, f.checkLogin(identity.Identity{Role: identity.RoleUser, Name: "alice", Device: "laptop", LoginGeneration: 1}))
}

func TestUnknownNamesCanBeRevokedOnlyDuringTheHold(t *testing.T) {
	f := newAccessFixture(t)
	f.StartEpoch()
	revokeName := func(role, name, device string) error {
		request := &pb.RevokePrincipalRequest{Name: name, Device: device, ExpectedRoles: []string{role}}
		ctx := transport.WithPeer(t.Context(), identity.Identity{Role: identity.RoleAdmin, Name: "admin"})
		_, err := f.Propose(ctx, &pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: request}})
		return err
	}
	require.NoError(t, revokeName("depot", "lost-depot", ""))
	require.NoError(t, revokeName("admin", "admin", "laptop"))
	require.Equal(t, []string{"admin/laptop", "lost-depot"}, collectAll(t, f.GetView().ScanRevokedNames()))
	require.NoError(t, releaseHold(t.Context(), f.Fixture, f.GetView().Revision()))
	requireErrorCode(t, connect.CodeNotFound, revokeName("user", "misspelt", ""))
}

func releaseHold(ctx context.Context, f *catalogtest.Fixture, inventoryRevision catalog.Revision) error {
	_, err := f.Propose(ctx, &pb.Command{Operation: &pb.Command_ReleaseHold{ReleaseHold: &pb.ReleaseHoldRequest{Revision: uint64(inventoryRevision)}}})
	return err
}

func TestDepotFromTheLostIntervalRestartsTheHold(t *testing.T) {
	f := newAccessFixture(t)
	isHeldAfterRegistration := func(id byte, isEmpty bool) bool {
		depot := catalog.Depot{Depot: exnode.Depot{ID: exnode.DepotID{id}, Site: "a", Address: "host:1"}, MaxLease: tokenValidity, NodeName: "node"}
		command := &pb.RegisterDepotsCommand{Depots: []*pb.DepotRecord{depot.EncodeRecord()}}
		if !isEmpty {
			command.NonemptyDepotIds = [][]byte{depot.ID[:]}
		}
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: command}})
		isHeld, err := f.GetView().IsHeld()
		require.NoError(t, err)
		return isHeld
	}
	forgetFirstDepot := func() {
		f.MustPropose(t.Context(), &pb.Command{Operation: &pb.Command_ForgetDepots{ForgetDepots: &pb.ForgetDepotsCommand{DepotNumbers: []uint32{1}}}})
	}
	require.False(t, isHeldAfterRegistration(1, false))
	forgetFirstDepot()
	f.StartEpoch()
	for _, id := range []byte{1, 2} { // forgotten before the backup, and unknown to it
		inventoryRevision := f.GetView().Revision()
		require.NoError(t, releaseHold(t.Context(), f.Fixture, inventoryRevision))
		require.True(t, isHeldAfterRegistration(id, false))
		requireErrorCode(t, connect.CodeAborted, releaseHold(t.Context(), f.Fixture, inventoryRevision))
	}
	require.NoError(t, releaseHold(t.Context(), f.Fixture, f.GetView().Revision()))
	forgetFirstDepot()
	require.False(t, isHeldAfterRegistration(1, false))
	require.False(t, isHeldAfterRegistration(2, false))
	require.False(t, isHeldAfterRegistration(3, true))
	_, err := f.GetView().RequirePrincipal("node", "depot")
	require.NoError(t, err)
}

func TestTokenEndsWithItsEpoch(t *testing.T) {
	f := newAccessFixture(t)
	token := f.mustCreateToken("admin", "deputy", 1)
	f.StartEpoch()
	requireErrorCode(t, connect.CodeUnauthenticated, f.useToken(token, "admin", "desktop"))
}

func TestTokenExpiresWhileCatalogTimeIsStopped(t *testing.T) {
	f, secretHash := newAccessFixture(t), make([]byte, 32)
	require.NoError(t, f.proposeCommand(&pb.Command{Operation: &pb.Command_CreateToken{CreateToken: &pb.CreateTokenRequest{
		SecretHash: secretHash, Grant: &pb.Grant{Role: "depot", Site: "a", UseCount: 1}, ValidityNanos: int64(tokenValidity), ExpiryTimeSeconds: 1000,
	}}}))
	enrollAt := func(seconds int64) error {
		command := &pb.EnrollCommand{SecretHash: secretHash, ExpectedRoles: []string{"depot"}, Name: "one", LoginTimeSeconds: seconds}
		return f.proposeCommand(&pb.Command{Operation: &pb.Command_Enroll{Enroll: command}})
	}
	requireErrorCode(t, connect.CodeUnauthenticated, enrollAt(1001))
	require.NoError(t, enrollAt(1000))
}

func TestTreeUploadCannotContinueInALaterEpoch(t *testing.T) {
	f := newAccessFixture(t)
	f.AddSites(3)
	ctx := catalogtest.WithUser(t.Context(), "admin")
	openUpload := func(root string, kind pb.UploadKind) *pb.UploadToken {
		opened, err := f.OpenUpload(ctx, &pb.OpenUploadRequest{Root: []byte(root), Kind: kind, Source: []byte(root)}, math.MaxInt32)
		require.NoError(t, err)
		return opened.GetToken()
	}
	completeUpload := func(token *pb.UploadToken) error {
		return f.proposeCommand(&pb.Command{Operation: &pb.Command_CloseUpload{CloseUpload: &pb.CloseUploadRequest{Token: token, Completed: true}}})
	}
	tree, file := openUpload("/tree", pb.UploadKind_UPLOAD_KIND_TREE), openUpload("/file", pb.UploadKind_UPLOAD_KIND_FILE)
	stream, err := f.OpenUpload(ctx, &pb.OpenUploadRequest{Root: []byte("/stream"), Kind: pb.UploadKind_UPLOAD_KIND_FILE}, math.MaxInt32)
	require.NoError(t, err)
	f.StartEpoch()
	require.True(t, errorkind.IsCatalogRebuilt(completeUpload(tree)))
	require.True(t, errorkind.IsCatalogRebuilt(completeUpload(&pb.UploadToken{Id: 999, Generation: 999})), "opened after the backup")
	const higherRevision = 2*consensus.EpochLength + 1
	require.True(t, errorkind.IsCatalogRebuilt(completeUpload(&pb.UploadToken{Id: higherRevision, Generation: higherRevision})), "opened after a restore that chose a higher epoch")
	require.True(t, errorkind.IsCatalogRebuilt(completeUpload(file)), "its client may have started again since the backup")
	require.NoError(t, completeUpload(stream.GetToken()))
	require.NoError(t, completeUpload(openUpload("/file", pb.UploadKind_UPLOAD_KIND_FILE)))
	require.NoError(t, completeUpload(openUpload("/tree", pb.UploadKind_UPLOAD_KIND_TREE)))
}
