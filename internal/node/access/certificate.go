// Package access is the joining side of cluster membership: creating a join
// token, exchanging one for a certificate, and renewing that certificate.
package access

import (
	"context"
	"crypto"
	"crypto/x509"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/jointoken"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
	"github.com/suvela/depotfs/internal/rpc/transport"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
	"github.com/suvela/depotfs/internal/transfer/relaylist"
)

// Membership is what a principal needs in order to connect to its cluster.
type Membership struct {
	// Bundle is the PEM encoding of the credentials, private key included.
	Bundle      []byte
	Credentials *identity.Credentials
	Managers    []managerclient.Manager
	Relays      relaylist.List
	// AuthorityBundle is the certificate authority, private key included. Only a new manager receives it.
	AuthorityBundle []byte
}

// Enrollment describes a principal that joins a cluster.
type Enrollment struct {
	Token jointoken.Token
	// ExpectedRoles are the roles that the token may grant.
	ExpectedRoles []identity.Role
	// Name and Address (host:port) describe a node. A name in the token's grant takes precedence.
	// For a user, Name is that of the device.
	Name, Address string
	SourceAddress netip.Addr
	Timeout       time.Duration
	// Key, if set, makes the call repeatable: for an hour, the same key, name and token get the same identity.
	Key crypto.Signer
}

// Enroll exchanges a token for a certificate. The private key is never sent.
func Enroll(ctx context.Context, enrollment Enrollment) (Membership, error) {
	token := enrollment.Token
	dialer := transport.Dialer{Credentials: identity.NewAnonymousCredentials(token.Authority), SourceAddress: enrollment.SourceAddress}
	if !slices.ContainsFunc(enrollment.ExpectedRoles, identity.Role.IsNode) {
		dialer.Router = newTokenRouter(token)
	}
	managers := managerclient.New(dialer, decodeManagers(token.Managers), "", enrollment.Timeout)
	defer managers.Close()
	service := managerclient.NewService(managers, pbconnect.NewEnrollmentServiceClient)
	requestID := fmt.Append(nil, enrollment.ExpectedRoles, enrollment.Name) // the manager adds the token and the key
	return obtainCertificate(token.Authority, enrollment.Key, enrollment.Address, func(request *pb.CertificateRequest) (*pb.IssuedCertificate, error) {
		return service.Enroll(ctx, &pb.EnrollRequest{
			RequestId: requestID, Secret: token.Secret,
			ExpectedRoles: pbconv.ConvertStrings[string](enrollment.ExpectedRoles), Name: enrollment.Name, Certificate: request,
		})
	})
}

// RenewCertificate returns a new key and certificate for the connection's identity.
// address is the host:port of a node, and empty for a user.
func (c *Connection) RenewCertificate(ctx context.Context, address string) (Membership, error) {
	return obtainCertificate(c.Dialer.Credentials.Authority, nil, address, func(request *pb.CertificateRequest) (*pb.IssuedCertificate, error) {
		return c.Service.RenewCertificate(ctx, request)
	})
}

// IsRenewalDue reports whether a third of the certificate's lifetime has passed.
func IsRenewalDue(credentials *identity.Credentials) bool {
	return credentials.Certificate().Leaf.NotAfter.Sub(clock.Wall()) < identity.CertificateValidity/3*2
}

// obtainCertificate generates a key if key is nil.
func obtainCertificate(authority *x509.Certificate, key crypto.Signer, address string, sendRequest func(*pb.CertificateRequest) (*pb.IssuedCertificate, error)) (_ Membership, err error) {
	if key == nil {
		if key, err = identity.GenerateKey(); err != nil {
			return Membership{}, err
		}
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return Membership{}, err
	}
	response, err := sendRequest(&pb.CertificateRequest{PublicKey: publicKey, Address: address})
	if err != nil {
		return Membership{}, err
	}
	certificate, err := x509.ParseCertificate(response.GetCertificate())
	if err != nil {
		return Membership{}, fmt.Errorf("parse issued certificate: %w", err)
	}
	membership := Membership{Managers: decodeManagers(response.GetManagers()), AuthorityBundle: response.GetAuthorityBundle(), Relays: relaylist.List{}}
	for _, relay := range response.GetRelays() {
		site := exnode.Site(relay.GetSite())
		membership.Relays[site] = append(membership.Relays[site], relay.GetAddress())
	}
	if membership.Bundle, err = identity.EncodeBundle(key, certificate, authority); err != nil {
		return Membership{}, err
	}
	membership.Credentials, err = identity.ParseCredentials(membership.Bundle)
	return membership, err
}

// CreateToken registers a new token that expires after validity.
func (c *Connection) CreateToken(ctx context.Context, grant *pb.Grant, validity time.Duration) (jointoken.Token, error) {
	return jointoken.Create(ctx, c.Service, c.Dialer.Credentials.Authority, grant, validity)
}

func newTokenRouter(t jointoken.Token) *transport.Router {
	return transport.NewRouter(transport.Routes{
		ListRelays: t.Relays.GetAddresses, RelayTicket: t.Relays.GetTicket(),
		RemoteManagers: relaylist.ListRemoteManagers(decodeManagers(t.Managers), exnode.Site(t.Relays.GetSite())),
	})
}

func decodeManagers(endpoints []*pb.ManagerEndpoint) []managerclient.Manager {
	managers := make([]managerclient.Manager, len(endpoints))
	for index, endpoint := range endpoints {
		managers[index] = managerclient.Manager{Address: endpoint.GetAddress(), Site: exnode.Site(endpoint.GetSite())}
	}
	return managers
}
