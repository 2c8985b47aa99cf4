package accessservice

import (
	"context"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

type certificateRequest struct {
	publicKey crypto.PublicKey
	hosts     []string
}

// Enroll exchanges a token for a certificate. A new manager also becomes a
// standby of the catalog, and receives the authority's key.
func (s *Service) Enroll(ctx context.Context, request *pb.EnrollRequest) (*pb.IssuedCertificate, error) {
	mayBeNode := slices.ContainsFunc(request.GetExpectedRoles(), func(role string) bool { return identity.Role(role).IsNode() })
	decoded, err := decodeCertificateRequest(request.GetCertificate(), mayBeNode)
	if err != nil {
		return nil, err
	}
	subject, err := s.useToken(ctx, request)
	if err != nil {
		return nil, err
	}
	issued, err := s.issueCertificate(subject, decoded)
	if err != nil || subject.Role != identity.RoleManager {
		return issued, err
	}
	if err := s.Group.AddMember(ctx, consensus.Member{Name: subject.Name, Site: subject.Site, Address: request.GetCertificate().GetAddress()}); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	issued.AuthorityBundle, err = s.Authority.EncodePEM()
	return issued, err
}

func (s *Service) useToken(ctx context.Context, request *pb.EnrollRequest) (identity.Identity, error) {
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return identity.Identity{}, err
	}
	defer view.Close()
	// The state machine checks again. This check keeps callers without a token from writing to the log.
	secretHash := identity.HashSecret(request.GetSecret())
	now := clock.Wall().Unix()
	token, err := view.RequireToken(secretHash, now)
	if err != nil {
		return identity.Identity{}, err
	}
	command := &pb.EnrollCommand{SecretHash: secretHash, ExpectedRoles: request.GetExpectedRoles(), Name: request.GetName(), LoginTimeSeconds: now}
	for _, name := range s.Revocations.List() { // a restore may have lost the user, but not the revocations of those devices
		if device, isOfUser := strings.CutPrefix(name, token.GetGrant().GetName()+"/"); isOfUser {
			command.RevokedDevices = append(command.RevokedDevices, device)
		}
	}
	// Anonymous callers share one space of request IDs, so a result is replayed only for the same token and key.
	requestID := sha256.Sum256(slices.Concat(secretHash, request.GetCertificate().GetPublicKey(), request.GetRequestId()))
	result, err := s.Catalog.Propose(ctx, &pb.Command{RequestId: requestID[:], Operation: &pb.Command_Enroll{Enroll: command}})
	principal := result.GetEnroll()
	subject := identity.Identity{Role: identity.Role(principal.GetRole()), Name: principal.GetName(), Site: exnode.Site(principal.GetSite())}
	if devices := principal.GetDevices(); len(devices) > 0 {
		device := devices[len(devices)-1]
		subject.Device, subject.Site, subject.LoginGeneration = device.GetName(), exnode.Site(device.GetSite()), device.GetLoginGeneration()
	}
	return subject, err
}

// RenewCertificate issues a new certificate for the caller's own identity.
func (s *Service) RenewCertificate(ctx context.Context, request *pb.CertificateRequest) (*pb.IssuedCertificate, error) {
	subject := transport.GetPeer(ctx)
	decoded, err := decodeCertificateRequest(request, subject.Role.IsNode())
	if err != nil {
		return nil, err
	}
	view, err := s.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	view.Close() // opening it has refused a revoked caller
	return s.issueCertificate(subject, decoded)
}

func (s *Service) issueCertificate(subject identity.Identity, request certificateRequest) (*pb.IssuedCertificate, error) {
	certificate, err := s.Authority.Issue(subject, request.publicKey, request.hosts, identity.CertificateValidity)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	s.Logger.Info("certificate issued", "role", subject.Role, "name", subject.Name, "site", subject.Site, "device", subject.Device)
	issued := &pb.IssuedCertificate{Certificate: certificate.Raw, Managers: s.listEndpoints()}
	if !subject.Role.IsNode() {
		issued.Relays = s.ChooseRelays()
	}
	return issued, nil
}

func decodeCertificateRequest(request *pb.CertificateRequest, isNode bool) (decoded certificateRequest, err error) {
	if decoded.publicKey, err = x509.ParsePKIXPublicKey(request.GetPublicKey()); err != nil {
		return decoded, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("public_key: %w", err))
	}
	if isNode {
		host, err := identity.ParseHost(request.GetAddress())
		if err != nil {
			return decoded, connect.NewError(connect.CodeInvalidArgument, err)
		}
		decoded.hosts = []string{host}
	}
	return decoded, nil
}

const memberEnrollmentInterval = 500 * time.Millisecond

// RunMemberEnrollment has the leader add a principal for each manager that lacks one, until ctx
// ends. A restored catalog may be older than the member list, and only a principal can be revoked.
func (s *Service) RunMemberEnrollment(ctx context.Context) {
	for wait.Sleep(ctx, memberEnrollmentInterval) == nil {
		for _, member := range s.Group.Members() {
			if !s.Catalog.IsLeader() {
				break
			}
			view := s.Catalog.OpenLocalView()
			_, found, err := view.GetPrincipal(member.Name)
			view.Close()
			if !found && err == nil {
				principal := &pb.Principal{Name: member.Name, Role: string(identity.RoleManager), Site: string(member.Site), Enrolled: true}
				_, _ = s.Catalog.Propose(ctx, &pb.Command{Operation: &pb.Command_AddPrincipal{AddPrincipal: principal}}) // the next round is the retry
			}
		}
	}
}
