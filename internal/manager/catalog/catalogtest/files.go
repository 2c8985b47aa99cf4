package catalogtest

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// ExtentLength is the length of the extents that NewExtent returns.
const ExtentLength = 100

const maxLease = 72 * time.Hour

// WithUser returns a context whose peer is the named user.
func WithUser(ctx context.Context, name string) context.Context {
	return transport.WithPeer(ctx, identity.Identity{Role: identity.RoleUser, Name: name, Site: "site-01"})
}

// NewExtent returns the extent with the given index in its file, with a new replica on each depot.
func NewExtent(index int, depots ...uint32) *pb.StoredExtent {
	digest := exnode.ComputeDigest(fmt.Append(nil, index))
	extent := &pb.StoredExtent{Offset: int64(index) * ExtentLength, Length: ExtentLength, Digest: digest[:]}
	for _, depot := range depots {
		seed := exnode.NewKeySeed()
		extent.Replicas = append(extent.Replicas, &pb.StoredReplica{DepotNumber: depot, KeySeed: seed[:]})
	}
	return extent
}

// NewCommit returns the commit of a regular file.
func NewCommit(size int64) *pb.FileCommit {
	return &pb.FileCommit{Attributes: &pb.Attributes{Type: pb.FileType_FILE_TYPE_FILE, Mode: 0o644}, Size: size}
}

// NewFile returns an update that commits a file with replicas on depots 1, 2 and 3.
func NewFile(path string, extentCount int) *pb.FileUpdate {
	update := &pb.FileUpdate{Path: []byte(path), Commit: NewCommit(int64(extentCount) * ExtentLength)}
	for index := range extentCount {
		update.Extents = append(update.Extents, NewExtent(index, 1, 2, 3))
	}
	return update
}

// GetView returns the current state, and closes it when the test ends.
func (f *Fixture) GetView() *catalog.View {
	view, err := f.OpenView(context.Background())
	require.NoError(f.t, err)
	f.t.Cleanup(view.Close)
	return view
}

// MustPropose applies a command that must not be rejected.
func (f *Fixture) MustPropose(ctx context.Context, command *pb.Command) *pb.CommandResult {
	f.t.Helper()
	result, err := f.Propose(ctx, command)
	require.NoError(f.t, err)
	return result
}

// RevokeUser adds a user to the catalog and revokes it.
func (f *Fixture) RevokeUser(name string) {
	ctx := WithUser(f.t.Context(), "admin")
	f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: &pb.Principal{Name: name, Role: "user", Site: "site-01"}}})
	f.MustPropose(ctx, &pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: &pb.RevokePrincipalRequest{Name: name, ExpectedRoles: []string{"user"}}}})
}

// AdvanceTime adds to the catalog time.
func (f *Fixture) AdvanceTime(duration time.Duration) {
	tick := &pb.AdvanceTimeCommand{Time: int64(f.GetView().Time().Add(duration))}
	f.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_AdvanceTime{AdvanceTime: tick}})
}

// RegisterDepots adds depots to the depot table, or updates them.
func (f *Fixture) RegisterDepots(depots ...exnode.Depot) {
	command := &pb.RegisterDepotsCommand{}
	for _, depot := range depots {
		command.Depots = append(command.Depots, catalog.Depot{Depot: depot, MaxLease: maxLease}.EncodeRecord())
	}
	f.MustPropose(f.t.Context(), &pb.Command{Operation: &pb.Command_RegisterDepots{RegisterDepots: command}})
}

// AddSites registers one depot, which does not exist, at each of the sites "site-01" and up.
func (f *Fixture) AddSites(siteCount int) {
	depots := make([]exnode.Depot, siteCount)
	for index := range depots {
		depots[index] = exnode.Depot{ID: exnode.NewDepotID(), Site: exnode.Site(fmt.Sprintf("site-%02d", index+1))}
	}
	f.RegisterDepots(depots...)
}

// NewSpace returns the estimate in which every site can hold siteCapacityBytes.
func (f *Fixture) NewSpace(siteCapacityBytes int64) *pb.ClusterSpace {
	view, space := f.OpenLocalView(), &pb.ClusterSpace{}
	defer view.Close()
	for site, listedBytes := range view.SumBytesBySite() {
		space.Sites = append(space.Sites,
			&pb.ClusterSpace_Site{Site: string(site), CapacityBytes: siteCapacityBytes, FreeBytes: siteCapacityBytes - listedBytes, ListedBytes: listedBytes})
	}
	return space
}

// OpenUpload proposes an upload as if every site could hold siteCapacityBytes.
func (f *Fixture) OpenUpload(ctx context.Context, request *pb.OpenUploadRequest, siteCapacityBytes int64) (*pb.OpenUploadResponse, error) {
	command := &pb.OpenUploadCommand{Request: request, ManagerSites: uint32(f.Log.SiteCount)}
	result, err := f.Propose(ctx, &pb.Command{Space: f.NewSpace(siteCapacityBytes), Operation: &pb.Command_OpenUpload{OpenUpload: command}})
	return result.GetOpenUpload(), err
}

// MustOpenUpload opens an upload that may write to any path. A nil policy selects the default.
func (f *Fixture) MustOpenUpload(ctx context.Context, policy *pb.Policy) *pb.UploadToken {
	f.t.Helper()
	response, err := f.OpenUpload(ctx, &pb.OpenUploadRequest{Root: []byte("/"), Policy: policy}, math.MaxInt32)
	require.NoError(f.t, err)
	return response.GetToken()
}

// ConfirmPlan returns the confirmation in which every depot holds every claim with a long lease.
func (f *Fixture) ConfirmPlan(plan *catalog.ConfirmationPlan) *pb.Confirmation {
	view := f.OpenLocalView()
	defer view.Close()
	confirmation := &pb.Confirmation{Contents: plan.Contents, Revision: uint64(plan.Revision), Time: int64(view.Time()), ManagerSites: uint32(f.Log.SiteCount)}
	for number := range plan.Claims {
		confirmation.Depots = append(confirmation.Depots, &pb.Confirmation_Depot{Number: uint32(number), LeaseNanos: int64(maxLease)})
	}
	return confirmation
}

// NewSaveCommand returns a fully confirmed command for the updates.
func (f *Fixture) NewSaveCommand(ctx context.Context, token *pb.UploadToken, updates ...*pb.FileUpdate) *pb.Command {
	f.t.Helper()
	view := f.OpenLocalView()
	defer view.Close()
	plan, err := view.PlanSaveFiles(&pb.SaveFilesRequest{Token: token, Files: updates}, transport.GetPeer(ctx).Name)
	require.NoError(f.t, err)
	return &pb.Command{Operation: &pb.Command_SaveFiles{SaveFiles: &pb.SaveFilesCommand{Token: token, Files: updates, Confirmation: f.ConfirmPlan(plan)}}}
}

// SaveFiles applies fully confirmed updates, and returns the result of each.
func (f *Fixture) SaveFiles(ctx context.Context, token *pb.UploadToken, updates ...*pb.FileUpdate) []*pb.FileResult {
	f.t.Helper()
	return f.MustPropose(ctx, f.NewSaveCommand(ctx, token, updates...)).GetSaveFiles().GetResults()
}
