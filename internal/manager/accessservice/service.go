// Package accessservice admits users and nodes to a cluster, issues their certificates and revokes them.
package accessservice

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// revocationInterval is how soon a manager enforces a revocation that its catalog has applied.
const revocationInterval = 250 * time.Millisecond

// Service implements AccessService and EnrollmentService.
type Service struct {
	Catalog     *catalog.Catalog
	Group       *consensus.Node
	Authority   *identity.Authority
	Revocations *identity.Revocations
	Logger      *slog.Logger
	// ChooseRelays returns a few depots of each site.
	ChooseRelays func() []*pb.Depot

	loadedSum atomic.Uint64 // of the revoked names that LoadRevocations last copied
}

// Run copies the catalog's revoked names to s.Revocations until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for wait.Sleep(ctx, revocationInterval) == nil {
		s.LoadRevocations()
	}
}

// LoadRevocations copies the catalog's revoked names to s.Revocations. Call it before serving.
// A catalog that cannot be read serves no request, and must not stop the renewal of leases.
func (s *Service) LoadRevocations() {
	view := s.Catalog.OpenLocalView()
	defer view.Close()
	sum := view.SumRevokedNames()
	if sum != 0 && sum == s.loadedSum.Load() {
		return
	}
	for name, err := range view.ScanRevokedNames() {
		if err != nil {
			s.Logger.Debug("reading the revoked names failed", "error", err)
			return
		}
		s.Revocations.Add(name)
	}
	s.loadedSum.Store(sum)
}

// CreateToken records a token, unless its site's name looks misspelt. Only one for a user's own name and role needs no admin.
func (s *Service) CreateToken(ctx context.Context, request *pb.CreateTokenRequest) (*pb.CreateTokenResponse, error) {
	peer, grant := transport.GetPeer(ctx), request.GetGrant()
	isOwn := peer.Role == identity.RoleUser && grant.GetRole() == string(peer.Role) && grant.GetName() == peer.Name
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil && !isOwn {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	isNewSite, err := view.CheckSiteName(request.GetGrant())
	if err != nil {
		return nil, err
	}
	request.ExpiryTimeSeconds = clock.Wall().Add(time.Duration(request.GetValidityNanos())).Unix()
	command := &pb.Command{RequestId: request.GetSecretHash(), Operation: &pb.Command_CreateToken{CreateToken: request}}
	if _, err := s.Catalog.Propose(ctx, command); err != nil {
		return nil, err
	}
	relays, err := s.grantRelays(request.GetGrant(), time.Duration(request.GetValidityNanos()))
	return &pb.CreateTokenResponse{Managers: s.listEndpoints(), IsNewSite: isNewSite, Relays: relays}, err
}

// grantRelays returns nil if grant is for a node, or its site has no depot.
func (s *Service) grantRelays(grant *pb.Grant, validity time.Duration) (relays *pb.EnrollmentRelays, err error) {
	var addresses []string
	for _, depot := range s.ChooseRelays() {
		if depot.GetSite() == grant.GetSite() {
			addresses = append(addresses, depot.GetAddress())
		}
	}
	if len(addresses) > 0 && !identity.Role(grant.GetRole()).IsNode() {
		relays = &pb.EnrollmentRelays{Site: grant.GetSite(), Addresses: addresses}
		relays.Ticket, err = s.Authority.IssueRelayTicket(exnode.Site(grant.GetSite()), validity)
	}
	return relays, err
}

// ListPrincipals returns every user and node.
func (s *Service) ListPrincipals(ctx context.Context, _ *pb.ListPrincipalsRequest) (*pb.ListPrincipalsResponse, error) {
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	response := &pb.ListPrincipalsResponse{}
	for principal, err := range view.ScanPrincipals() {
		if err != nil {
			return nil, err
		}
		entry, err := describePrincipal(view, principal)
		if err != nil {
			return nil, err
		}
		response.Entries = append(response.Entries, entry)
	}
	return response, nil
}

func describePrincipal(view *catalog.View, principal *pb.Principal) (*pb.ListPrincipalsResponse_Entry, error) {
	principal.Devices, principal.OwnTokenHashes = catalog.ListDevices(principal), nil
	usedBytes, usageErr := view.GetOwnerUsage(principal.GetName())
	savedBytes, readBytes, err := view.GetTraffic(principal.GetName(), clock.Wall())
	entry := &pb.ListPrincipalsResponse_Entry{Principal: principal, UsedBytes: usedBytes, WeekSavedBytes: savedBytes, WeekReadBytes: readBytes}
	return entry, cmp.Or(usageErr, err)
}

// RevokePrincipal revokes every certificate of a user, a node or one device of a user.
func (s *Service) RevokePrincipal(ctx context.Context, request *pb.RevokePrincipalRequest) (*pb.RevokePrincipalResponse, error) {
	isOwnDevice := request.GetDevice() != "" && request.GetName() == transport.GetPeer(ctx).Name
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil && !isOwnDevice {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx) // also brings the member list up to date
	if err != nil {
		return nil, err
	}
	view.Close()
	// A revoked member would still count toward the size of the quorum.
	if slices.ContainsFunc(s.Group.Members(), func(member consensus.Member) bool { return member.Name == request.GetName() }) {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf(`%s is a manager of the catalog; remove it first with "depotfs manager remove"`, request.GetName()))
	}
	if _, err := s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_RevokePrincipal{RevokePrincipal: request}}); err != nil {
		return nil, err
	}
	s.LoadRevocations()
	return &pb.RevokePrincipalResponse{}, nil
}

// SetQuota limits the bytes that a user stores.
func (s *Service) SetQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.SetQuotaResponse, error) {
	return &pb.SetQuotaResponse{}, s.proposeAsAdmin(ctx, &pb.Command{RequestId: request.GetRequestId(), Operation: &pb.Command_SetQuota{SetQuota: request}})
}

func (s *Service) proposeAsAdmin(ctx context.Context, command *pb.Command) error {
	if err := transport.CheckRole(ctx, identity.RoleAdmin); err != nil {
		return err
	}
	_, err := s.Catalog.Propose(ctx, command)
	return err
}

func (s *Service) listEndpoints() []*pb.ManagerEndpoint {
	var endpoints []*pb.ManagerEndpoint
	for _, member := range s.Group.Members() {
		endpoints = append(endpoints, &pb.ManagerEndpoint{Address: member.Address, Site: string(member.Site)})
	}
	return endpoints
}
